// Package heat predicts, from the last few seconds, which way of running a transaction would be wasted on a key.
//
// The quickest ways bet that nobody else is using a row. A lost bet costs a trip, and holds up the row's other users.
// So a node remembers where it has lost:
//
//	Contention   speculation was refused for the key    ship the next transaction there, or have it lock
//	LongQueues   the key's lock had a long queue        ship it, and do not queue
//	Repeats      idempotency keys were already used     look the key up before any prepare
//	HotKeys      the executor's members met on the key  tell all gateways, which add it to the first two
//
// All of it is only advice: a wrong prediction costs time, and never a right answer. Each table is bounded, and is
// given the host's time by its caller.
package heat

import (
	"time"

	"regionfast/internal/base"
)

// announcedFor is how long a gateway believes an announcement.
const announcedFor = time.Second

// Table is what a gateway remembers. The zero value is empty. It is safe for concurrent use.
type Table struct {
	// The keys on which speculation has lately lost: in prepares, and in transactions that only read.
	Contention, ReadContention Contention
	LongQueues                 LongQueues
	Repeats                    Repeats
}

// HearOf takes an executor's announcement of its hot keys.
func (t *Table) HearOf(hot []base.Key, now time.Duration) {
	t.Contention.extend(hot, now+announcedFor)
	t.LongQueues.extend(hot, now)
}
