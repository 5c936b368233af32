package zonemeta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// A connection that has received this many bytes during an attempt is not silent: on a slow link, one large response
// delays all others. It exceeds the responses to health checks.
const minBusyBytes = 4 << 10

type attempt struct {
	call      *call
	callID    uint64
	startedAt time.Time
	// The server must answer this long after startedAt.
	timeout time.Duration
	// Whether timeout exceeds AttemptTimeout. Only a health check then tells a failed endpoint from one that waits.
	isLong bool
	timer  *time.Timer
	// Is closed once result or err is set.
	done   chan struct{}
	result []byte
	err    *Error
	// The connection's mutex guards these.
	isSent, isAbandoned bool
	// The channel's receivedBytes when it was sent.
	receivedBytes int64
}

// connection carries the attempts for one endpoint, and reports their results to the pool. After its first failure, it
// sends no further one.
type connection struct {
	pool      *endpointPool
	endpoint  *endpoint
	name      string
	createdAt time.Time
	// Ends at the first failure, or after drainAttempts with the last attempt.
	ctx    context.Context
	cancel context.CancelFunc
	// Is closed once the server has accepted the stream, and channel is set.
	opened  chan struct{}
	channel *channel
	// Wakes the sender.
	hasUnsentIDs chan struct{}
	isDraining   atomic.Bool

	mutex         sync.Mutex
	failureReason string
	nextCallID    uint64
	unsentIDs     []uint64
	// An abandoned attempt stays until its response or its timer, so that it can reveal a failed endpoint.
	attempts map[uint64]*attempt
	// The number of attempts that are not long.
	shortAttemptCount int
	// Since when one of those has waited without any response arriving.
	silentSince time.Time
	// Whether an attempt has expired since the latest response. The silence then outlasts that attempt.
	hasExpiredAttempt bool
	// Whether it closes with its last attempt.
	isRetired bool
}

// startConnection requires the pool's mutex.
func startConnection(pool *endpointPool, endpoint *endpoint) *connection {
	connection := &connection{
		pool:         pool,
		endpoint:     endpoint,
		name:         endpoint.describeAddress(),
		createdAt:    time.Now(),
		opened:       make(chan struct{}),
		hasUnsentIDs: make(chan struct{}, 1),
		attempts:     map[uint64]*attempt{},
	}
	connection.ctx, connection.cancel = context.WithCancel(pool.ctx)
	go func() { connection.abortAttempts(connection.runChannel().Error()) }()
	return connection
}

func (connection *connection) hasFailed() bool {
	return connection.isDraining.Load() || connection.ctx.Err() != nil
}

// startAttempt returns an attempt that finishes within timeout and the call's response margin.
func (connection *connection) startAttempt(call *call, timeout time.Duration) *attempt {
	attempt := &attempt{call: call, startedAt: time.Now(), timeout: timeout, done: make(chan struct{})}
	attempt.isLong = timeout > connection.pool.config.AttemptTimeout
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	callID := connection.nextCallID
	connection.nextCallID++
	if !attempt.isLong {
		if connection.shortAttemptCount++; connection.shortAttemptCount == 1 && !connection.hasExpiredAttempt {
			connection.silentSince = attempt.startedAt
		}
	}
	attempt.callID, connection.attempts[callID] = callID, attempt
	attempt.timer = time.AfterFunc(timeout+call.responseMargin, func() { connection.expireAttempt(callID) })
	if connection.failureReason != "" {
		connection.failAttempt(callID, connection.failureReason)
		return attempt
	}
	connection.unsentIDs = append(connection.unsentIDs, callID)
	select {
	case connection.hasUnsentIDs <- struct{}{}:
	default:
	}
	return attempt
}

// abandonAttempt returns the result for a caller that stops waiting.
func (connection *connection) abandonAttempt(attempt *attempt, reason string) ([]byte, *Error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if isClosed(attempt.done) {
		return attempt.result, attempt.err
	}
	attempt.isAbandoned = true
	// A read of a change feed would hold resources of the server for up to a minute.
	if attempt.isLong && attempt.isSent && !attempt.call.method.isWrite {
		connection.removeAttempt(attempt)
	}
	return nil, connection.buildError(attempt.isSent, reason)
}

// buildError returns the error of an attempt without a response.
func (connection *connection) buildError(isSent bool, reason string) *Error {
	if isSent {
		return newError(codeOutcomeUnknown, "no valid response from %s: %s", connection.name, reason)
	}
	return newError(codeRetryLater, "cannot send to %s: %s", connection.name, reason)
}

// removeAttempt requires the mutex.
func (connection *connection) removeAttempt(attempt *attempt) {
	delete(connection.attempts, attempt.callID)
	if !attempt.isLong {
		connection.shortAttemptCount--
	}
	attempt.timer.Stop()
	close(attempt.done)
	if connection.isRetired && len(connection.attempts) == 0 {
		connection.cancel()
	}
}

// finishAttempt requires the mutex, and has no effect if the attempt is finished.
func (connection *connection) finishAttempt(callID uint64, result []byte, err *Error, hasResponse bool) {
	if attempt := connection.attempts[callID]; attempt != nil {
		attempt.result, attempt.err = result, err
		connection.pool.recordAttempt(connection.endpoint, attempt, hasResponse)
		connection.removeAttempt(attempt)
	}
}

// failAttempt requires the mutex, and has no effect if the attempt is finished.
func (connection *connection) failAttempt(callID uint64, reason string) {
	if attempt := connection.attempts[callID]; attempt != nil {
		connection.finishAttempt(callID, nil, connection.buildError(attempt.isSent, reason), false)
	}
}

func (connection *connection) expireAttempt(callID uint64) {
	connection.mutex.Lock()
	attempt := connection.attempts[callID]
	isSilent := attempt != nil && !connection.pool.isTooShort(attempt) && time.Since(connection.silentSince) >= connection.pool.config.AttemptTimeout/2
	if isSilent && attempt.isSent {
		isSilent = connection.channel.receivedBytes.Load()-attempt.receivedBytes < minBusyBytes
	}
	connection.hasExpiredAttempt = connection.hasExpiredAttempt || (attempt != nil && attempt.isSent)
	connection.failAttempt(callID, "timed out")
	connection.mutex.Unlock()
	// The other attempts then fail over at once.
	if isSilent && isClosed(connection.opened) {
		connection.drainAttempts("timed out")
	}
}

func (connection *connection) failRepeatableAttempts(reason string) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	for callID, attempt := range connection.attempts {
		if attempt.call.method.isRepeatable {
			connection.failAttempt(callID, reason)
		}
	}
}

func (connection *connection) closeWhenIdle() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.isRetired = true; len(connection.attempts) == 0 {
		connection.cancel()
	}
}

// drainAttempts is for a silent connection. A write that was sent and cannot be repeated keeps waiting, because the server
// may only be paused.
func (connection *connection) drainAttempts(reason string) {
	connection.mutex.Lock()
	connection.isDraining.Store(true)
	connection.failAttempts(reason, func(attempt *attempt) bool { return !attempt.isSent || attempt.call.method.isRepeatable })
	connection.mutex.Unlock()
	connection.closeWhenIdle()
}

func (connection *connection) abortAttempts(reason string) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.cancel()
	connection.failAttempts(reason, func(*attempt) bool { return true })
}

// failAttempts requires the mutex. Every later attempt fails too.
func (connection *connection) failAttempts(reason string, isSelected func(*attempt) bool) {
	setDefault(&connection.failureReason, reason)
	// The first failure decides whether the pool checks other endpoints, which it does only after a long wait.
	oldestID := connection.nextCallID
	for callID, attempt := range connection.attempts {
		if isSelected(attempt) {
			oldestID = getMinimum(oldestID, callID)
		}
	}
	connection.failAttempt(oldestID, connection.failureReason)
	for callID, attempt := range connection.attempts {
		if isSelected(attempt) {
			connection.failAttempt(callID, connection.failureReason)
		}
	}
}

// runChannel returns the error that has ended the stream.
func (connection *connection) runChannel() error {
	channel, err := connection.pool.dialEndpoint(connection.ctx, connection.endpoint)
	if err != nil {
		return err
	}
	defer channel.Close()
	connection.channel = channel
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
		connection.silentSince, connection.hasExpiredAttempt = time.Now(), false
		if attempt := connection.attempts[response.callID]; attempt != nil {
			result, err := response.getResult(attempt.call.method)
			connection.finishAttempt(response.callID, result, err, true)
		}
		connection.mutex.Unlock()
	}
}

func (connection *connection) sendRequests(channel *channel) {
	for {
		select {
		case <-connection.ctx.Done():
			return
		case <-connection.hasUnsentIDs:
		}
		for _, callID := range connection.takeUnsentIDs() {
			attempt := connection.markAsSent(callID)
			if attempt == nil {
				continue
			}
			message := encodeRequest(attempt.call, callID, attempt.timeout-time.Since(attempt.startedAt))
			if attempt.call.method.streamField == 0 {
				go connection.invokeUnary(channel, attempt, message)
			} else if channel.stream.SendMsg(message) != nil {
				// The receiver gets the stream's status, after the responses that precede it.
				return
			}
		}
	}
}

func (connection *connection) takeUnsentIDs() (callIDs []uint64) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	callIDs, connection.unsentIDs = connection.unsentIDs, nil
	return callIDs
}

// markAsSent returns nil if the attempt must not be sent any more.
func (connection *connection) markAsSent(callID uint64) *attempt {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	attempt := connection.attempts[callID]
	if attempt == nil {
		return nil
	} else if attempt.isAbandoned {
		connection.removeAttempt(attempt)
		return nil
	}
	attempt.isSent, attempt.receivedBytes = true, connection.channel.receivedBytes.Load()
	return attempt
}

func (connection *connection) invokeUnary(channel *channel, attempt *attempt, message []byte) {
	ctx, cancel := context.WithCancel(connection.ctx)
	go func() {
		<-attempt.done
		cancel()
	}()
	var result []byte
	var trailer metadata.MD
	err := channel.Invoke(ctx, attempt.call.method.path, message, &result, grpc.Trailer(&trailer))
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	var answer *Error
	if err != nil {
		if answer = convertStatus(err, trailer); answer == nil {
			connection.failAttempt(attempt.callID, err.Error())
			return
		}
	}
	connection.silentSince, connection.hasExpiredAttempt = time.Now(), false
	connection.finishAttempt(attempt.callID, result, answer, true)
}
