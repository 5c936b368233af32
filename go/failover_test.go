package zonemeta

import (
	"context"
	"net"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// sortEndpoints makes a new client start at the lowest of its addresses.
func sortEndpoints(client *Client) {
	resolvers := client.invoker.endpoints.resolvers
	sort.Slice(resolvers, func(first, second int) bool {
		return resolvers[first].endpoints[0].address < resolvers[second].endpoints[0].address
	})
}

// faultyNode answers at once until isIsolated is set. It then answers retry_later at each request's timeout.
type faultyNode struct {
	zonemetav1.UnimplementedMetadataServer
	health     *health.Server
	isIsolated atomic.Bool
	// The numbers of open connections' streams, of requests so far, and of reads that wait.
	streamCount, requestCount, waitingReadCount atomic.Int32
	// Sets the size of each ChangePage.
	cursorLength atomic.Int32
}

func (node *faultyNode) StreamCalls(stream zonemetav1.Metadata_StreamCallsServer) error {
	node.streamCount.Add(1)
	defer node.streamCount.Add(-1)
	err := stream.SendHeader(nil)
	for err == nil {
		var request *zonemetav1.CallRequest
		if request, err = stream.Recv(); err != nil {
			break
		}
		node.requestCount.Add(1)
		response := &zonemetav1.CallResponse{CallId: request.CallId}
		response.Result = &zonemetav1.CallResponse_DeleteObject{DeleteObject: &zonemetav1.Written{Version: 1}}
		if node.isIsolated.Load() {
			time.Sleep(time.Duration(request.GetDeleteObject().GetTimeoutMs()) * time.Millisecond / 2)
			response.Result = &zonemetav1.CallResponse_Error{Error: &zonemetav1.Error{Code: codeRetryLater}}
		}
		err = stream.Send(response)
	}
	return err
}

func (node *faultyNode) ReadChanges(ctx context.Context, _ *zonemetav1.ReadChangesRequest) (*zonemetav1.ChangePage, error) {
	if node.isIsolated.Load() {
		node.waitingReadCount.Add(1)
		defer node.waitingReadCount.Add(-1)
		<-ctx.Done()
	}
	return &zonemetav1.ChangePage{Cursor: strings.Repeat("x", int(node.cursorLength.Load()))}, ctx.Err()
}

// GetUsage needs a timeout of a second.
func (node *faultyNode) GetUsage(ctx context.Context, request *zonemetav1.GetUsageRequest) (*zonemetav1.Usage, error) {
	if request.GetTimeoutMs() >= 1000 {
		return &zonemetav1.Usage{}, nil
	}
	time.Sleep(time.Duration(request.GetTimeoutMs()) * time.Millisecond)
	grpc.SetTrailer(ctx, metadata.Pairs("zonemeta-error-code", codeRetryLater))
	return nil, status.Error(codes.Unavailable, "scripted")
}

// startFaultyNodes returns nodes on one port of 127.0.2.1 and the following addresses, and their endpoints.
func startFaultyNodes(t *testing.T, nodeCount int) (nodes []*faultyNode, endpoints []string) {
	for port := "0"; len(nodes) < nodeCount; {
		listener := requireSuccess(net.Listen("tcp", net.JoinHostPort("127.0.2."+strconv.Itoa(len(nodes)+1), port)))
		port = strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
		node, server := &faultyNode{health: health.NewServer()}, grpc.NewServer()
		zonemetav1.RegisterMetadataServer(server, node)
		grpc_health_v1.RegisterHealthServer(server, node.health)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		nodes, endpoints = append(nodes, node), append(endpoints, listener.Addr().String())
	}
	return nodes, endpoints
}

// connectToHostName returns a client whose one endpoint resolves to the current value of ips.
func connectToHostName(t *testing.T, endpoint string, ips *atomic.Value) *Client {
	_, port, _ := net.SplitHostPort(endpoint)
	client := createClient(t, Config{Endpoints: []string{"proxy.invalid:" + port}, AttemptTimeout: 400 * time.Millisecond})
	client.invoker.endpoints.lookUpHost = func(context.Context, string) ([]string, error) { return ips.Load().([]string), nil }
	return client
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout / 4); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition is still false after %v", testTimeout/4)
		}
	}
}

// createCancelledContext returns a context without a deadline, as net/http does.
func createCancelledContext(delay time.Duration) context.Context {
	ctx, cancel := context.WithCancel(background)
	time.AfterFunc(delay, cancel)
	return ctx
}

func readChanges(ctx context.Context, client *Client) string {
	return getCode(client.ReadChanges(ctx, &zonemetav1.ReadChangesRequest{WaitMs: proto.Uint64(60000)}))
}

func TestFailOverAlthoughCallersCancel(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	nodes[0].isIsolated.Store(true)
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: 600 * time.Millisecond})
	sortEndpoints(client)
	waitUntil(t, func() bool {
		// No attempt expires, because each is answered before the next starts.
		defer time.Sleep(300 * time.Millisecond)
		return getCode(deleteKey(createCancelledContext(100*time.Millisecond), client, "key")) == ""
	})
}

func TestFailOverWithinOneHostName(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	var ips atomic.Value
	ips.Store([]string{"127.0.2.1", "127.0.2.2"})
	client := connectToHostName(t, endpoints[0], &ips)
	requireSuccess(deleteKey(background, client, "key"))
	nodes[getMinimum(int(nodes[1].requestCount.Load()), 1)].isIsolated.Store(true)
	requireSuccess(deleteKey(background, client, "key"))
}

func TestFollowTheReplacementOfTheOnlyAddress(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	var ips atomic.Value
	ips.Store([]string{"127.0.2.1"})
	client := connectToHostName(t, endpoints[0], &ips)
	requireSuccess(deleteKey(background, client, "key"))
	ips.Store([]string{"127.0.2.2"})
	nodes[0].isIsolated.Store(true)
	requireSuccess(deleteKey(background, client, "key"))
	waitUntil(t, func() bool { return nodes[0].streamCount.Load() == 0 })
}

func TestPassManyHungEndpointsInThreeAttempts(t *testing.T) {
	_, endpoints := startFaultyNodes(t, 1)
	for len(endpoints) < 100 {
		listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		endpoints = append(endpoints, listener.Addr().String())
	}
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: time.Second, Timeout: 30 * time.Second})
	sortEndpoints(client)
	requireSuccess(deleteKey(background, client, "key"))
}

func TestMoveAWaitingReadOnlyToAHealthyEndpoint(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	for _, node := range nodes {
		node.health.Shutdown()
	}
	nodes[0].isIsolated.Store(true)
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: time.Second, Timeout: time.Second})
	sortEndpoints(client)
	results := make(chan string, 1)
	go func() { results <- readChanges(background, client) }()
	waitUntil(t, func() bool { return nodes[0].waitingReadCount.Load() == 1 || len(results) > 0 })
	time.Sleep(time.Second)
	// On a busy machine, the first dial can time out.
	requireEqual(t, len(results)+int(nodes[0].waitingReadCount.Load()), 1)
	nodes[1].health.Resume()
	waitUntil(t, func() bool { return len(results) > 0 })
	requireEqual(t, <-results, "")
}

func TestReleaseCancelledReadsAndLearnFromThem(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	nodes[0].isIsolated.Store(true)
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: testTimeout})
	sortEndpoints(client)
	ctx, cancel := context.WithCancel(background)
	go readChanges(ctx, client)
	waitUntil(t, func() bool { return nodes[0].waitingReadCount.Load() == 1 })
	nodes[0].health.Shutdown()
	cancel()
	waitUntil(t, func() bool { return nodes[0].waitingReadCount.Load() == 0 })
	waitUntil(t, func() bool { return readChanges(createCancelledContext(200*time.Millisecond), client) == "" })
}

func TestFinishAReadThatOutlastsAnAttempt(t *testing.T) {
	_, endpoints := startFaultyNodes(t, 1)
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: 300 * time.Millisecond, Timeout: 20 * time.Second})
	requireSuccess(client.GetUsage(background, &zonemetav1.GetUsageRequest{}))
}

func TestRepeatACallUntilShortlyBeforeItsTimeout(t *testing.T) {
	call := &call{deadline: time.Now().Add(6 * time.Second)}
	requireEqual(t, call.sleepBeforeRetry(background, time.Minute, ErrRetryLater), true)
}

func TestApplyTheTimeoutOfABatch(t *testing.T) {
	_, client := startMockNode(t, "retry_later retry_later retry_later written", Config{Timeout: 100 * time.Millisecond})
	request := &zonemetav1.BatchDeleteRequest{Requests: []*zonemetav1.DeleteObjectRequest{{}}, TimeoutMs: proto.Uint64(60000)}
	results := requireSuccess(client.BatchDeleteObjects(background, request)).Results
	requireEqual(t, results[0].GetError().GetCode(), "")
}

// startForwarder returns an endpoint, and a function after which its earlier connections stay open and silent.
func startForwarder(t *testing.T, address string) (string, func()) {
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	var currentGeneration atomic.Int32
	copyBytes := func(source, destination net.Conn, generation int32) {
		defer source.Close()
		for buffer := make([]byte, 1<<16); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			} else if generation == currentGeneration.Load() {
				destination.Write(buffer[:size])
			}
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", address); err == nil {
				go copyBytes(inbound, outbound, currentGeneration.Load())
				go copyBytes(outbound, inbound, currentGeneration.Load())
			}
		}
	}()
	return listener.Addr().String(), func() { currentGeneration.Add(1) }
}

func TestReplaceASilentConnectionToTheOnlyEndpoint(t *testing.T) {
	_, endpoints := startFaultyNodes(t, 1)
	endpoint, dropConnections := startForwarder(t, endpoints[0])
	client := createClient(t, Config{Endpoints: []string{endpoint}, AttemptTimeout: time.Second})
	requireSuccess(deleteKey(background, client, "key"))
	dropConnections()
	request := &zonemetav1.DeleteObjectRequest{TimeoutMs: proto.Uint64(300)}
	waitUntil(t, func() bool { return getCode(client.DeleteObject(background, request)) == "" })
	dropConnections()
	requireEqual(t, readChanges(createCancelledContext(testTimeout/4), client), "")
}

func TestKeepAServingEndpointAfterAnAttemptWithAlmostNoTime(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	client := createClient(t, Config{Endpoints: endpoints, AttemptTimeout: testTimeout})
	sortEndpoints(client)
	requireSuccess(deleteKey(background, client, "key"))
	nodes[0].isIsolated.Store(true)
	client.ReadChanges(background, &zonemetav1.ReadChangesRequest{TimeoutMs: proto.Uint64(5)})
	nodes[0].isIsolated.Store(false)
	requireSuccess(deleteKey(background, client, "key"))
	requireEqual(t, nodes[1].requestCount.Load(), 0)
}

// startSlowForwarder returns an endpoint whose responses arrive at up to bytesPerSecond on each connection.
func startSlowForwarder(t *testing.T, address string, bytesPerSecond int) string {
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	copyBytes := func(source, destination net.Conn, delayPerByte time.Duration) {
		defer destination.Close()
		for buffer := make([]byte, bytesPerSecond/100); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			destination.Write(buffer[:size])
			time.Sleep(time.Duration(size) * delayPerByte)
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", address); err == nil {
				go copyBytes(inbound, outbound, 0)
				go copyBytes(outbound, inbound, time.Second/time.Duration(bytesPerSecond))
			}
		}
	}()
	return listener.Addr().String()
}

func TestFinishAReadWhoseResponseDelaysTheHealthCheck(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 2)
	for index, node := range nodes {
		node.cursorLength.Store(40_000)
		endpoints[index] = startSlowForwarder(t, endpoints[index], 10_000)
	}
	client := createClient(t, Config{Endpoints: endpoints})
	requireEqual(t, readChanges(createCancelledContext(testTimeout/4), client), "")
}

func TestFinishAReadWhoseResponseDelaysOtherCalls(t *testing.T) {
	nodes, endpoints := startFaultyNodes(t, 1)
	nodes[0].cursorLength.Store(40_000)
	client := createClient(t, Config{Endpoints: []string{startSlowForwarder(t, endpoints[0], 10_000)}})
	ctx, cancel := context.WithCancel(createCancelledContext(testTimeout / 4))
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			deleteKey(ctx, client, "key")
		}
	}()
	requireEqual(t, readChanges(ctx, client), "")
}

// pausedNode answers no call of a stream, and each bucket deletion once resumed is closed.
type pausedNode struct {
	mockNode
	started, resumed chan struct{}
}

func (node *pausedNode) DeleteBucket(ctx context.Context, _ *zonemetav1.DeleteBucketRequest) (*zonemetav1.Empty, error) {
	close(node.started)
	select {
	case <-node.resumed:
	case <-ctx.Done():
	}
	return &zonemetav1.Empty{}, nil
}

func TestKeepABucketChangeWaitingWhenAnotherCallTimesOut(t *testing.T) {
	node := &pausedNode{started: make(chan struct{}), resumed: make(chan struct{})}
	node.script, node.requests = []string{"silence", "written"}, make(chan *zonemetav1.DeleteObjectRequest, 1000)
	listener, server := requireSuccess(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	zonemetav1.RegisterMetadataServer(server, node)
	go server.Serve(listener)
	defer server.Stop()
	client := createClient(t, Config{Endpoints: []string{listener.Addr().String()}, AttemptTimeout: 500 * time.Millisecond})
	results := make(chan string, 1)
	go func() { results <- getCode(client.DeleteBucket(background, &zonemetav1.DeleteBucketRequest{})) }()
	<-node.started
	_, silentConnection := client.invoker.endpoints.getConnection()
	requireSuccess(deleteKey(background, client, "key"))
	close(node.resumed)
	requireEqual(t, <-results, "")
	waitUntil(t, func() bool { return silentConnection.ctx.Err() != nil })
}
