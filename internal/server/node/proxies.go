package node

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// A proxy sends clients to a node until its next check has failed. If the node turned them away meanwhile, a pooler
// behind the proxy would take the database for down. And a check that fails has the proxy cut the node's sessions. So a
// proxy may ask for /health/ready?draining=404, which HAProxy takes for "no new sessions". A node that has been asked so
// gives that answer for a while before it drains.
const (
	proxyNotice = 1500 * time.Millisecond // a check each second, and the logins that were under way
	proxyMemory = 5 * time.Second         // after which a proxy that no longer asks is forgotten
)

// proxies is what a node knows of those. It is safe for concurrent use.
type proxies struct {
	askedAt atomic.Pointer[time.Time]
	warned  atomic.Bool
}

// noNewSessions returns the status that asks a check's proxy to send no more clients, and if it can to keep the present ones.
func noNewSessions(check *http.Request) int {
	if check.URL.Query().Get("draining") == "404" {
		return http.StatusNotFound
	}
	return http.StatusServiceUnavailable
}

// answer answers such a proxy's check if the node is about to drain, or has begun to, and reports whether it has.
func (p *proxies) answer(w http.ResponseWriter, r *http.Request) bool {
	if noNewSessions(r) != http.StatusNotFound {
		return false
	}
	p.askedAt.Store(new(time.Now()))
	if !p.warned.Load() {
		return false
	}
	http.Error(w, "the node is draining", http.StatusNotFound)
	return true
}

// warn returns once the proxies have had the time to hear of a drain.
func (p *proxies) warn(ctx context.Context) {
	if askedAt := p.askedAt.Load(); !p.warned.Swap(true) && askedAt != nil && time.Since(*askedAt) < proxyMemory {
		sleep(ctx, proxyNotice)
	}
}
