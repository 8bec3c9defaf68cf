package route

import (
	"fmt"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
)

// A node that is cut off from the other regions can commit nothing, and its leases are about to end. Its clients find that
// out by a timeout at each node of the region that they try, and open a connection for every transaction that stalls. So a
// busy node tells them at once, and they are in another region before its elections are over.

// busyClients is how many transactions under way make a node busy. Fewer wait for the cut to heal, as for a failover.
const busyClients = 32

var errCutOff = fmt.Errorf("%w: this node hears from few of the others, so it may be cut off", kv.ErrUnavailable)

// turnsClientsAway reports whether this node is cut off with many clients. It then answers none of them, not even from
// its own leases, since pools leave a node only once it has stopped answering. That lasts for as long as they ask.
func (r *Router) turnsClientsAway() bool { return r.TurnsClientsAwayWith(0) }

// TurnsClientsAwayWith is turnsClientsAway, given that so many more wait for the clock's witnesses.
func (r *Router) TurnsClientsAwayWith(waiting int) bool {
	if !r.cfg.CutOff() {
		return false
	}
	now := r.cfg.Host.Now()
	if now >= time.Duration(r.turnsAwayUntil.Load()) && r.awaiting.Load()+int64(r.cfg.Limiter.Clients()+waiting) < busyClients {
		return false
	}
	r.turnsAwayUntil.Store(int64(now + admission.CrowdLasts))
	return true
}

// giveUpInDoubt ends a commit just before its client would hang up, if that can safely send it again, and the commit
// cannot end soon. Either this node is cut off, or a leaseholder has fallen silent while pools are short of connections.
// Those of a lost region's neighbour would otherwise all time out in the first second, and each cost a login.
func (r *Router) giveUpInDoubt(c *Call, now time.Duration) error {
	if c.abandonableAt == 0 || now < c.abandonableAt {
		return nil
	}
	if r.turnsClientsAway() {
		return errCutOff
	}
	awaitsElection := func(l *subRequest) bool {
		return !l.done && l.entry != nil && !r.cfg.Answering(l.entry.Publisher)
	}
	if slices.ContainsFunc(c.subRequests, awaitsElection) && c.client.IsInCrowd() {
		return r.refusal("a leaseholder that it needs has stopped answering, and many transactions wait already")
	}
	return nil
}
