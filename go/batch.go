package zonemeta

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

const maxBatchSize = 1000

// executeBatch runs each request as a streamed call, with its own request ID and retries.
func (invoker *invoker) executeBatch(ctx context.Context, method *method, request, reply proto.Message, defaultTimeout time.Duration) *Error {
	requests := request.ProtoReflect().Get(method.Input().Fields().ByName("requests")).List()
	if requests.Len() > maxBatchSize {
		return newError(codeInvalidArgument, "Requests has %d elements; expected at most %d", requests.Len(), maxBatchSize)
	}
	if timeout := getDuration(request.ProtoReflect(), method.timeoutField, 0); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
		defaultTimeout = timeout
	}
	results := make([]*zonemetav1.BatchResult, requests.Len())
	var calls sync.WaitGroup
	for index := range results {
		calls.Add(1)
		go func(index int, item proto.Message) {
			defer calls.Done()
			results[index] = invoker.executeBatchItem(ctx, method.itemMethod, item, defaultTimeout)
		}(index, requests.Get(index).Message().Interface())
	}
	calls.Wait()
	reply.(*zonemetav1.BatchResults).Results = results
	return nil
}

func (invoker *invoker) executeBatchItem(ctx context.Context, method *method, request proto.Message, defaultTimeout time.Duration) *zonemetav1.BatchResult {
	result := &zonemetav1.BatchResult{}
	fields, index := result.ProtoReflect().Descriptor().Fields(), 0
	for fields.Get(index).Message() != method.Output() {
		index++
	}
	reply := result.ProtoReflect().Mutable(fields.Get(index)).Message().Interface()
	if err := invoker.executeCall(ctx, method, request, reply, defaultTimeout); err != nil {
		detail := &zonemetav1.Error{Code: err.Code, Message: err.Message}
		if err.RequestID != "" {
			detail.RequestId = &err.RequestID
		}
		result.Result = &zonemetav1.BatchResult_Error{Error: detail}
	}
	return result
}
