package replica

import "time"

// A gateway holds newcomers back by its own node's queues (package admission), and knows nothing of one shard
// elsewhere that has more than it can do. So such a shard refuses prepares itself, before its clients give up on
// all of them. It waits longer than a failover keeps it busy, as a refusal wastes the other ranges' work.
const floodWait, floodAfter = 200 * time.Millisecond, 4 * time.Second

// floodOf is how many messages make a flood. A bulk load is as slow with a few, and its clients wait for their turn.
const floodOf = 2000

// flood tells a shard that cannot keep up from one that was held up once.
type flood struct {
	strain, at time.Duration
	refusing   bool // in this turn
}

func (f *flood) note(now time.Duration, events []event) {
	late := len(events) >= floodOf && now-events[0].at > floodWait
	elapsed := now - f.at
	if f.at = now; late {
		f.strain = min(f.strain+min(elapsed, 2*floodWait), floodAfter*5/4) // a pause counts as one turn
	} else {
		f.strain = max(f.strain-elapsed/4, 0)
	}
	f.refusing = late && f.strain >= floodAfter
}
