package zonemeta

import (
	"context"
	"math/rand"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// The server answers at timeout_ms, so only a silent one takes this much longer.
	maxResponseMargin = 250 * time.Millisecond
	// A server refuses a higher timeout_ms.
	maxAttemptTimeout   = 600 * time.Second
	firstBackoff        = 20 * time.Millisecond
	maxBackoff          = time.Second
	minShortenedBackoff = 200 * time.Millisecond
	// A larger message would end the stream, and so fail the other calls.
	maxRequestBytes = 4<<20 - 64
)

// call decides when to repeat a request, and what its final error may claim.
type call struct {
	method *method
	// The encoded request, with its ID. No attempt reads the caller's message.
	body      []byte
	requestID string
	// When the last attempt must have been answered, and how much longer the client waits for that answer.
	deadline       time.Time
	responseMargin time.Duration
	// How long the server may hold the request.
	wait time.Duration
	// Whether an attempt may have been executed without its response arriving.
	isAmbiguous bool
}

func (invoker *invoker) executeCall(ctx context.Context, method *method, request, reply proto.Message, defaultTimeout time.Duration) *Error {
	call, err := newCall(ctx, method, request.ProtoReflect(), defaultTimeout)
	if err != nil {
		return err
	}
	if err = invoker.acquirePermit(ctx, call); err == nil {
		err = invoker.repeatAttempts(ctx, call, reply)
		<-invoker.permits
	}
	if err == nil {
		return nil
	}
	return call.buildFinalError(ctx, err)
}

func newCall(ctx context.Context, method *method, request protoreflect.Message, timeout time.Duration) (*call, *Error) {
	body, err := proto.Marshal(request.Interface())
	if err != nil {
		return nil, newError(codeInvalidArgument, "cannot encode the request: %v", err)
	}
	call := &call{method: method, body: body, wait: getDuration(request, method.waitField, 0)}
	if field := method.requestIDField; field != nil && request.Has(field) {
		call.requestID = request.Get(field).String()
	} else if field != nil {
		fields := request.Descriptor().Fields()
		call.requestID = GenerateRequestID(request.Get(fields.ByName("bucket")).String(), request.Get(fields.ByName("key")).String())
		call.body = protowire.AppendString(protowire.AppendTag(body, field.Number(), protowire.BytesType), call.requestID)
	}
	if len(call.body) > maxRequestBytes {
		return nil, newError(codeInvalidArgument, "the request has %d bytes; expected at most %d", len(call.body), maxRequestBytes)
	}
	now := time.Now()
	timeout = getDuration(request, method.timeoutField, timeout) + call.wait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = getMinimum(timeout, deadline.Sub(now))
	}
	call.responseMargin = getMinimum(maxResponseMargin, timeout/4)
	call.deadline = now.Add(timeout - call.responseMargin)
	return call, nil
}

// acquirePermit waits for half of the call's time. A call that started near its deadline would add load, and end with an
// unknown outcome.
func (invoker *invoker) acquirePermit(ctx context.Context, call *call) *Error {
	if ctx.Err() != nil {
		return newError(codeRetryLater, "%v", ctx.Err())
	}
	select {
	case invoker.permits <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(time.Until(call.deadline) / 2)
	defer timer.Stop()
	select {
	case invoker.permits <- struct{}{}:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return newError(codeRetryLater, "calls in progress stayed at MaxCallCount, %d", cap(invoker.permits))
}

// repeatAttempts returns the error of the last attempt.
func (invoker *invoker) repeatAttempts(ctx context.Context, call *call, reply proto.Message) *Error {
	attemptTimeout := invoker.config.AttemptTimeout
	for backoff := firstBackoff; ; backoff = getMinimum(2*backoff, maxBackoff) {
		startedAt := time.Now()
		timeout := getMinimum(call.deadline.Sub(startedAt), maxAttemptTimeout)
		// A write that cannot be repeated gets the whole timeout, once it is connected.
		if call.method.isRepeatable {
			timeout = getMinimum(timeout, attemptTimeout+call.wait)
		}
		response, err := invoker.endpoints.sendAttempt(ctx, call, timeout)
		if err == nil {
			decodeErr := proto.Unmarshal(response, reply)
			if decodeErr == nil {
				return nil
			}
			err = newError(codeOutcomeUnknown, "cannot decode the response: %v", decodeErr)
		}
		// Unlike a write, a read that has timed out starts from the beginning.
		if !call.method.isWrite && call.method.streamField == 0 && time.Since(startedAt) >= timeout/2 {
			attemptTimeout = getMinimum(2*attemptTimeout, maxAttemptTimeout)
		}
		call.isAmbiguous = call.isAmbiguous || err.Code == codeOutcomeUnknown
		if !err.isTransient() || (call.isAmbiguous && !call.method.isRepeatable) || !call.sleepBeforeRetry(ctx, backoff, err) {
			return err
		}
	}
}

// sleepBeforeRetry reports whether time remains for another attempt.
func (call *call) sleepBeforeRetry(ctx context.Context, backoff time.Duration, err *Error) bool {
	if err.retryAfter > backoff {
		backoff = err.retryAfter
	}
	delay := backoff + time.Duration(rand.Int63n(int64(backoff)))
	// A long backoff would end the call well before its timeout.
	if remaining := time.Until(call.deadline); remaining/2 >= minShortenedBackoff && remaining/2 >= err.retryAfter {
		delay = getMinimum(delay, remaining/2)
	} else if delay >= remaining {
		return false
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil && time.Now().Before(call.deadline)
}

func (call *call) buildFinalError(ctx context.Context, last *Error) *Error {
	final := &Error{Code: last.Code, Message: last.Message, RequestID: call.requestID}
	if last.isTransient() {
		final.cause = ctx.Err()
	}
	if !call.method.isWrite && last.Code == codeOutcomeUnknown {
		final.Code = codeRetryLater
	} else if call.method.isWrite && call.isAmbiguous && last.Code != codeOutcomeUnknown && !last.isRecorded() {
		final.Code, final.Message = codeOutcomeUnknown, last.Error()
	}
	return final
}

// getDuration returns a field in milliseconds, or defaultValue if it is absent.
func getDuration(request protoreflect.Message, field protoreflect.FieldDescriptor, defaultValue time.Duration) time.Duration {
	if field == nil || !request.Has(field) {
		return defaultValue
	}
	// The limit prevents an overflow.
	return time.Duration(getMinimum(request.Get(field).Uint(), 1<<32)) * time.Millisecond
}

func getMinimum[T ~int | ~int64 | ~uint64](first, second T) T {
	if first < second {
		return first
	}
	return second
}
