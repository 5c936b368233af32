package zonemeta

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand"
	"net"
	"sort"
	"sync"
	"time"
)

const (
	// After an endpoint is found unresponsive, a failure leads to no unresponsive one for this long while another remains.
	probeInterval = 30 * time.Second
	// Limits the rate of dials to an endpoint that refuses them.
	minDialInterval      = 100 * time.Millisecond
	minConclusiveTimeout = 25 * time.Millisecond
)

// endpoint is one IP address. The pool's mutex guards it.
type endpoint struct {
	resolver *resolver
	// IP:PORT, which is empty until the first lookup succeeds.
	address    string
	isRemoved  bool
	connection *connection
	servedAt   time.Time
	// Zero if it has served a call since it was last unresponsive.
	unresponsiveAt time.Time
	// Whether its latest check by startHealthChecks has failed or is unanswered.
	isSuspect, isBeingChecked bool
	// The state of monitorConnection.
	isMonitored bool
	monitoredAt time.Time
}

func (endpoint *endpoint) describeAddress() string {
	name := net.JoinHostPort(endpoint.resolver.host, endpoint.resolver.port)
	if endpoint.address == "" || endpoint.resolver.isNumeric {
		return name
	}
	return name + " at " + endpoint.address
}

// endpointPool keeps to one endpoint until an attempt on it fails. A rejection ends an attempt at once, but an endpoint in
// a lost zone holds every call for a whole attempt. A plain rotation would spend an overload almost entirely there.
//
// A goroutine may lock the pool's mutex while it holds that of a connection, but not the reverse.
type endpointPool struct {
	config     Config
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	// Ends at the close, and with it all connections, lookups and health checks.
	ctx       context.Context
	cancel    context.CancelFunc
	mutex     sync.Mutex
	resolvers []*resolver
	// Nil until the first attempt.
	current *endpoint
	// Whether no check or attempt has succeeded since the latest checks began.
	areChecksFailing bool
	scannedAt        time.Time
}

func newEndpointPool(config Config) *endpointPool {
	pool := &endpointPool{config: config, lookUpHost: net.DefaultResolver.LookupHost}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	for _, address := range shuffleValues(config.Endpoints) {
		pool.resolvers = append(pool.resolvers, newResolver(address))
	}
	return pool
}

// shuffleValues returns a copy in a random order. Before Go 1.20, the global generator has one seed in all processes.
func shuffleValues[T any](values []T) []T {
	var seed int64
	if err := binary.Read(cryptorand.Reader, binary.LittleEndian, &seed); err != nil {
		panic(err)
	}
	shuffled := make([]T, len(values))
	for index, sourceIndex := range rand.New(rand.NewSource(seed)).Perm(len(values)) {
		shuffled[index] = values[sourceIndex]
	}
	return shuffled
}

// sendAttempt returns the encoded result, within timeout and the call's response margin.
func (pool *endpointPool) sendAttempt(ctx context.Context, call *call, timeout time.Duration) ([]byte, *Error) {
	target, connection := pool.getConnection()
	if connection == nil {
		return nil, newError(codeInvalidArgument, "the client is closed")
	}
	attempt := connection.startAttempt(call, timeout)
	var monitorTimes <-chan time.Time
	if attempt.isLong {
		ticker := time.NewTicker(pool.getMonitorInterval())
		defer ticker.Stop()
		monitorTimes = ticker.C
	}
	for {
		select {
		case <-attempt.done:
			return attempt.result, attempt.err
		case <-monitorTimes:
			pool.monitorConnection(target, connection)
		case <-ctx.Done():
			if attempt.isLong {
				pool.monitorConnection(target, connection)
			}
			return connection.abandonAttempt(attempt, ctx.Err().Error())
		}
	}
}

// recordAttempt learns from the end of an attempt on target, whether or not its caller still waits.
func (pool *endpointPool) recordAttempt(target *endpoint, attempt *attempt, hasResponse bool) {
	now := time.Now()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if attempt.err == nil || !attempt.err.isTransient() {
		target.servedAt, target.unresponsiveAt, target.isSuspect = now, time.Time{}, false
		pool.areChecksFailing = false
		return
	}
	if pool.isTooShort(attempt) && now.Sub(target.servedAt) < pool.config.AttemptTimeout/2 {
		return
	}
	// A node that is cut off answers only near the end of the timeout.
	isSlow := now.Sub(attempt.startedAt) >= getMinimum(attempt.timeout, pool.config.AttemptTimeout)/2
	isUnresponsive := (isSlow || !hasResponse) && !target.servedAt.After(attempt.startedAt)
	if isUnresponsive {
		target.unresponsiveAt = now
	}
	if target == pool.current && pool.ctx.Err() == nil {
		pool.refreshAddresses(target.resolver, maxFailureLookupAge)
		if pool.current = pool.findNextEndpoint(now); isUnresponsive && isSlow {
			pool.startHealthChecks(now)
		}
	}
}

// isTooShort reports whether a healthy endpoint could miss the attempt's timeout, as that of a nearly expired context.
func (pool *endpointPool) isTooShort(attempt *attempt) bool {
	return attempt.timeout < getMinimum(minConclusiveTimeout, pool.config.AttemptTimeout)
}

// getConnection returns nil once the pool is closed.
func (pool *endpointPool) getConnection() (*endpoint, *connection) {
	now := time.Now()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.ctx.Err() != nil {
		return nil, nil
	}
	if pool.current == nil {
		pool.current = pool.resolvers[0].endpoints[0]
		// Lets a failover do without name servers.
		for _, resolver := range pool.resolvers {
			pool.refreshAddresses(resolver, maxLookupAge)
		}
	} else if pool.current.isRemoved {
		pool.current = pool.findNextEndpoint(now)
	}
	target := pool.current
	pool.refreshAddresses(target.resolver, maxLookupAge)
	if old := target.connection; old == nil || (old.hasFailed() && now.Sub(old.createdAt) >= minDialInterval) {
		target.connection = startConnection(pool, target)
	}
	return target, target.connection
}

// listOtherEndpoints starts after previous. If that is removed, the other endpoints of its host come first.
func (pool *endpointPool) listOtherEndpoints(previous *endpoint) []*endpoint {
	var all []*endpoint
	start := 0
	for _, resolver := range pool.resolvers {
		if resolver == previous.resolver {
			start = len(all)
		}
		for _, other := range resolver.endpoints {
			if other == previous {
				start = len(all)
			} else {
				all = append(all, other)
			}
		}
	}
	return append(all[start:len(all):len(all)], all[:start]...)
}

func (pool *endpointPool) findNextEndpoint(now time.Time) *endpoint {
	rotation := pool.listOtherEndpoints(pool.current)
	if !pool.current.isRemoved {
		rotation = append(rotation, pool.current)
	}
	// A node that is not ready may still serve, so a failed check matters only after an unresponsive endpoint.
	if !pool.current.unresponsiveAt.IsZero() {
		sort.SliceStable(rotation, func(first, second int) bool { return !rotation[first].isSuspect && rotation[second].isSuspect })
	}
	var responsive, oldest *endpoint
	var latestFailure time.Time
	for _, other := range rotation {
		if other.unresponsiveAt.IsZero() {
			setDefault(&responsive, other)
		} else if oldest == nil || other.unresponsiveAt.Before(oldest.unresponsiveAt) {
			oldest = other
		}
		if other.unresponsiveAt.After(latestFailure) {
			latestFailure = other.unresponsiveAt
		}
	}
	if responsive == nil || (oldest != nil && now.Sub(latestFailure) >= probeInterval) {
		return oldest
	}
	return responsive
}
