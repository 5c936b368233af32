package zonemeta

// Expected failures, which tools/known_issues runs. docs/known-issues.md describes them.

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

func skipUnlessSelected(t *testing.T) {
	if os.Getenv("ZONEMETA_TEST_KNOWN_ISSUES") == "" {
		t.Skip("ZONEMETA_TEST_KNOWN_ISSUES is not set")
	}
}

func serveMock(t *testing.T, address string, mock zonemetav1.MetadataServer) {
	server := grpc.NewServer()
	zonemetav1.RegisterMetadataServer(server, mock)
	go server.Serve(requireSuccess(net.Listen("tcp", address)))
	t.Cleanup(server.Stop)
}

// isolatedStream delays each error, as a node does that tries to reach a leader.
type isolatedStream struct {
	zonemetav1.Metadata_StreamCallsServer
}

func (stream isolatedStream) Send(response *zonemetav1.CallResponse) error {
	if response.GetError() != nil {
		time.Sleep(700 * time.Millisecond)
	}
	return stream.Metadata_StreamCallsServer.Send(response)
}

type isolatedNode struct{ *mockNode }

func (node isolatedNode) StreamCalls(stream zonemetav1.Metadata_StreamCallsServer) error {
	return node.mockNode.StreamCalls(isolatedStream{stream})
}

// connectToFailingNode starts two nodes. The one that the client chooses answers retry_later from its second call on.
func connectToFailingNode(t *testing.T, endpoints []string) *Client {
	var nodes []*mockNode
	for _, address := range []string{"127.0.2.1:7301", "127.0.2.2:7301"} {
		node := &mockNode{script: []string{"written"}, requests: make(chan *zonemetav1.DeleteObjectRequest, 1000)}
		serveMock(t, address, isolatedNode{node})
		nodes = append(nodes, node)
	}
	client := createClient(t, Config{Endpoints: endpoints, Timeout: 10 * time.Second})
	requireSuccess(deleteKey(background, client, "key"))
	for _, node := range nodes {
		node.mutex.Lock()
		if len(node.requests) > 0 {
			node.script = []string{"retry_later"}
		}
		node.mutex.Unlock()
	}
	return client
}

func TestKnownIssueFailOverAlthoughCallersCancel(t *testing.T) {
	skipUnlessSelected(t)
	client, code := connectToFailingNode(t, []string{"127.0.2.1:7301", "127.0.2.2:7301"}), "unsent"
	for count := 0; count < 20 && code != ""; count++ {
		ctx, cancel := context.WithCancel(background)
		time.AfterFunc(500*time.Millisecond, cancel)
		code = getCode(deleteKey(ctx, client, "key"))
	}
	requireEqual(t, code, "")
}

func TestKnownIssueFailOverWithinOneHostName(t *testing.T) {
	skipUnlessSelected(t)
	client := connectToFailingNode(t, []string{"proxy.zonemeta.test:7301"})
	requireEqual(t, getCode(deleteKey(background, client, "key")), "")
}

// recoveringNode rejects batches until recoveredAt.
type recoveringNode struct {
	mockNode
	recoveredAt time.Time
}

func (node *recoveringNode) BatchPutObjects(ctx context.Context, _ *zonemetav1.BatchPutRequest) (*zonemetav1.BatchResults, error) {
	code := "no_such_bucket"
	if time.Now().Before(node.recoveredAt) {
		code = "retry_later"
	}
	grpc.SetTrailer(ctx, metadata.Pairs("zonemeta-error-code", code))
	return nil, status.Error(codes.Unavailable, "scripted")
}

func TestKnownIssueApplyTheTimeoutOfABatch(t *testing.T) {
	skipUnlessSelected(t)
	node := &recoveringNode{recoveredAt: time.Now().Add(3 * time.Second)}
	serveMock(t, "127.0.2.1:7301", node)
	client := createClient(t, Config{Endpoints: []string{"127.0.2.1:7301"}, Timeout: time.Second})
	puts := []*zonemetav1.PutObjectRequest{{Bucket: "photos", Key: "key"}}
	client.BatchPutObjects(background, &zonemetav1.BatchPutRequest{Requests: puts, TimeoutMs: proto.Uint64(30000)})
	requireEqual(t, time.Now().After(node.recoveredAt), true)
}
