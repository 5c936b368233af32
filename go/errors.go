package zonemeta

import (
	"fmt"
	"time"
)

const (
	codeInvalidArgument = "invalid_argument"
	codeRetryLater      = "retry_later"
	codeOutcomeUnknown  = "outcome_unknown"
)

// Targets for errors.Is, which compares only the codes.
var (
	// ErrOutcomeUnknown means that the write may still commit. GetOutcome with the error's RequestID decides it.
	ErrOutcomeUnknown = &Error{Code: codeOutcomeUnknown}
	// ErrRetryLater means that the cluster was unavailable or overloaded until the timeout, and no write was executed.
	ErrRetryLater         = &Error{Code: codeRetryLater}
	ErrNoSuchKey          = &Error{Code: "no_such_key"}
	ErrNoSuchBucket       = &Error{Code: "no_such_bucket"}
	ErrPreconditionFailed = &Error{Code: "precondition_failed"}
	// ErrPermissionDenied means that the credential lacks the role or the bucket, or is revoked.
	ErrPermissionDenied = &Error{Code: "permission_denied"}
)

// Error is the failure of a call. Unless it is ErrOutcomeUnknown, the call has had no effect and will have none. An
// earlier call with the same request ID may still have committed.
type Error struct {
	// Code is an error code of the HTTP API, such as "quota_exceeded".
	Code    string
	Message string
	// RequestID is set for a write of a key.
	RequestID  string
	retryAfter time.Duration
	// The error of the call's context, if that has ended.
	cause error
}

func newError(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (err *Error) Error() string {
	return err.Code + ": " + err.Message
}

func (err *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Code == err.Code
}

func (err *Error) Unwrap() error {
	return err.cause
}

func (err *Error) isTransient() bool {
	return err.Code == codeRetryLater || err.Code == codeOutcomeUnknown
}

// isRecorded reports whether the error is stored under the request ID, and so also decides every earlier attempt.
func (err *Error) isRecorded() bool {
	switch err.Code {
	case "precondition_failed", "request_aborted", "no_such_upload", "invalid_part":
		return true
	}
	return false
}
