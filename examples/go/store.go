package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

const (
	// The proxy works on one attempt for this long, failover included.
	attemptTimeout = 2 * time.Second
	// A call's deadline exceeds attemptTimeout by this much, so that the proxy's own error arrives.
	responseMargin = 200 * time.Millisecond
	minRetryDelay  = 25 * time.Millisecond
	maxRetryDelay  = time.Second
)

// ErrOutcomeUnknown means that the write may still commit. Keep its blob until GetOutcome answers not_committed.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// Store commits and reads object records through a proxy.
type Store struct {
	client zonemetav1.MetadataClient
}

// CommitObject makes stored bytes visible under their key, and returns the version. After an error other than
// ErrOutcomeUnknown nothing is committed, and the caller may delete the bytes.
func (store *Store) CommitObject(ctx context.Context, request *zonemetav1.PutObjectRequest) (uint64, error) {
	requestID, err := generateRequestID(request.Bucket, request.Key)
	if err != nil {
		return 0, err
	}
	// Every attempt has the same ID, so the write applies at most once.
	request.RequestId = &requestID
	request.TimeoutMs = proto.Uint64(uint64(attemptTimeout.Milliseconds()))
	written, mayHaveExecuted, err := callWithRetries(ctx, store.client.PutObject, request)
	if err != nil && mayHaveExecuted {
		return 0, fmt.Errorf("%w for request_id %q: %v", ErrOutcomeUnknown, requestID, err)
	}
	return written.GetVersion(), err
}

// GetObject returns the current record of a key.
func (store *Store) GetObject(ctx context.Context, bucket, key string) (*zonemetav1.Record, error) {
	timeoutMs := proto.Uint64(uint64(attemptTimeout.Milliseconds()))
	request := &zonemetav1.GetObjectRequest{Bucket: bucket, Key: key, TimeoutMs: timeoutMs}
	record, _, err := callWithRetries(ctx, store.client.GetObject, request)
	return record, err
}

// callWithRetries repeats a call until it has a definitive answer or ctx ends.
func callWithRetries[Request, Response any](
	ctx context.Context,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (response Response, mayHaveExecuted bool, err error) {
	for backoff := minRetryDelay; ; {
		var trailer metadata.MD
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout+responseMargin)
		// WaitForReady holds the call while the proxy restarts.
		response, err = call(attemptContext, request, grpc.Trailer(&trailer), grpc.WaitForReady(true))
		cancel()
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			isAnswered := getTrailerValue(trailer, "zonemeta-error-code") != ""
			return response, mayHaveExecuted || !isAnswered, err
		}
		mayHaveExecuted = mayHaveExecuted || getTrailerValue(trailer, "zonemeta-error-code") != "retry_later"
		// Without the hint, retryAfterMs is 0.
		retryAfterMs, _ := strconv.Atoi(getTrailerValue(trailer, "zonemeta-retry-after-ms"))
		select {
		case <-ctx.Done():
			return response, mayHaveExecuted, err
		case <-time.After(backoff + time.Duration(retryAfterMs)*time.Millisecond):
		}
		if 2*backoff <= maxRetryDelay {
			backoff *= 2
		}
	}
}

func getTrailerValue(trailer metadata.MD, name string) string {
	if values := trailer.Get(name); len(values) > 0 {
		return values[0]
	}
	return ""
}

// generateRequestID returns <UUIDv7>:<bucket>/<key>.
func generateRequestID(bucket, key string) (string, error) {
	var random [10]byte
	if _, err := rand.Read(random[:]); err != nil {
		return "", err
	}
	random[0] = random[0]&0x0f | 0x70 // The version.
	random[2] = random[2]&0x3f | 0x80 // The variant.
	timeMs := time.Now().UnixMilli()
	uuid := fmt.Sprintf("%08x-%04x-%x-%x-%x", timeMs>>16, timeMs&0xffff, random[:2], random[2:4], random[4:])
	return uuid + ":" + bucket + "/" + key, nil
}
