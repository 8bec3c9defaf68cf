package admission

import (
	"time"

	"regionfast/internal/base"
)

const (
	// rememberFor is how long a refused transaction is expected back, at least. It is forgotten within twice that.
	// Its client may pause for two seconds, and then wait for four in a pool that a backlog has filled.
	rememberFor = 6 * time.Second
	// maxRemembered bounds each of a memory's two maps, at some 12 MiB.
	maxRemembered = 100_000
)

// refusals remembers when each recently refused transaction first waited.
//
// Without it, every retry would draw lots again, and the unluckiest transaction would wait for as long as the whole
// backlog lasts. With it, the backlog that clients hold is served in order, as if it were a queue.
type refusals struct{ memory[refused] }

// refused is what is known of such a transaction.
type refused struct {
	firstTry  time.Duration // when it first waited, in this try or an earlier one; zero if it never has
	lastEnded time.Duration // when its previous try at this gateway ended
	ranges    []base.Key    // where those of its first call start, if it has got that far
	row       Scope         // a short row that it uses, or zero
}

// awaits reports whether a transaction has not been back since a departure.
func (r *refusals) awaits(d departure) bool {
	known, ok := r.find(d.fingerprint)
	return ok && known.lastEnded == d.at
}

// memory keeps something of each transaction, by fingerprint, for between one and two periods. A period ends early if
// it has brought maxRemembered.
type memory[T any] struct {
	period        time.Duration
	recent, older map[uint64]T
	rotatedAt     time.Duration
}

func (m *memory[T]) put(fingerprint uint64, known T, now time.Duration) {
	m.rotate(now)
	if m.recent == nil {
		m.recent = map[uint64]T{}
	}
	m.recent[fingerprint] = known
}

func (m *memory[T]) find(fingerprint uint64) (T, bool) {
	known, ok := m.recent[fingerprint]
	if !ok {
		known, ok = m.older[fingerprint]
	}
	return known, ok
}

// take returns what is known of a transaction, if anything. It forgets the transaction, so that only one of many
// identical requests inherits the age.
func (m *memory[T]) take(fingerprint uint64, now time.Duration) T {
	m.rotate(now)
	known, ok := m.find(fingerprint)
	if ok {
		delete(m.recent, fingerprint)
		delete(m.older, fingerprint)
	}
	return known
}

func (m *memory[T]) isEmpty() bool { return len(m.recent)+len(m.older) == 0 }

func (m *memory[T]) rotate(now time.Duration) {
	age := now - m.rotatedAt
	if age < m.period && len(m.recent) < maxRemembered {
		return
	}
	m.older = m.recent
	if age >= 2*m.period {
		m.older = nil
	}
	m.recent = nil
	m.rotatedAt = now
}
