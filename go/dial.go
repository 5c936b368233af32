package zonemeta

import (
	"context"
	"fmt"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
)

// Outlasts a call, so that a slow name server does not fail every dial.
const resolveTimeout = 20 * time.Second

// channel is a gRPC connection whose server has accepted its StreamCalls stream.
type channel struct {
	*grpc.ClientConn
	stream grpc.ClientStream
}

// dialEndpoint tries the addresses of endpoint in a random order. The stream ends with ctx.
func dialEndpoint(ctx context.Context, endpoint string, config *Config) (*channel, error) {
	host, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	security, err := loadCredentials(config.Credentials, host)
	if err != nil {
		return nil, err
	}
	resolveContext, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupHost(resolveContext, host)
	for _, address := range shuffleStrings(addresses) {
		var opened *channel
		if opened, err = dialAddress(ctx, net.JoinHostPort(address, port), security, config.AttemptTimeout); err == nil {
			return opened, nil
		}
	}
	return nil, err
}

func dialAddress(ctx context.Context, address string, security grpc.DialOption, timeout time.Duration) (*channel, error) {
	callOptions := grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	connection, err := grpc.Dial(address, security, callOptions, grpc.WithNoProxy())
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
		err = fmt.Errorf("%s has accepted no stream within %v", address, timeout)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return &channel{connection, stream}, nil
}
