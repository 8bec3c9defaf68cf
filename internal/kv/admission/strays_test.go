package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

const traveller, newcomer = 1 << 40, 2 << 40 // fingerprints

func ticketOf(g *Limiter, fingerprint uint64) *Ticket {
	return g.NewTicket(func() uint64 { return fingerprint })
}

// tell passes a gateway's strays to another, as core does, and returns how many there were.
func tell(t *testing.T, from, to *Limiter) int {
	sent := from.TakeStrays()
	var received Strays
	if err := codec.Decode(codec.Append(nil, &sent), &received); err != nil {
		t.Fatal(err)
	}
	to.HearOfStrays(received)
	return len(received)
}

// admittedFirst has the newcomer and then the traveller queue for a gateway's only credit, and returns which gets it.
func admittedFirst(t *testing.T, g *Limiter) uint64 {
	holder := fill(t, g, 9, 1)[0]
	admitted := make(chan uint64, 2)
	var clients sync.WaitGroup
	for _, fingerprint := range []uint64{newcomer, traveller} {
		clients.Go(func() {
			ticket := ticketOf(g, fingerprint)
			if ticket.Acquire(t.Context(), []base.NodeID{9}) == nil {
				admitted <- fingerprint
				ticket.End(true)
			}
		})
		time.Sleep(MaxWait / 4)
	}
	synctest.Wait()
	holder.Release()
	clients.Wait()
	return <-admitted
}

func TestATransactionKeepsItsAgeAtAnotherGateway(t *testing.T) {
	answer := func(ticket *Ticket) { ticket.End(true) }
	refuse := func(ticket *Ticket) { ticket.End(false) }
	leave := func(ticket *Ticket) {
		ticket.NoteLeaving()
		ticket.End(false)
	}
	waitAndEnd := func(end func(*Ticket)) func(*Ticket) {
		return func(ticket *Ticket) {
			ticket.NoteDelay()
			time.Sleep(MaxWait)
			end(ticket)
		}
	}
	commit := func(took time.Duration, end func(*Ticket)) func(*Ticket) {
		return func(ticket *Ticket) {
			ticket.NoteKeyedCommit()
			_ = ticket.Acquire(t.Context(), []base.NodeID{9})
			time.Sleep(took)
			end(ticket)
		}
	}
	afterWaiting := func(then func(*Ticket)) func(*Ticket) {
		return func(ticket *Ticket) {
			ticket.NoteDelay()
			then(ticket)
		}
	}
	for name, c := range map[string]struct {
		try  func(*Ticket)
		want uint64
	}{
		"refused, and not back":           {waitAndEnd(refuse), traveller},
		"its client hung up":              {waitAndEnd(leave), traveller},
		"admitted at once, and in doubt":  {commit(time.Second, leave), traveller},
		"committed after its client left": {afterWaiting(commit(time.Second, answer)), traveller},
		"committed in time":               {afterWaiting(commit(MaxWait, answer)), newcomer},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, h host.Host) {
				first, second := NewLimiter(1, h), NewLimiter(2, h)
				c.try(ticketOf(first, traveller))
				time.Sleep(expectedBack)
				tell(t, first, second)
				time.Sleep(3 * time.Second) // in its pool's line
				if got := admittedFirst(t, second); got != c.want {
					t.Errorf("transaction %x was admitted first", got)
				}
			})
		})
	}
}

func TestOnlyTheOldestThatStayAwayAreToldOf(t *testing.T) {
	inBubble(t, func(t *testing.T, h host.Host) {
		g := NewLimiter(1, h)
		refuse := func(fingerprint uint64) {
			ticket := ticketOf(g, fingerprint)
			ticket.NoteDelay()
			ticket.End(false)
		}
		refuse(7) // a session's number
		refuse(traveller)
		time.Sleep(expectedBack / 2)
		refuse(traveller)
		time.Sleep(expectedBack / 2)
		if told := g.TakeStrays(); len(told) != 0 {
			t.Errorf("the others are told of %v, which are local or have come back", told)
		}
		for i := range uint64(2 * maxStraysTold) {
			refuse(newcomer + i)
		}
		time.Sleep(expectedBack)
		told := g.TakeStrays()
		if oldest := (stray{traveller, 2 * expectedBack}); len(told) != maxStraysTold || told[0] != oldest {
			t.Errorf("the others are told of %d, and first of %v", len(told), told[0])
		}
	})
}
