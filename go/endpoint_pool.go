package zonemeta

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand"
	"sync"
	"time"
)

const (
	// After an endpoint is found unresponsive, a failure leads to no unresponsive one for this long while another remains.
	probeInterval = 30 * time.Second
	// Limits the rate of dials to an endpoint that refuses them.
	minDialInterval = 100 * time.Millisecond
)

type endpoint struct {
	address    string
	connection *connection
	servedAt   time.Time
	// Zero if it has served a call since it was last unresponsive.
	unresponsiveAt time.Time
}

// endpointPool keeps to one endpoint until an attempt on it fails. A rejection ends an attempt at once, but an endpoint in
// a lost zone holds every call for a whole attempt. A plain rotation would spend an overload almost entirely there.
type endpointPool struct {
	config       Config
	mutex        sync.Mutex
	endpoints    []endpoint
	currentIndex int
	isClosed     bool
}

func newEndpointPool(config Config) *endpointPool {
	pool := &endpointPool{config: config}
	for _, address := range shuffleStrings(config.Endpoints) {
		pool.endpoints = append(pool.endpoints, endpoint{address: address})
	}
	return pool
}

// shuffleStrings returns a copy in a random order. Before Go 1.20, the global generator has one seed in all processes.
func shuffleStrings(values []string) []string {
	var seed int64
	if err := binary.Read(cryptorand.Reader, binary.LittleEndian, &seed); err != nil {
		panic(err)
	}
	shuffled := make([]string, len(values))
	for index, sourceIndex := range rand.New(rand.NewSource(seed)).Perm(len(values)) {
		shuffled[index] = values[sourceIndex]
	}
	return shuffled
}

// sendAttempt returns the encoded result. It waits up to connectTimeout for a connection, and up to timeout in all.
func (pool *endpointPool) sendAttempt(ctx context.Context, call *call, connectTimeout, timeout time.Duration) ([]byte, *Error) {
	sentAt := time.Now()
	index, connection := pool.getConnection(sentAt)
	if connection == nil {
		return nil, newError(codeInvalidArgument, "the client is closed")
	}
	var response []byte
	err := connection.waitUntilOpen(ctx, connectTimeout)
	if err == nil {
		response, err = connection.sendAttempt(ctx, call, timeout-time.Since(sentAt))
	}
	now := time.Now()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	endpoint := &pool.endpoints[index]
	if err == nil || !err.isTransient() {
		endpoint.servedAt, endpoint.unresponsiveAt = now, time.Time{}
		return response, err
	}
	// A node that is cut off answers only near the end of the timeout.
	isUnresponsive := connection.hasFailed() || now.Sub(sentAt) >= connectTimeout/2
	if isUnresponsive && !endpoint.servedAt.After(sentAt) {
		endpoint.unresponsiveAt = now
	}
	// An early cancellation says nothing about the endpoint.
	if index == pool.currentIndex && (isUnresponsive || ctx.Err() == nil) {
		pool.currentIndex = pool.findNextIndex(now)
	}
	return nil, err
}

// getConnection returns nil once the pool is closed.
func (pool *endpointPool) getConnection(now time.Time) (int, *connection) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.isClosed {
		return 0, nil
	}
	endpoint := &pool.endpoints[pool.currentIndex]
	if old := endpoint.connection; old == nil || (old.hasFailed() && now.Sub(old.createdAt) >= minDialInterval) {
		endpoint.connection = startConnection(endpoint.address, &pool.config)
	}
	return pool.currentIndex, endpoint.connection
}

func (pool *endpointPool) findNextIndex(now time.Time) int {
	responsiveIndex, oldestIndex, latestFailure := -1, -1, time.Time{}
	for offset := len(pool.endpoints); offset > 0; offset-- {
		index := (pool.currentIndex + offset) % len(pool.endpoints)
		failedAt := pool.endpoints[index].unresponsiveAt
		if failedAt.IsZero() {
			responsiveIndex = index
		} else if oldestIndex < 0 || failedAt.Before(pool.endpoints[oldestIndex].unresponsiveAt) {
			oldestIndex = index
		}
		if failedAt.After(latestFailure) {
			latestFailure = failedAt
		}
	}
	if responsiveIndex < 0 || (oldestIndex >= 0 && now.Sub(latestFailure) >= probeInterval) {
		return oldestIndex
	}
	return responsiveIndex
}

func (pool *endpointPool) closeConnections() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.isClosed = true
	for _, endpoint := range pool.endpoints {
		if endpoint.connection != nil {
			endpoint.connection.abortAttempts("the client is closed")
		}
	}
}
