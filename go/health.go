package zonemeta

import (
	"bytes"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// The number of endpoints whose health is checked at a time.
	healthCheckCount = 8
	// If all those checks fail, the next timeout checks up to this many groups of that size, once per probeInterval.
	scanGroupCount = 32
)

// A HealthCheckResponse with the status SERVING.
var servingResponse = []byte{0x08, 0x01}

// checkHealth reports whether the server answers, and does not call itself unready.
func (channel *channel) checkHealth(ctx context.Context) bool {
	var response []byte
	err := channel.Invoke(ctx, "/grpc.health.v1.Health/Check", []byte{}, &response)
	return (err == nil && bytes.Equal(response, servingResponse)) || status.Code(err) == codes.Unimplemented
}

// probeServer checks the health on a channel in use. The response may be queued behind a large one on a slow link, so a
// check that times out while bytes arrive has not failed.
func (channel *channel) probeServer(ctx context.Context, timeout time.Duration) (hasFailed, isSilent bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	receivedBytes := channel.receivedBytes.Load()
	if channel.checkHealth(ctx) {
		return false, false
	} else if time.Now().Before(deadline) {
		return true, false
	}
	isSilent = channel.receivedBytes.Load() == receivedBytes
	return isSilent, isSilent
}

// checkEndpoint dials target for one check.
func (pool *endpointPool) checkEndpoint(target *endpoint) bool {
	ctx, cancel := context.WithTimeout(pool.ctx, pool.config.AttemptTimeout)
	defer cancel()
	channel, err := pool.dialEndpoint(ctx, target)
	if err != nil {
		return false
	}
	defer channel.Close()
	return channel.checkHealth(ctx)
}

// startHealthChecks requires the mutex. The checks of the endpoints after the current one run during the next attempt.
// If that times out too, the client skips the other hung endpoints.
func (pool *endpointPool) startHealthChecks(now time.Time) {
	candidates, maxCount := pool.listOtherEndpoints(pool.current), healthCheckCount
	if pool.areChecksFailing && now.Sub(pool.scannedAt) >= probeInterval {
		pool.scannedAt, maxCount = now, scanGroupCount*healthCheckCount
	}
	pool.areChecksFailing = true
	checkCandidate := func(candidate *endpoint) {
		isHealthy := pool.checkEndpoint(candidate)
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		candidate.isSuspect, candidate.isBeingChecked = !isHealthy, false
		pool.areChecksFailing = pool.areChecksFailing && !isHealthy
	}
	go func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		for index, candidate := range candidates[:getMinimum(len(candidates), maxCount)] {
			if index > 0 && index%healthCheckCount == 0 {
				pool.mutex.Unlock()
				// The last group starts within the first half of the attempt.
				time.Sleep(pool.config.AttemptTimeout / (2 * scanGroupCount))
				pool.mutex.Lock()
				if !pool.areChecksFailing {
					return
				}
			}
			if !candidate.isBeingChecked {
				candidate.isSuspect, candidate.isBeingChecked = true, true
				go checkCandidate(candidate)
			}
		}
	}()
}

// monitorConnection is for an attempt whose result would reveal a failure of target late or never.
func (pool *endpointPool) monitorConnection(target *endpoint, connection *connection) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	now := time.Now()
	if target.isMonitored || now.Sub(target.monitoredAt) < pool.getMonitorInterval()/2 || !isClosed(connection.opened) {
		return
	}
	target.isMonitored, target.monitoredAt = true, now
	go func() {
		pool.replaceUnhealthyEndpoint(target, connection, now)
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		target.isMonitored = false
	}()
}

func (pool *endpointPool) getMonitorInterval() time.Duration {
	return pool.config.AttemptTimeout/4 + 1
}

// replaceUnhealthyEndpoint leaves a server that is not ready only for one that is, because it may still serve.
func (pool *endpointPool) replaceUnhealthyEndpoint(target *endpoint, connection *connection, startedAt time.Time) {
	hasFailed, isSilent := connection.channel.probeServer(connection.ctx, pool.config.AttemptTimeout*3/4)
	if !hasFailed {
		return
	}
	pool.mutex.Lock()
	if target.servedAt.After(startedAt) || connection.hasFailed() {
		pool.mutex.Unlock()
		return
	}
	pool.refreshAddresses(target.resolver, maxFailureLookupAge)
	candidates := shuffleValues(pool.listOtherEndpoints(target))
	pool.mutex.Unlock()
	// The network may have lost only this connection.
	if isSilent {
		candidates = append([]*endpoint{target}, candidates...)
	}
	var checks sync.WaitGroup
	var replacement sync.Once
	for _, candidate := range candidates[:getMinimum(len(candidates), healthCheckCount)] {
		checks.Add(1)
		go func(candidate *endpoint) {
			defer checks.Done()
			if !pool.checkEndpoint(candidate) {
				return
			} else if candidate == target {
				pool.abortSilentConnection(connection)
			} else {
				replacement.Do(func() {
					pool.replaceEndpoint(target, candidate)
					connection.failRepeatableAttempts("it has failed a health check")
				})
			}
		}(candidate)
	}
	checks.Wait()
}

// abortSilentConnection checks again, because the server may only have been paused.
func (pool *endpointPool) abortSilentConnection(connection *connection) {
	if _, isSilent := connection.channel.probeServer(connection.ctx, pool.getMonitorInterval()); isSilent {
		connection.drainAttempts("only a new connection has answered a health check")
	}
}

func (pool *endpointPool) replaceEndpoint(target, healthy *endpoint) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	target.unresponsiveAt, healthy.isSuspect = time.Now(), false
	if pool.current == target {
		pool.current = healthy
	}
}
