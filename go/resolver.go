package zonemeta

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sort"
	"time"
)

const (
	// Outlasts a call, so that a slow name server does not fail every dial.
	resolveTimeout = 20 * time.Second
	// The age from which an attempt, a dial and a failure each repeat the lookup of a host name.
	maxLookupAge        = 30 * time.Second
	maxDialLookupAge    = 2 * time.Second
	maxFailureLookupAge = 250 * time.Millisecond
	// If the host has resolved before, dials wait for a lookup until this long after its start.
	maxRefreshWait = 100 * time.Millisecond
)

// resolver keeps one endpoint for each IP address of an element of Config.Endpoints. The pool's mutex guards it.
type resolver struct {
	host, port string
	isNumeric  bool
	// Never empty.
	endpoints []*endpoint
	lookup    *lookup
}

type lookup struct {
	startedAt time.Time
	// Is closed once err is set.
	done chan struct{}
	err  error
}

// newResolver requires a valid HOST:PORT.
func newResolver(address string) *resolver {
	host, port, _ := net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	created := &resolver{host: host, port: port, isNumeric: err == nil}
	created.endpoints = []*endpoint{{resolver: created}}
	if created.isNumeric {
		created.endpoints[0].address = address
	}
	return created
}

// refreshAddresses requires the mutex. It starts a lookup unless one is in progress or younger than maxAge.
func (pool *endpointPool) refreshAddresses(resolver *resolver, maxAge time.Duration) {
	previous := resolver.lookup
	if resolver.isNumeric || (previous != nil && (!isClosed(previous.done) || time.Since(previous.startedAt) < maxAge)) {
		return
	}
	current := &lookup{startedAt: time.Now(), done: make(chan struct{})}
	resolver.lookup = current
	go func() {
		ctx, cancel := context.WithTimeout(pool.ctx, resolveTimeout)
		defer cancel()
		ips, err := pool.lookUpHost(ctx, resolver.host)
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		// A failure keeps the addresses.
		if current.err = err; len(ips) > 0 {
			resolver.replaceEndpoints(ips)
		}
		close(current.done)
	}()
}

// replaceEndpoints keeps the state and the order of each endpoint whose address remains. New ones follow in a random
// order, with the preferred IP version first, as the other may have no route.
func (resolver *resolver) replaceEndpoints(ips []string) {
	isPreferred := func(ip string) bool { return (net.ParseIP(ip).To4() == nil) == (net.ParseIP(ips[0]).To4() == nil) }
	addresses, isNew := shuffleValues(ips), map[string]bool{}
	sort.SliceStable(addresses, func(first, second int) bool { return isPreferred(addresses[first]) && !isPreferred(addresses[second]) })
	for index, ip := range addresses {
		addresses[index] = net.JoinHostPort(ip, resolver.port)
		isNew[addresses[index]] = true
	}
	setDefault(&resolver.endpoints[0].address, addresses[0])
	var endpoints []*endpoint
	for _, old := range resolver.endpoints {
		if old.isRemoved = !isNew[old.address]; !old.isRemoved {
			endpoints, isNew[old.address] = append(endpoints, old), false
		} else if old.connection != nil {
			go old.connection.closeWhenIdle()
		}
	}
	for _, address := range addresses {
		if isNew[address] {
			endpoints, isNew[address] = append(endpoints, &endpoint{resolver: resolver, address: address}), false
		}
	}
	resolver.endpoints = endpoints
}

// resolveAddress precedes each dial, because another cluster may have taken over a former address.
func (pool *endpointPool) resolveAddress(ctx context.Context, target *endpoint) (string, error) {
	if target.resolver.isNumeric {
		return target.address, nil
	}
	pool.mutex.Lock()
	isResolved, maxAge := target.address != "", time.Duration(0)
	if isResolved {
		maxAge = maxDialLookupAge
	}
	pool.refreshAddresses(target.resolver, maxAge)
	lookup := target.resolver.lookup
	pool.mutex.Unlock()
	if isResolved {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, lookup.startedAt.Add(maxRefreshWait))
		defer cancel()
	}
	select {
	case <-lookup.done:
	case <-ctx.Done():
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch {
	case target.isRemoved:
		return "", errors.New("the host no longer has this address")
	case target.address != "":
		return target.address, nil
	case lookup.err != nil:
		return "", lookup.err
	}
	return "", fmt.Errorf("resolving %s has timed out", target.resolver.host)
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
