package admission

import "time"

// A call gives its credits back when it ends, or when it is found to wait (see CreditLife). But a ticket also holds
// credits with no call under way: while its statements run, and while its transaction is with the executor. It may then
// come to wait for anything, such as a table that an idle client has locked. So the limiter itself takes such credits
// back after a time, and no wait needs to know of them.

// shipmentLife is for how long a shipment keeps the gateway's own credit. Its client has then given up, or is a
// patient one. It keeps that of its lane, which holds back only the same statement.
const shipmentLife = 2 * CreditLife

// lapses is the tickets whose credits will lapse. A ticket knows its place, so it leaves without touching another.
type lapses struct {
	places []lapse
	free   []int
}

type lapse struct {
	ticket *Ticket // nil in a free place
	at     time.Duration
}

func (l *lapses) add(t *Ticket, at time.Duration) {
	if t.lapsePlace == 0 {
		if len(l.free) == 0 {
			l.places = append(l.places, lapse{})
			l.free = append(l.free, len(l.places))
		}
		t.lapsePlace = l.free[len(l.free)-1]
		l.free = l.free[:len(l.free)-1]
	}
	l.places[t.lapsePlace-1] = lapse{t, at}
}

func (l *lapses) remove(t *Ticket) {
	if t.lapsePlace != 0 {
		l.places[t.lapsePlace-1] = lapse{}
		l.free = append(l.free, t.lapsePlace)
		t.lapsePlace = 0
	}
}

// isShipping reports whether the ticket's credits are for a shipment. The caller holds the limiter's mutex.
func (t *Ticket) isShipping() bool {
	return t.lane != nil && len(t.needs) == 1 && t.needs[0].account == &t.lane.account
}

// setLapse follows the taking of a ticket's credits.
func (g *Limiter) setLapse(t *Ticket, now time.Duration) {
	switch {
	case len(t.needs) == 0:
		g.lapses.add(t, now+CreditLife)
	case t.isShipping():
		g.lapses.add(t, now+shipmentLife)
	default:
		g.lapses.remove(t)
	}
}

// KeepForLater says that the call which Acquire has taken the credits for is not sent. They lapse, unless another is.
func (t *Ticket) KeepForLater() {
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.holdsOwn {
		g.lapses.add(t, now+CreditLife)
	}
}

// takeBackLapsed is called with the limiter's mutex held.
func (g *Limiter) takeBackLapsed(now time.Duration) {
	for i := range g.lapses.places { // which may grow, as others get the credits
		switch l := g.lapses.places[i]; {
		case l.ticket == nil || now < l.at:
		case l.ticket.isShipping():
			g.giveBackOwn(l.ticket, now)
		default:
			g.giveBack(l.ticket, now)
		}
	}
}
