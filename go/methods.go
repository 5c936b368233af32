package zonemeta

import (
	"regexp"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	zonemetav1 "zonemeta/v1"
)

// Any other method counts as a write that cannot be repeated without a request ID.
var (
	readNames       = regexp.MustCompile(`^(Get|List|Scan|Find|Read|Locate)`)
	idempotentNames = regexp.MustCompile(`^(AcknowledgeGarbage|(Renew|Release)GarbageHold)$`)
	methodsByPath   = buildMethodTable()
)

// method describes one method of the service. A field descriptor is nil if the request lacks that field.
type method struct {
	protoreflect.MethodDescriptor
	path                                    string
	isWrite, isRepeatable                   bool
	requestIDField, timeoutField, waitField protoreflect.FieldDescriptor
	// The number of its field in CallRequest and CallResponse, or 0 if it is unary.
	streamField protoreflect.FieldNumber
	// For a batch, the method of its requests.
	itemMethod *method
}

func buildMethodTable() map[string]*method {
	service := zonemetav1.File_zonemeta_v1_metadata_proto.Services().ByName("Metadata")
	byPath, byInput := map[string]*method{}, map[protoreflect.FullName]*method{}
	for index := 0; index < service.Methods().Len(); index++ {
		descriptor := service.Methods().Get(index)
		name, fields := string(descriptor.Name()), descriptor.Input().Fields()
		method := &method{
			MethodDescriptor: descriptor,
			path:             "/" + string(service.FullName()) + "/" + name,
			isWrite:          !readNames.MatchString(name),
			timeoutField:     fields.ByName("timeout_ms"),
			waitField:        fields.ByName("wait_ms"),
		}
		if method.isWrite {
			method.requestIDField = fields.ByName("request_id")
		}
		method.isRepeatable = !method.isWrite || method.requestIDField != nil || idempotentNames.MatchString(name)
		byPath[method.path], byInput[descriptor.Input().FullName()] = method, method
	}
	for _, method := range byPath {
		if requests := method.Input().Fields().ByName("requests"); requests != nil {
			method.itemMethod = byInput[requests.Message().FullName()]
		}
	}
	streamFields := (&zonemetav1.CallRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for index := 0; index < streamFields.Len(); index++ {
		// A page would delay the other calls of the stream.
		if field := streamFields.Get(index); !strings.HasPrefix(string(field.Name()), "list_") {
			byInput[field.Message().FullName()].streamField = field.Number()
		}
	}
	return byPath
}
