// Package zonemeta is a client of the zonemeta object metadata store. It generates request IDs, repeats calls, fails over
// between endpoints, and sends the operations on one key on a shared stream.
package zonemeta

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// A stream runs no more calls at a time.
const maxCallCount = 4096

// Config configures a Client. A zero field takes its default.
type Config struct {
	// Endpoints are the HTTP addresses of nodes or proxies, as HOST:PORT.
	Endpoints []string
	// Credentials is a directory with ca.pem, certificate.pem and key.pem, which each dial reads. The default is no TLS.
	Credentials string
	// Timeout limits each call without a TimeoutMs, retries included. A context can shorten it. The default is 10 s.
	Timeout time.Duration
	// AttemptTimeout limits one attempt. The default is 2 s.
	AttemptTimeout time.Duration
	// MaxCallCount limits the calls that are in progress or in a backoff. The default is 1,024, and the maximum 4,096.
	MaxCallCount int
}

// Client has every unary method of metadata.proto, and is safe for concurrent use. Each error is an *Error.
// No method changes its request, and none accepts a grpc.CallOption.
type Client struct {
	zonemetav1.MetadataClient
	invoker *invoker
}

// NewClient validates config. The client connects at its first call.
func NewClient(config Config) (*Client, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	setDefault(&config.Timeout, 10*time.Second)
	setDefault(&config.AttemptTimeout, 2*time.Second)
	setDefault(&config.MaxCallCount, 1024)
	invoker := &invoker{config: config, endpoints: newEndpointPool(config), permits: make(chan struct{}, config.MaxCallCount)}
	return &Client{zonemetav1.NewMetadataClient(invoker), invoker}, nil
}

// Close closes all connections. Calls in progress make no further attempt.
func (client *Client) Close() error {
	client.invoker.endpoints.cancel()
	return nil
}

func (config *Config) validateFields() error {
	if len(config.Endpoints) == 0 {
		return fmt.Errorf("Endpoints is empty; expected at least one HOST:PORT")
	}
	for _, endpoint := range config.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" || port[0] == '/' {
			return fmt.Errorf("Endpoints has %q; expected HOST:PORT", endpoint)
		}
	}
	if config.Timeout < 0 || config.AttemptTimeout < 0 {
		return fmt.Errorf("Timeout is %v and AttemptTimeout %v; expected no negative duration", config.Timeout, config.AttemptTimeout)
	}
	if config.MaxCallCount < 0 || config.MaxCallCount > maxCallCount {
		return fmt.Errorf("MaxCallCount is %d; expected 0 to %d", config.MaxCallCount, maxCallCount)
	}
	_, err := loadCredentials(config.Credentials, "")
	return err
}

func setDefault[T comparable](field *T, value T) {
	if *field == *new(T) {
		*field = value
	}
}

// invoker is the grpc.ClientConnInterface below the generated client, so a new method of the service needs no code here.
type invoker struct {
	config    Config
	endpoints *endpointPool
	// Has one element per call in progress.
	permits chan struct{}
}

func (invoker *invoker) Invoke(ctx context.Context, path string, request, reply any, options ...grpc.CallOption) error {
	if len(options) > 0 {
		return newError(codeInvalidArgument, "the call has %d options; expected none", len(options))
	}
	method, execute := methodsByPath[path], invoker.executeCall
	if method.itemMethod != nil {
		execute = invoker.executeBatch
	}
	if err := execute(ctx, method, request.(proto.Message), reply.(proto.Message), invoker.config.Timeout); err != nil {
		return err
	}
	return nil
}

func (*invoker) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, newError(codeInvalidArgument, "StreamCalls is internal to Client; call its unary methods concurrently")
}
