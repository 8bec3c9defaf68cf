package admission

import "time"

// A call gives its credits back when it ends, or when it is found to wait (see CreditLife). But a ticket also holds
// credits with no call under way: while its statements run, and while its transaction is with the executor. It may then
// come to wait for anything, such as a table that an idle client has locked. So the limiter itself takes such credits
// back after a time, and no wait needs to know of them.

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

// setLapse follows the taking of a ticket's credits.
func (g *Limiter) setLapse(t *Ticket, now time.Duration) {
	if len(t.needs) == 0 || t.needs[0].account.scope.kind == rowScope {
		g.lapses.add(t, now+CreditLife)
	} else {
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
		case l.ticket.isShipped: // it keeps its other credit while the executor is short: see NoteRunning
			g.giveBackOwn(l.ticket, now)
		default:
			g.giveBack(l.ticket, now)
		}
	}
}
