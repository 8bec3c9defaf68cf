package kv

import "time"

// A transaction has MaxQueueing from its arrival, for all of its runs and on whichever node. A Deadline cuts that life
// into stretches, and is told at the end of each what it was:
//
//	admission, a pause       counts                                       BeginRun
//	an outage                counts, beyond one failover                  NoteAnswer
//	a queue that moves       counts                                       NoteQueue
//	a lock that is held on   moves the deadline, as PostgreSQL would wait NoteQueue, Excuse
//	its own work             moves it too, unless the run is lost         NoteWork, LoseRun
//
// The deadline interrupts nothing. It is what a queue and a further run are judged by, so a transaction that can go on
// does so however late it is. See journal/one-deadline.md.

const (
	// MaxQueueing is under half of the 45 s that a patient client waits. The rest is left for an outage.
	MaxQueueing = 20 * time.Second
	// LongestHandover is the most that one holder of a lock counts for, in the time that a queue has taken or will take.
	// So a queue is never too long because of a few slow holders. A range that takes longer to answer has had an outage.
	LongestHandover = 2500 * time.Millisecond
	// oneFailover is how much of its outages a transaction is let off.
	oneFailover = 10 * time.Second
	// leastQueueing is how long a transaction may queue even if outages have used up all its time.
	leastQueueing = 2 * LongestHandover
	// longestLostWork is the most that the work of a lost run counts for, so that a long statement gets a fair second try.
	longestLostWork = MaxQueueing / 2
)

// Deadline is when a transaction has waited for too long. Unless Start is called, it starts with the first wait.
// A nil one never passes. Only the transaction's own task uses it.
type Deadline struct {
	// Now is a monotonic clock.
	Now func() time.Duration

	started  bool
	notedAt  time.Duration // the end of the latest stretch
	spent    time.Duration // the stretches that count
	runBegan time.Duration // what was spent when the run began
	work     time.Duration // of the run
	queued   time.Duration // the part of spent that has gone into queues
	outages  time.Duration
	stoodFor time.Duration // since the queue that it is in last moved
}

// endStretch returns the time since its last call.
func (d *Deadline) endStretch() (length time.Duration) {
	now := d.Now()
	if d.started {
		length = now - d.notedAt
	}
	d.started, d.notedAt = true, now
	return length
}

// Reset readies it for the client's next transaction.
func (d *Deadline) Reset() { *d = Deadline{Now: d.Now} }

// Start marks the transaction's arrival.
func (d *Deadline) Start() { d.endStretch() }

// Spent returns how much of MaxQueueing had gone at the end of the latest stretch. It may be more than all.
func (d *Deadline) Spent() time.Duration { return d.spent }

// Left returns the rest of MaxQueueing, which is negative once the deadline has passed.
func (d *Deadline) Left() time.Duration { return MaxQueueing - d.spent }

// Work returns how long the run has worked for, which is what it would cost to lose it.
func (d *Deadline) Work() time.Duration { return d.work }

// Adopt takes in what Spent has returned for the same transaction on another node.
func (d *Deadline) Adopt(spent time.Duration) { d.spent = max(d.spent, spent) }

// Excuse ends a stretch that does not count, such as a wait for a table that a client has locked or is migrating.
func (d *Deadline) Excuse() { d.endStretch() }

// BeginRun comes before a run or a shipment. All the time since the last one counts.
func (d *Deadline) BeginRun() {
	d.spent += d.endStretch()
	d.runBegan, d.work = d.spent, 0
}

// LoseRun follows one that has come to nothing, and returns how much of the time it has used up.
func (d *Deadline) LoseRun() (cost time.Duration) {
	d.NoteWork()
	d.spent += min(d.work, longestLostWork)
	d.work = 0
	return d.spent - d.runBegan
}

// NoteWork comes before a wait. Until now the transaction has been working, or its client has been thinking.
func (d *Deadline) NoteWork() {
	if d != nil {
		d.work += d.endStretch()
		d.stoodFor = 0
	}
}

// NoteAnswer follows a wait for the cluster, which is a part of the work if it was brief.
func (d *Deadline) NoteAnswer() {
	if d == nil {
		return
	}
	if length := d.endStretch(); length > LongestHandover {
		d.noteOutage(length)
	} else {
		d.work += length
	}
}

func (d *Deadline) noteOutage(length time.Duration) {
	d.outages += length
	d.spent += min(length, max(d.outages-oneFailover, 0))
}

// NoteQueue is called about every second while the transaction waits for a lock. It is told whether that wait has come
// nearer to its end, and if so reports whether the transaction is to give it up. That takes into account how much
// longer it is foreseen to last. So a transaction never gives up while one holder keeps the lock.
func (d *Deadline) NoteQueue(moved bool, foreseen time.Duration) (isTooLate bool) {
	if d == nil {
		return false
	}
	if length := d.endStretch(); length > LongestHandover {
		d.noteOutage(length)
	} else {
		counted := min(length, max(LongestHandover-d.stoodFor, 0))
		d.spent += counted
		d.queued += counted
		d.stoodFor += length
	}
	if moved {
		d.stoodFor = 0
	}
	// A fault may have slowed the last few handovers, so a forecast is believed only once half of the time has gone.
	return moved && d.queued >= leastQueueing && d.spent > MaxQueueing/2 && foreseen > d.Left()
}
