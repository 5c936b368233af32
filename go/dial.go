package zonemeta

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// channel is a gRPC connection whose server has accepted its StreamCalls stream.
type channel struct {
	*grpc.ClientConn
	stream        grpc.ClientStream
	receivedBytes *atomic.Int64
}

// countingConn adds the size of each read to receivedBytes.
type countingConn struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (conn countingConn) Read(buffer []byte) (int, error) {
	size, err := conn.Conn.Read(buffer)
	conn.receivedBytes.Add(int64(size))
	return size, err
}

// dialEndpoint returns within AttemptTimeout. The stream ends with ctx.
func (pool *endpointPool) dialEndpoint(ctx context.Context, target *endpoint) (*channel, error) {
	deadline := time.Now().Add(pool.config.AttemptTimeout)
	security, err := loadCredentials(pool.config.Credentials, target.resolver.host)
	if err != nil {
		return nil, err
	}
	resolveContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	address, err := pool.resolveAddress(resolveContext, target)
	if err != nil {
		return nil, err
	}
	return dialAddress(ctx, address, security, time.Until(deadline))
}

func dialAddress(ctx context.Context, address string, security grpc.DialOption, timeout time.Duration) (*channel, error) {
	callOptions := grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	receivedBytes := new(atomic.Int64)
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return countingConn{conn, receivedBytes}, nil
	})
	connection, err := grpc.Dial(address, security, callOptions, dialer, grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(timeout, func() { connection.Close() })
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := connection.NewStream(ctx, description, "/zonemeta.v1.Metadata/StreamCalls")
	if err == nil {
		// A server that refuses the stream sends only its status.
		if header, _ := stream.Header(); header.Len() == 0 {
			err = stream.RecvMsg(new([]byte))
		}
	}
	if !timer.Stop() {
		err = fmt.Errorf("%s has accepted no stream within %v", address, timeout.Round(time.Millisecond))
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &channel{connection, stream, receivedBytes}, nil
}
