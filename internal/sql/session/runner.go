package session

import (
	"cmp"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
)

// runner runs a session's transactions, each as often as it takes, and owns all that lasts from one run to the next.
//
//	look ahead --> admission --> run the steps --> commit, and let the answers go
//	                               ^       |
//	                               |       v
//	                             take back the answers, and ask package kv/run what comes next
//
// That loop is in runner_oneshot.go. A run may speculate, leave gaps in its answers for RETURNING, wait for gates, or
// be shipped, and each of those has a file. The rest of the session runs one step at a time. It asks the runner what
// kind of run that is in, and tells it of whatever cannot be taken back, but never touches its attempt.
type runner struct {
	s       *Session
	attempt attempt
	names   []binding   // for survey
	member  *membership // nil unless it runs a transaction that another session has shipped

	asked      base.Moment // or zero: see runner_request_time.go
	witnessing witnessing
	ticket     kv.Ticket
	queueing   kv.Queueing // of the client's transaction, through all its runs
	// lastEnded is the latest transaction once it has ended, and otherwise zero.
	// It is the loser if its client was told to retry. The next transaction then takes its place in the queues for
	// locks, so that no client loses for ever.
	lastEnded, loser base.TxnID

	boundStart func() bool // startSpeculating; binding it allocates, so that is done once
}

// attempt is a whole transaction through its runs. The zero attempt stands for a transaction that is not whole.
type attempt struct {
	shape
	heldAnswers
	policy      run.Policy
	speculation speculation
	gateWait    gateWait
	lockWaits   lockWaits
	job         batchJob

	lone         bool             // see isLone
	portable     bool             // its session could be shipped when it began
	leftQueue    bool             // it is shipped only because of a queue for locks
	keyed        bool             // it has an idempotency key
	lockingSince time.Time        // when its latest run began, if it has misguessed
	deadline     time.Time        // of a lone statement, whose timeout covers all attempts
	keysInUse    bool             // a run has found some keys of its blocks locked, so the next had better wait for them
	keysOccupied bool             // it has found some locked or taken
	occupied     kv.OccupiedError // the keys that were named to the latest such run
	// lockTimeout is that of the statement which has found a table closed. The transaction itself may have set it.
	lockTimeout time.Duration
	// retry is the last transaction, if the next is to take its place: see kv.Options.Retry.
	retry base.TxnID
	ended kv.Recyclable // its latest transaction in package kv, once that has ended; or nil
}

var processStart = time.Now()

func uptime() time.Duration { return time.Since(processStart) }

func (r *runner) init(s *Session) {
	r.s = s
	s.pin.Client = r
	r.boundStart = r.startSpeculating
	r.queueing.CanShip = r.canShip
	r.queueing.MayRejoin = r.mayRejoin
	r.queueing.Deadline.Now = uptime
	r.ticket = s.engine.config.DB.NewTicket(r.fingerprint)
}

// beginAttempt starts to hold back the answers of a whole transaction.
func (r *runner) beginAttempt(found shape) {
	held := heldAnswers{mark: r.s.client.Buffered(), undo: r.attempt.undo[:0]}
	r.attempt = attempt{shape: found, heldAnswers: held, job: r.attempt.job.emptied()}
}

func (r *runner) endAttempt() {
	clear(r.attempt.undo)
	r.attempt = attempt{heldAnswers: heldAnswers{undo: r.attempt.undo[:0]}, job: r.attempt.job.emptied()}
}

// shape returns what is known of the running transaction, which is nothing unless it is whole.
func (r *runner) shape() *shape { return &r.attempt.shape }

func (r *runner) isOneShot() bool { return r.attempt.oneShot }

// deadline returns that of a lone statement, or zero.
func (r *runner) deadline() time.Time { return r.attempt.deadline }

// speculates reports whether the run has taken up the offer to speculate.
func (r *runner) speculates() bool { return r.attempt.speculation.running() }

// optimistic reports whether what the run has been told may be untrue.
func (r *runner) optimistic() bool { return r.attempt.policy.Mode.Assumes() || r.speculates() }

// provisional reports whether the answers so far are wrong unless the transaction commits.
func (r *runner) provisional() bool {
	return r.attempt.policy.Mode.Assumes() || r.speculates() || r.gaps() > 0
}

func (r *runner) mode() run.Mode { return r.attempt.policy.Mode }

// Optimistic implements exec.Session.
func (s *Session) Optimistic() bool { return s.runner.optimistic() }

// Speculative implements exec.Session.
func (s *Session) Speculative() bool {
	mode := s.runner.mode()
	return mode == run.Speculative || mode == run.Member
}

// beginKV begins the run's transaction in package kv. It adds the options that depend on how that runs.
func (r *runner) beginKV(options kv.Options, writable bool) kv.FullTxn {
	a := &r.attempt
	options.Optimistic = a.policy.Mode.Assumes()
	options.Speculation = r.speculationOffer()
	options.Exactness = a.policy.Exactness()
	options.MayWrite = writable && (!a.oneShot || a.mayAssume)
	options.Began = r.Asked()
	options.Unwitnessed = &r.witnessing.Unwitnessed
	options.Ticket = r.ticket
	options.Urgent = r.s.txn.revokes
	options.Warm = r.s.bound.warm
	options.MayPresume = r.s.bound.mayPresume
	options.Queueing = &r.queueing
	options.Retry = cmp.Or(a.retry, r.loser)
	a.retry = base.TxnID{}
	r.loser = base.TxnID{}
	return r.s.engine.config.DB.Begin(options)
}

// mayPresume reports whether the error for a duplicate key may come after its statement. That takes a key which cannot be
// a duplicate, or else settings.LateUniqueChecks. Even then it may not if anyone could catch the error and go on, or if the
// client has said SET CONSTRAINTS ALL IMMEDIATE. A whole transaction takes locks only once a guess has failed.
func (r *runner) mayPresume(areRandom bool) bool {
	s := r.s
	current := &s.settings.current
	if !areRandom && (!current.ChecksKeysLate || current.LockTimeout != 0) { // the timeout would not bound a later wait
		return false
	}
	t := &s.txn
	isImmediate := len(t.timing) > 0 && t.timing[0].names == nil && !t.timing[0].deferred
	mayCatch := t.savepoints != nil || s.routines.enclosures > 0
	isClients := !s.internal && s.replication.subscriber == nil
	return t.explicit && isClients && !r.isOneShot() && !mayCatch && !isImmediate && !s.pin.Locked()
}

// noteClosed follows a statement that must wait for a table to open.
func (r *runner) noteClosed(lockTimeout time.Duration) { r.attempt.lockTimeout = lockTimeout }

// noteOccupied follows a commit that has found some keys of its blocks not vacant.
func (r *runner) noteOccupied(occupied *kv.OccupiedError) {
	r.attempt.keysOccupied = true
	r.attempt.occupied = *occupied
	r.attempt.keysInUse = r.attempt.keysInUse || occupied.Taken == nil
}

func (r *runner) foundKeysOccupied() bool        { return r.attempt.keysOccupied }
func (r *runner) lastOccupied() kv.OccupiedError { return r.attempt.occupied }
func (r *runner) foundKeysInUse() bool           { return r.attempt.keysInUse }

// noteKey follows the setting of an idempotency key.
func (r *runner) noteKey() { r.attempt.keyed = true }

// noteRelease follows the end of the run's transaction in package kv.
func (r *runner) noteRelease(txn kv.FullTxn) {
	r.lastEnded = txn.ID()
	if r.attempt.oneShot {
		r.attempt.ended, _ = txn.(kv.Recyclable)
	}
	if job := &r.attempt.job; len(job.reads) > 0 {
		job.snapshot, _ = txn.Observed()
	}
}

// recycle follows a run that has succeeded. If it had only queries, nothing is left that knows its transaction.
func (r *runner) recycle() {
	if a := &r.attempt; a.ended != nil && a.repeatable && !r.s.txn.open {
		a.ended.Recycle()
	}
}

func (r *runner) noteTxnBegin() { r.lastEnded = base.TxnID{} }

// noteLoser follows an error that tells the client to retry.
func (r *runner) noteLoser() { r.loser = r.lastEnded }

// setPolled and queueWithoutLimit set kv.Queueing's Polled and Unbounded.
func (r *runner) setPolled(polled bool) { r.queueing.Polled = polled }
func (r *runner) queueWithoutLimit()    { r.queueing.Unbounded = true }

// countOnLocks has a commit that writes nothing confirm the row locks that the client may have acted on.
func (r *runner) countOnLocks() {
	s := r.s
	q := &r.queueing
	q.CountsOnLocks, q.LockedRows = s.txn.locksRows && !r.isOneShot(), nil
	if q.CountsOnLocks && !s.txn.hasWrites() && !s.pin.Locked() {
		q.LockedRows = s.pin.KeysOfRows()
	}
}

// noteTxnEnd follows a commit or a rollback.
func (r *runner) noteTxnEnd() {
	if r.member == nil && !r.holdsBack() { // or else it may run again
		r.askAnew()
		r.queueing.Deadline.Reset()
		r.attempt.job.toLock = nil // a procedure may go on to other transactions
	}
}

func (r *runner) keepsLosing() bool { return r.attempt.policy.KeepsLosing() }
