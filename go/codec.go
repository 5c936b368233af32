package zonemeta

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	zonemetav1 "zonemeta/v1"
)

// The fields of CallRequest and CallResponse that all methods share.
const (
	callIDField = 1
	errorField  = 2
)

// bytesCodec passes encoded messages. Each caller encodes and decodes its own, so one stream can use all cores.
type bytesCodec struct{}

func (bytesCodec) Name() string {
	return "proto"
}

func (bytesCodec) Marshal(message any) ([]byte, error) {
	return message.([]byte), nil
}

func (bytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = append([]byte(nil), data...)
	return nil
}

// encodeRequest returns the call's body with timeout_ms, within a CallRequest if its method is streamed.
func encodeRequest(call *call, callID uint64, timeout time.Duration) []byte {
	// The last value of a field counts.
	var suffix []byte
	if field := call.method.timeoutField; field != nil {
		if timeout < time.Millisecond {
			timeout = time.Millisecond
		}
		suffix = appendVarintField(nil, field.Number(), uint64(timeout.Milliseconds()))
	}
	data := make([]byte, 0, len(call.body)+32)
	if number := call.method.streamField; number != 0 {
		data = protowire.AppendTag(appendVarintField(data, callIDField, callID), number, protowire.BytesType)
		data = protowire.AppendVarint(data, uint64(len(call.body)+len(suffix)))
	}
	return append(append(data, call.body...), suffix...)
}

func appendVarintField(data []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, number, protowire.VarintType), value)
}

// callResponse is a CallResponse whose result is still encoded.
type callResponse struct {
	callID      uint64
	resultField protowire.Number
	result      []byte
}

func splitResponse(data []byte) (response callResponse, err error) {
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return response, protowire.ParseError(size)
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		if number == callIDField && wireType == protowire.VarintType {
			response.callID, _ = protowire.ConsumeVarint(data[tagSize:])
		} else if wireType == protowire.BytesType {
			response.resultField = number
			response.result, _ = protowire.ConsumeBytes(data[tagSize:])
		}
		data = data[size:]
	}
	if response.resultField == 0 {
		err = errors.New("CallResponse has no result")
	}
	return response, err
}

// getResult returns the encoded result, if the response answers a call of method.
func (response callResponse) getResult(method *method) ([]byte, *Error) {
	if response.resultField == method.streamField {
		return response.result, nil
	}
	var detail zonemetav1.Error
	if response.resultField != errorField || proto.Unmarshal(response.result, &detail) != nil || detail.Code == "" {
		return nil, newError(codeOutcomeUnknown, "CallResponse has field %d; expected %d or an error", response.resultField, method.streamField)
	}
	return nil, &Error{Code: detail.Code, Message: detail.Message, retryAfter: time.Duration(detail.GetRetryAfterMs()) * time.Millisecond}
}

// convertStatus returns nil if the error of a unary call is not a server's answer.
func convertStatus(err error, trailer metadata.MD) *Error {
	codes := trailer.Get("zonemeta-error-code")
	if len(codes) == 0 {
		return nil
	}
	// The status message starts with the code, which Error.Error adds again.
	converted := &Error{Code: codes[0], Message: strings.TrimPrefix(status.Convert(err).Message(), codes[0]+": ")}
	for _, value := range trailer.Get("zonemeta-retry-after-ms") {
		retryAfterMs, _ := strconv.ParseUint(value, 10, 32)
		converted.retryAfter = time.Duration(retryAfterMs) * time.Millisecond
	}
	return converted
}
