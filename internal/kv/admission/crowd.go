package admission

import "time"

// A few waiting clients are best served by an answer, however late. Many would time out and connect again, at ten times
// the cost of a refusal. So a gateway has a number of places for waits, whatever they are for. While those are not
// enough, there is a *crowd*, and each transaction is refused before its client would hang up.

// Wait is something that a transaction waits for. Its value is how many places that takes.
type Wait int

// The less likely a wait is to end soon by itself, the more places it takes.
const (
	ForCredits     Wait = places / fewWaiters
	ForLateRead    Wait = 4 // a first read that has outlasted AnswerWithin, as behind a lost region's undecided commits
	ForLeaseholder Wait = 1
)

const (
	places = 256
	// CrowdLasts is for how long a crowd outlasts its count. Refusals soon bring that down to the limit, and those who
	// were left would all outlast their clients. The refused are back within this time.
	CrowdLasts = time.Second
)

// BeginWait counts a wait, until EndWait.
func (t *Ticket) BeginWait(w Wait) {
	t.limiter.mu.Lock()
	defer t.limiter.mu.Unlock()
	t.limiter.beginWait(t.role, w)
}

// EndWait undoes BeginWait.
func (t *Ticket) EndWait(w Wait) {
	t.limiter.mu.Lock()
	defer t.limiter.mu.Unlock()
	t.limiter.endWait(t.role, w)
}

func (g *Limiter) beginWait(r *role, w Wait) {
	g.places += w
	r.places += w
	r.waiting++
	g.noteLoad(r)
	if r.waiting == 1 {
		g.waitingRoles++
	}
}

func (g *Limiter) endWait(r *role, w Wait) {
	g.places -= w
	r.places -= w
	r.waiting--
	if r.waiting == 0 {
		g.waitingRoles--
	}
}

// IsInCrowd is for a transaction that has waited for MaxWait or more. It reports whether that is to be refused.
func (t *Ticket) IsInCrowd() bool {
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.isCrowded(t.role, now)
}

// isCrowded is the one test of crowding. The waiting roles share the places evenly, so a role that floods the gateway
// is refused first. The caller holds the limiter's mutex.
func (g *Limiter) isCrowded(r *role, now time.Duration) bool {
	if g.isSpared(r) {
		return false
	}
	if g.places > places && int(r.places)*g.waitingRoles > places {
		r.crowdedUntil = now + CrowdLasts
	}
	return now < r.crowdedUntil || g.loginsQueue.Load()
}

// SetLoginsQueue says whether new connections have to wait to log in. Pools are then short of connections, and those that
// time out are not replaced soon. So any number of waiting transactions is a crowd.
func (g *Limiter) SetLoginsQueue(queue bool) { g.loginsQueue.Store(queue) }
