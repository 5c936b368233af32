package zonemeta

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// getVariable returns the words of an environment variable that tests/test_go_client.py sets.
func getVariable(t testing.TB, name string) []string {
	words := strings.Fields(os.Getenv("ZONEMETA_TEST_" + name))
	if len(words) == 0 {
		t.Skipf("ZONEMETA_TEST_%s is not set", name)
	}
	return words
}

// connectInOrder returns a client that starts at the lowest address, which is the target of the faults.
func connectInOrder(t *testing.T, variable string) *Client {
	config := Config{Endpoints: getVariable(t, variable), Credentials: getVariable(t, "CREDENTIALS")[0], AttemptTimeout: time.Second}
	client := createClient(t, config)
	sortEndpoints(client)
	return client
}

func buildPut(key string) *zonemetav1.PutObjectRequest {
	locations := []*zonemetav1.Location{{VolumeId: 4, BlobId: []byte{1, 2}}}
	return &zonemetav1.PutObjectRequest{Bucket: "photos", Key: key, Size: 5, Checksum: []byte{3}, Locations: locations}
}

func TestRunStreamedUnaryAndBatchOperations(t *testing.T) {
	client, put := connectInOrder(t, "PROXIES"), buildPut("猫")
	first, second := requireSuccess(client.PutObject(background, put)), requireSuccess(client.PutObject(background, put))
	requireEqual(t, second.Version > first.Version && proto.Equal(put, buildPut("猫")), true)
	put.RequestId = &first.RequestId
	requireEqual(t, requireSuccess(client.PutObject(background, put)).Version, first.Version)
	outcome := requireSuccess(client.GetOutcome(background, &zonemetav1.GetOutcomeRequest{RequestId: second.RequestId}))
	requireEqual(t, outcome.GetVersion(), second.Version)
	requireEqual(t, requireSuccess(client.GetBucket(background, &zonemetav1.GetBucketRequest{Bucket: "photos"})).Versioning, true)
	_, denial := client.CreateBucket(background, &zonemetav1.CreateBucketRequest{Bucket: "albums"})
	requireEqual(t, errors.Is(denial, ErrPermissionDenied), true)
	requireEqual(t, strings.Count(denial.Error(), "permission_denied: "), 1)

	puts, gets := &zonemetav1.BatchPutRequest{}, &zonemetav1.BatchGetRequest{}
	for index := 0; index < maxBatchSize; index++ {
		key := fmt.Sprint("batch/", index)
		puts.Requests = append(puts.Requests, buildPut(key))
		gets.Requests = append(gets.Requests, &zonemetav1.GetObjectRequest{Bucket: "photos", Key: key})
	}
	puts.Requests[0].IfVersion = proto.Uint64(1)
	written, records := requireSuccess(client.BatchPutObjects(background, puts)), requireSuccess(client.BatchGetObjects(background, gets))
	requireEqual(t, written.Results[0].GetError().Code+" "+records.Results[0].GetError().Code, "precondition_failed no_such_key")
	for index := 1; index < maxBatchSize; index++ {
		record := records.Results[index].GetRecord()
		requireEqual(t, fmt.Sprint(record.Key, record.Version), fmt.Sprint(gets.Requests[index].Key, written.Results[index].GetWritten().Version))
	}
	key := gets.Requests[1].Key
	update := &zonemetav1.UpdateMetadataRequest{Bucket: "photos", Key: key, Set: map[string]string{"tag": "new"}}
	updated := requireSuccess(client.BatchUpdateMetadata(background, &zonemetav1.BatchUpdateMetadataRequest{Requests: []*zonemetav1.UpdateMetadataRequest{update}}))
	relocation := &zonemetav1.RelocateObjectRequest{Bucket: "photos", Key: key, IfRevision: updated.Results[0].GetMetadataUpdated().Revision, Locations: put.Locations}
	relocated := requireSuccess(client.BatchRelocateObjects(background, &zonemetav1.BatchRelocateRequest{Requests: []*zonemetav1.RelocateObjectRequest{relocation}}))
	requireEqual(t, requireSuccess(client.GetObject(background, gets.Requests[1])).Revision, relocated.Results[0].GetRelocated().Revision)

	for _, invalid := range []*zonemetav1.PutObjectRequest{nil, buildPut("\xff"), buildPut(strings.Repeat("x", 5<<20)), buildPut(strings.Repeat("x", 4<<20-200))} {
		requireEqual(t, getCode(client.PutObject(background, invalid)), "invalid_argument")
	}
}

func TestVerifyTheHostNameAlthoughTheDialUsesAnAddress(t *testing.T) {
	ip, port, _ := net.SplitHostPort(getVariable(t, "NODES")[0])
	client := createClient(t, Config{Endpoints: []string{"other.invalid:" + port}, Credentials: getVariable(t, "CREDENTIALS")[0]})
	client.invoker.endpoints.lookUpHost = func(context.Context, string) ([]string, error) { return []string{ip}, nil }
	waitUntil(t, func() bool {
		_, err := client.GetBucket(background, &zonemetav1.GetBucketRequest{Bucket: "photos", TimeoutMs: proto.Uint64(500)})
		requireEqual(t, errors.Is(err, ErrRetryLater), true)
		return strings.Contains(err.Error(), "x509: ")
	})
}

// workload writes through one client, and checks each answer.
type workload struct {
	client      *Client
	prefix      string
	isStopped   atomic.Bool
	chainCounts [16]atomic.Int64
	workers     sync.WaitGroup

	mutex sync.Mutex
	// The expected versions of each key, from the newest.
	versions   map[string][]uint64
	unknownIDs map[string]string
}

func (load *workload) recordVersion(key string, version uint64) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.versions[key] = append([]uint64{version}, load.versions[key]...)
}

// appendVersions uses conditions, which a write that applies twice would fail.
func (load *workload) appendVersions(t *testing.T, workerIndex int) {
	defer load.workers.Done()
	put := buildPut(fmt.Sprint(load.prefix, "chain/", workerIndex))
	for put.IfAbsent = proto.Bool(true); !load.isStopped.Load(); load.chainCounts[workerIndex].Add(1) {
		written := requireSuccess(load.client.PutObject(background, put))
		load.recordVersion(put.Key, written.Version)
		record := requireSuccess(load.client.GetObject(background, &zonemetav1.GetObjectRequest{Bucket: "photos", Key: put.Key}))
		if record.Version != written.Version {
			t.Errorf("key %q has version %d; expected %d", put.Key, record.Version, written.Version)
		}
		put.IfAbsent, put.IfVersion = nil, &written.Version
	}
}

func (load *workload) putWithShortTimeout(t *testing.T, workerIndex int) {
	defer load.workers.Done()
	for index := 0; !load.isStopped.Load(); index++ {
		put := buildPut(fmt.Sprint(load.prefix, "short/", workerIndex, "/", index))
		put.TimeoutMs = proto.Uint64(300)
		if written, err := load.client.PutObject(background, put); err == nil {
			load.recordVersion(put.Key, written.Version)
		} else if errors.Is(err, ErrOutcomeUnknown) {
			load.mutex.Lock()
			load.unknownIDs[put.Key] = err.(*Error).RequestID
			load.mutex.Unlock()
		} else if !errors.Is(err, ErrRetryLater) {
			t.Error(err)
		}
	}
}

func (load *workload) waitForProgress() {
	for index := range load.chainCounts {
		for count := load.chainCounts[index].Load(); load.chainCounts[index].Load() < count+2; {
			time.Sleep(time.Millisecond)
		}
	}
}

func (load *workload) checkStoredVersions(t *testing.T) {
	for key, requestID := range load.unknownIDs {
		outcome := requireSuccess(load.client.GetOutcome(background, &zonemetav1.GetOutcomeRequest{RequestId: requestID}))
		if outcome.Outcome == zonemetav1.Outcome_COMMITTED {
			load.recordVersion(key, outcome.GetVersion())
		}
	}
	stored, request := map[string][]uint64{}, &zonemetav1.ListVersionsRequest{Bucket: "photos", Prefix: &load.prefix}
	for hasPage := true; hasPage; hasPage = request.ContinuationToken != nil {
		page := requireSuccess(load.client.ListVersions(background, request))
		for _, entry := range page.Versions {
			stored[entry.Key] = append(stored[entry.Key], entry.Version)
		}
		request.ContinuationToken = page.NextContinuationToken
	}
	t.Logf("%s has %d keys, and had %d unknown outcomes", load.prefix, len(stored), len(load.unknownIDs))
	requireEqual(t, len(stored), len(load.versions))
	for key, versions := range stored {
		requireEqual(t, fmt.Sprint(key, versions), fmt.Sprint(key, load.versions[key]))
	}
}

func TestStoreExactlyTheAcknowledgedWritesThroughAPauseAndAKill(t *testing.T) {
	sendSignal := func(signal syscall.Signal) {
		for _, pid := range getVariable(t, "TARGET_PIDS") {
			requireSuccess(0, syscall.Kill(requireSuccess(strconv.Atoi(pid)), signal))
		}
	}
	for _, fault := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		var loads []*workload
		for _, variable := range []string{"NODES", "PROXIES"} {
			load := &workload{client: connectInOrder(t, variable), prefix: fmt.Sprint(fault, "/", variable, "/")}
			load.versions, load.unknownIDs, loads = map[string][]uint64{}, map[string]string{}, append(loads, load)
			for index := range load.chainCounts {
				load.workers.Add(2)
				go load.appendVersions(t, index)
				go load.putWithShortTimeout(t, index)
			}
			load.waitForProgress()
		}
		sendSignal(fault)
		for _, load := range loads {
			load.waitForProgress()
			load.isStopped.Store(true)
			load.workers.Wait()
		}
		// The paused processes now execute the requests in their sockets.
		sendSignal(syscall.SIGCONT)
		for _, load := range loads {
			load.checkStoredVersions(t)
		}
	}
}

// BenchmarkRecords times puts and gets of small and large records, from one caller and from many.
func BenchmarkRecords(b *testing.B) {
	client := requireSuccess(NewClient(Config{Endpoints: getVariable(b, "PROXIES"), Credentials: getVariable(b, "CREDENTIALS")[0]}))
	defer client.Close()
	for _, shape := range [][3]int{{3, 64, 1}, {3, 64, 1000}, {1000, 8000, 1}, {1000, 8000, 32}} {
		locations, metadata := make([]*zonemetav1.Location, shape[0]), map[string]string{"name": strings.Repeat("x", shape[1])}
		for index := range locations {
			locations[index] = &zonemetav1.Location{VolumeId: uint64(index), BlobId: make([]byte, 16)}
		}
		prefix, keyCount := GenerateRequestID("", ""), 1
		runCalls := func(name string, call func(index int)) {
			b.Run(fmt.Sprintf("%s/locations=%d/callers=%d", name, shape[0], shape[2]), func(b *testing.B) {
				var callers sync.WaitGroup
				for firstIndex := 0; firstIndex < shape[2]; firstIndex++ {
					callers.Add(1)
					go func(index int) {
						for ; index < b.N; index += shape[2] {
							call(index)
						}
						callers.Done()
					}(firstIndex)
				}
				callers.Wait()
				if name == "put" {
					keyCount = b.N
				}
			})
		}
		runCalls("put", func(index int) {
			put := buildPut(fmt.Sprint(prefix, index))
			put.Locations, put.Metadata, put.Checksum = locations, metadata, make([]byte, 32)
			requireSuccess(client.PutObject(background, put))
		})
		runCalls("get", func(index int) {
			requireSuccess(client.GetObject(background, &zonemetav1.GetObjectRequest{Bucket: "photos", Key: fmt.Sprint(prefix, index%keyCount)}))
		})
	}
}
