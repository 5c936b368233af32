package zonemeta

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

type attempt struct {
	method  *method
	message []byte
	timer   *time.Timer
	// Is closed once result or err is set.
	done   chan struct{}
	result []byte
	err    *Error
	// The connection's mutex guards these.
	isSent, isAbandoned bool
}

// connection carries the attempts for one endpoint. After its first failure, it sends no further one.
type connection struct {
	endpoint  string
	config    *Config
	createdAt time.Time
	// Ends at the first failure.
	ctx    context.Context
	cancel context.CancelFunc
	// Is closed once the server has accepted the stream.
	opened    chan struct{}
	unsentIDs chan uint64

	mutex         sync.Mutex
	failureReason string
	nextCallID    uint64
	// An abandoned attempt stays until its response or its timer, so that it can reveal a silent endpoint.
	attempts map[uint64]*attempt
	// Since when an attempt has waited without any response arriving.
	silentSince time.Time
}

func startConnection(endpoint string, config *Config) *connection {
	connection := &connection{
		endpoint:  endpoint,
		config:    config,
		createdAt: time.Now(),
		opened:    make(chan struct{}),
		unsentIDs: make(chan uint64, config.MaxCallCount),
		attempts:  map[uint64]*attempt{},
	}
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	go func() { connection.abortAttempts(connection.runChannel().Error()) }()
	return connection
}

func (connection *connection) hasFailed() bool {
	return connection.ctx.Err() != nil
}

// waitUntilOpen also returns nil after a failure, which sendAttempt then reports.
func (connection *connection) waitUntilOpen(ctx context.Context, timeout time.Duration) *Error {
	select {
	case <-connection.opened:
		return nil
	default:
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case <-connection.opened:
	case <-connection.ctx.Done():
	case <-waitContext.Done():
		return connection.buildError(false, "it has not accepted StreamCalls: "+waitContext.Err().Error())
	}
	return nil
}

// sendAttempt returns within timeout and the call's response margin.
func (connection *connection) sendAttempt(ctx context.Context, call *call, timeout time.Duration) ([]byte, *Error) {
	attempt := connection.startAttempt(call, timeout)
	select {
	case <-attempt.done:
	case <-ctx.Done():
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		attempt.isAbandoned = true
		select {
		case <-attempt.done:
		default:
			return nil, connection.buildError(attempt.isSent, ctx.Err().Error())
		}
	}
	return attempt.result, attempt.err
}

func (connection *connection) startAttempt(call *call, timeout time.Duration) *attempt {
	attempt := &attempt{method: call.method, done: make(chan struct{})}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	callID := connection.nextCallID
	connection.nextCallID++
	if len(connection.attempts) == 0 {
		connection.silentSince = time.Now()
	}
	connection.attempts[callID] = attempt
	attempt.message = encodeRequest(call, callID, timeout)
	attempt.timer = time.AfterFunc(timeout+call.responseMargin, func() { connection.expireAttempt(callID) })
	if connection.failureReason != "" {
		connection.failAttempt(callID, connection.failureReason)
		return attempt
	}
	select {
	case connection.unsentIDs <- callID:
	default:
		connection.failAttempt(callID, "the send queue is full")
	}
	return attempt
}

// buildError returns the error of an attempt without a response.
func (connection *connection) buildError(isSent bool, reason string) *Error {
	if isSent {
		return newError(codeOutcomeUnknown, "no valid response from %s: %s", connection.endpoint, reason)
	}
	return newError(codeRetryLater, "cannot send to %s: %s", connection.endpoint, reason)
}

// finishAttempt requires the mutex, and has no effect if the attempt is finished.
func (connection *connection) finishAttempt(callID uint64, result []byte, err *Error) {
	if attempt := connection.attempts[callID]; attempt != nil {
		delete(connection.attempts, callID)
		attempt.timer.Stop()
		attempt.result, attempt.err = result, err
		close(attempt.done)
	}
}

// failAttempt requires the mutex, and has no effect if the attempt is finished.
func (connection *connection) failAttempt(callID uint64, reason string) {
	if attempt := connection.attempts[callID]; attempt != nil {
		connection.finishAttempt(callID, nil, connection.buildError(attempt.isSent, reason))
	}
}

func (connection *connection) expireAttempt(callID uint64) {
	connection.mutex.Lock()
	isSilent := connection.attempts[callID] != nil && time.Since(connection.silentSince) >= connection.config.AttemptTimeout/2
	connection.failAttempt(callID, "timed out")
	connection.mutex.Unlock()
	// The other attempts then fail over at once, and the next connection can use another address of the name.
	if isSilent {
		connection.abortAttempts("timed out")
	}
}

func (connection *connection) abortAttempts(reason string) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.failureReason == "" {
		connection.failureReason = reason
	}
	connection.cancel()
	for callID := range connection.attempts {
		connection.failAttempt(callID, connection.failureReason)
	}
}

// runChannel returns the error that has ended the stream.
func (connection *connection) runChannel() error {
	channel, err := dialEndpoint(connection.ctx, connection.endpoint, connection.config)
	if err != nil {
		return err
	}
	defer channel.Close()
	close(connection.opened)
	go connection.sendRequests(channel)
	for {
		var data []byte
		if err := channel.stream.RecvMsg(&data); err != nil {
			return err
		}
		response, err := splitResponse(data)
		if err != nil {
			return err
		}
		connection.mutex.Lock()
		connection.silentSince = time.Now()
		if attempt := connection.attempts[response.callID]; attempt != nil {
			result, err := response.getResult(attempt.method)
			connection.finishAttempt(response.callID, result, err)
		}
		connection.mutex.Unlock()
	}
}

func (connection *connection) sendRequests(channel *channel) {
	for {
		select {
		case <-connection.ctx.Done():
			return
		case callID := <-connection.unsentIDs:
			if attempt := connection.markAsSent(callID); attempt == nil {
				continue
			} else if attempt.method.streamField == 0 {
				go connection.invokeUnary(channel, callID, attempt)
			} else if channel.stream.SendMsg(attempt.message) != nil {
				// The receiver gets the stream's status, after the responses that precede it.
				return
			}
		}
	}
}

// markAsSent returns nil if the attempt must not be sent any more.
func (connection *connection) markAsSent(callID uint64) *attempt {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	attempt := connection.attempts[callID]
	if attempt == nil || attempt.isAbandoned {
		connection.failAttempt(callID, "abandoned")
		return nil
	}
	attempt.isSent = true
	return attempt
}

func (connection *connection) invokeUnary(channel *channel, callID uint64, attempt *attempt) {
	ctx, cancel := context.WithCancel(connection.ctx)
	go func() {
		<-attempt.done
		cancel()
	}()
	var result []byte
	var trailer metadata.MD
	err := channel.Invoke(ctx, attempt.method.path, attempt.message, &result, grpc.Trailer(&trailer))
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	var answer *Error
	if err != nil {
		if answer = convertStatus(err, trailer); answer == nil {
			connection.failAttempt(callID, err.Error())
			return
		}
	}
	connection.silentSince = time.Now()
	connection.finishAttempt(callID, result, answer)
}
