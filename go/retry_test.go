package zonemeta

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// Detects a hang on a busy machine. It is not a performance target.
const testTimeout = 2 * time.Minute

var background = context.Background()

// mockNode answers by a script. A step is an error code, written, mismatch, silence or end. The last one repeats.
type mockNode struct {
	zonemetav1.UnimplementedMetadataServer
	mutex    sync.Mutex
	script   []string
	requests chan *zonemetav1.DeleteObjectRequest
}

func (node *mockNode) takeStep(request *zonemetav1.DeleteObjectRequest) string {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.requests <- request
	step := node.script[0]
	if len(node.script) > 1 {
		node.script = node.script[1:]
	}
	return step
}

func (node *mockNode) StreamCalls(stream zonemetav1.Metadata_StreamCallsServer) error {
	err := stream.SendHeader(nil)
	for err == nil {
		var request *zonemetav1.CallRequest
		if request, err = stream.Recv(); err != nil {
			break
		}
		response := &zonemetav1.CallResponse{CallId: request.CallId}
		switch step := node.takeStep(request.GetDeleteObject()); step {
		case "silence":
			continue
		case "end":
			return status.Error(codes.Unavailable, "scripted")
		case "written":
			written := &zonemetav1.Written{Version: 1, RequestId: request.GetDeleteObject().GetRequestId()}
			response.Result = &zonemetav1.CallResponse_DeleteObject{DeleteObject: written}
		case "mismatch":
			response.Result = &zonemetav1.CallResponse_PutObject{PutObject: &zonemetav1.Written{Version: 2}}
		default:
			response.Result = &zonemetav1.CallResponse_Error{Error: &zonemetav1.Error{Code: step, RetryAfterMs: proto.Uint32(50)}}
		}
		err = stream.Send(response)
	}
	return err
}

func (node *mockNode) DeleteBucket(ctx context.Context, _ *zonemetav1.DeleteBucketRequest) (*zonemetav1.Empty, error) {
	step := node.takeStep(nil)
	if step == "written" {
		return &zonemetav1.Empty{}, nil
	} else if step != "end" {
		grpc.SetTrailer(ctx, metadata.Pairs("zonemeta-error-code", step))
	}
	return nil, status.Error(codes.Unavailable, "scripted")
}

func (node *mockNode) drainKeys() (keys string) {
	for len(node.requests) > 0 {
		keys += (<-node.requests).Key
	}
	return keys
}

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("value is %v; expected %v", actual, expected)
	}
}

func getCode[T any](_ T, err error) string {
	if err == nil {
		return ""
	}
	return err.(*Error).Code
}

func createClient(t *testing.T, config Config) *Client {
	setDefault(&config.Timeout, testTimeout)
	client := requireSuccess(NewClient(config))
	t.Cleanup(func() { client.Close() })
	return client
}

func startMockNode(t *testing.T, script string, config Config) (*mockNode, *Client) {
	node := &mockNode{script: strings.Fields(script), requests: make(chan *zonemetav1.DeleteObjectRequest, 1000)}
	listener, server := requireSuccess(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	zonemetav1.RegisterMetadataServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	config.Endpoints = []string{listener.Addr().String()}
	setDefault(&config.AttemptTimeout, testTimeout)
	return node, createClient(t, config)
}

func deleteKey(ctx context.Context, client *Client, key string) (*zonemetav1.Written, error) {
	return client.DeleteObject(ctx, &zonemetav1.DeleteObjectRequest{Bucket: "photos", Key: key})
}

func TestReportOnlyWhatAllAttemptsProve(t *testing.T) {
	for script, expected := range map[string]string{
		"end retry_later mismatch outcome_unknown written": "",
		"silence written":                             "",
		"retry_later no_such_bucket":                  "no_such_bucket",
		"end no_such_bucket":                          "outcome_unknown",
		"outcome_unknown retry_later request_expired": "outcome_unknown",
		"end precondition_failed":                     "precondition_failed",
	} {
		var config Config
		if strings.Contains(script, "silence") {
			config.AttemptTimeout = 300 * time.Millisecond
		}
		node, client := startMockNode(t, script, config)
		written, err := deleteKey(background, client, "key")
		requireEqual(t, getCode(written, err), expected)
		requestID := written.GetRequestId()
		if err != nil {
			requestID = err.(*Error).RequestID
		}
		requireEqual(t, len(node.requests) >= len(strings.Fields(script)), true)
		for len(node.requests) > 0 {
			requireEqual(t, *(<-node.requests).RequestId, requestID)
		}
	}
}

func TestRepeatBucketDeletionOnlyIfItWasNotExecuted(t *testing.T) {
	for script, expected := range map[string]string{
		"retry_later written":     "",
		"end written":             "outcome_unknown",
		"outcome_unknown written": "outcome_unknown",
	} {
		_, client := startMockNode(t, script, Config{})
		requireEqual(t, getCode(client.DeleteBucket(background, &zonemetav1.DeleteBucketRequest{})), expected)
	}
}

func TestReportNoEffectIfNoEndpointHasAnswered(t *testing.T) {
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	config := Config{Endpoints: []string{listener.Addr().String()}, Timeout: 300 * time.Millisecond}
	requireEqual(t, getCode(deleteKey(background, createClient(t, config), "key")), "retry_later")
	listener.Close()
	requireEqual(t, getCode(deleteKey(background, createClient(t, config), "key")), "retry_later")
}

// With gRPC's own reconnection, the delay between dials would grow to 120 s.
func TestKeepRedialingAnEndpointThatIsDown(t *testing.T) {
	listener := requireSuccess(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	client := createClient(t, Config{Endpoints: []string{listener.Addr().String()}})
	go func() {
		for getCode(client.GetStatus(background, &zonemetav1.GetStatusRequest{TimeoutMs: proto.Uint64(200)})) == "retry_later" {
		}
	}()
	listener.SetDeadline(time.Now().Add(time.Minute))
	for dialCount := 0; dialCount < 11; dialCount++ {
		requireSuccess(listener.Accept()).Close()
	}
}

func TestSendNoFurtherCallDuringABackoff(t *testing.T) {
	node, client := startMockNode(t, "retry_later retry_later retry_later written", Config{MaxCallCount: 1})
	start := time.Now()
	go deleteKey(background, client, "a")
	<-node.requests
	requireSuccess(deleteKey(background, client, "b"))
	requireEqual(t, node.drainKeys(), "aaab")
	requireEqual(t, time.Since(start) >= (50+50+80)*time.Millisecond, true)
}

func TestRejectAWaitingCallAndReportACancelledWriteAsUnknown(t *testing.T) {
	node, client := startMockNode(t, "silence written", Config{MaxCallCount: 1})
	ctx, cancel := context.WithCancel(background)
	go func() {
		defer cancel()
		<-node.requests
		request := &zonemetav1.DeleteObjectRequest{Key: "b", TimeoutMs: proto.Uint64(100)}
		if _, err := client.DeleteObject(background, request); !errors.Is(err, ErrRetryLater) {
			t.Errorf("err is %v; expected retry_later", err)
		}
	}()
	_, err := deleteKey(ctx, client, "a")
	requireEqual(t, errors.Is(err, ErrOutcomeUnknown) && errors.Is(err, context.Canceled), true)
	requireEqual(t, getCode(deleteKey(ctx, client, "c")), "retry_later")
	requireSuccess(deleteKey(background, client, "d"))
	requireEqual(t, node.drainKeys(), "d")
}

func TestReportAnUnknownOutcomeForAWriteInProgressAtTheClose(t *testing.T) {
	node, client := startMockNode(t, "silence", Config{})
	go func() {
		<-node.requests
		client.Close()
	}()
	requireEqual(t, getCode(deleteKey(background, client, "a")), "outcome_unknown")
}

func TestRejectInvalidConfigurations(t *testing.T) {
	endpoints := []string{"127.0.0.1:1"}
	for field, config := range map[string]Config{
		"Endpoints is":    {},
		"Endpoints has":   {Endpoints: []string{"http://host"}},
		"Timeout":         {Endpoints: endpoints, Timeout: -1},
		"MaxCallCount":    {Endpoints: endpoints, MaxCallCount: 5000},
		"certificate.pem": {Endpoints: endpoints, Credentials: t.TempDir()},
	} {
		_, err := NewClient(config)
		requireEqual(t, err != nil && strings.Contains(err.Error(), field), true)
	}
}
