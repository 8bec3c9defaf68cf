// Package cataloglease lets every node cache the catalog, and still gives each transaction the catalog as of its
// own timestamp, with no trip.
//
// A node registers as a holder by writing a row (holders.go). From then on, each time that it reads its row, its lease
// may run until Term after that read, for as long as a majority of its guarantors go on granting it (guarantors.go). To
// begin a lease, or after one has run out, it must read the catalog too. A schema change may commit only once every
// holder has acknowledged a notice of it, or has a lease that is certain to have ended (change.go):
//
//	changer                              holder
//	reads the holders' rows
//	notice: "I may write W before T" --> transactions that have read anything in W now wait
//	                                     the commits under way that have read anything in W end
//	                                 <-- ack: "I have vouched for timestamps up to A"
//	commits in (A, T), if the holders' rows are unchanged
//	done: "committed at C"           --> loads the catalog at C or later, and drops the notice
//
// So the promise is: if Confirm has returned for some reads at a timestamp, or an attempt has committed under a
// Hold, every change to those reads at or below that timestamp was in the cache first.
//
// A notice needs no disk. A restarted node is a new holder, and a holder that never hears "done" loads the catalog
// at T, after which the change cannot commit. Safety rests only on comparing timestamps, so it survives pauses.
// Transactions that have read nothing in W do not wait, except as open.go says.
//
// These are the leases of Gray and Cheriton (SOSP 1989), with
// their callbacks narrowed to the entries that change. What the entries mean is package catalog's business.
package cataloglease

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

const (
	// Term is how long a reading of its row lasts a holder. It outlasts the loss of the catalog's leaseholder: 1 s since
	// the last reading, 10 s for the slowest failover that is promised, and 3 s for a reading on a loaded cluster.
	Term = 14 * time.Second
	// renewEvery is also the longest that a node goes without loading a change that none of its transactions needs.
	renewEvery = time.Second
	// leaseWaitTimeout bounds a transaction's wait for the lease. It is the same as for a range that does not answer.
	leaseWaitTimeout = 10 * time.Second
	// retryEvery is the pause after a refresh that has failed, and between looks at a clock that has no time.
	retryEvery = 50 * time.Millisecond
)

// Config is what a Lease needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Clock   base.WitnessedClock
	DB      kv.DB
	// Running reports whether a process answers. A wrong answer costs only time.
	Running func(base.Process) bool
	// Tidies reports whether this is the one node that looks after the rows of holders that are gone.
	Tidies func() bool
	// Guarantors, which may be nil, returns a few nodes of which this one should reach a majority through any one failure.
	Guarantors func() []base.NodeID
}

// Lease is one process's side of the protocol, as a holder and as a changer. It implements kv.CatalogLease.
type Lease struct {
	cfg  Config
	life context.Context // of work that outlasts its caller

	mu         sync.Mutex
	cache      kv.CatalogCache
	end        base.Timestamp // the lease covers the timestamps below this
	vouched    base.Timestamp // the highest that Confirm has been called for
	lastNotice uint64         // the number of the latest
	resigned   bool           // the lease is no longer extended
	refreshing bool           // a task is loading the catalog for the waiters
	waiters    []host.Signal  // notified, and forgotten, when the end or the notices change

	notices []notice
	unsure  *kv.Footprint // the union of the notices' writes, or nil; replaced, never modified
	owed    []owedAck

	holds map[*kv.Footprint]hold // by the reads of each attempt under way
	// Attempts with these reads were released undecided, and may commit below undecidedUntil.
	undecided      kv.Footprint
	undecidedUntil base.Timestamp

	lastHolders   []holder // see holdersForChange
	lastHoldersAt base.Timestamp

	lastRound uint64
	rounds    map[uint64]*round // that this node has under way as a changer

	usage  usage
	opener opener

	standing   standing
	guarantor  guarantor
	stopRounds map[uint64]*stopRound
	stopped    map[holder]base.Timestamp // where the leases of marked holders end, by their guarantors
}

// hold is the window of an attempt under way.
type hold struct {
	before base.Timestamp
	// final says that a change to its reads is waiting, or may have committed, so that before must not move.
	final bool
}

// New returns a lease that has not been taken. Its background work ends with life.
func New(life context.Context, cfg Config) *Lease {
	return &Lease{
		cfg: cfg, life: life, holds: map[*kv.Footprint]hold{}, rounds: map[uint64]*round{},
		stopRounds: map[uint64]*stopRound{}, stopped: map[holder]base.Timestamp{},
		standing:  standing{grants: map[base.NodeID]base.Timestamp{}},
		guarantor: guarantor{holders: map[base.Process]testimony{}},
		lastRound: cfg.Host.Random() >> 16, // so that no ack to an earlier run is taken for ours
	}
}

// Attach implements kv.CatalogLease.
func (l *Lease) Attach(cache kv.CatalogCache) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cache = cache
}

// Start keeps the lease renewed, from when it has first been taken, until ctx is done.
func (l *Lease) Start(ctx context.Context) {
	host.Every(ctx, l.cfg.Host, 2*retryEvery, func() {
		if l.dueForRenewal() {
			_ = l.prolong(ctx) // it is still due, and so is tried again
		}
	})
	host.Every(ctx, l.cfg.Host, 2*retryEvery, func() {
		l.forgetEndedLeases()
		l.askForGrants(askEvery)
	})
	host.Every(ctx, l.cfg.Host, renewEvery/2, func() {
		if l.inUse() {
			_ = l.tendPanels(ctx) // it is tried again
		}
	})
	host.Every(ctx, l.cfg.Host, renewEvery, func() {
		if l.inUse() {
			_ = l.endOrphanedNotices(ctx) // each ends by itself, later
			_ = l.load(ctx)               // a transaction that needs a change loads it itself
		}
	})
	host.Every(ctx, l.cfg.Host, renewEvery, func() {
		if l.inUse() && l.cfg.Tidies() {
			_ = l.tidy(ctx) // a changer does not rely on it
		}
	})
}

func (l *Lease) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end != 0 && !l.resigned
}

func (l *Lease) dueForRenewal() bool {
	now, ok := l.cfg.Clock.Now()
	if !ok || !l.inUse() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Latest >= l.standing.rowReadAt.Add(renewEvery)
}

// prolong renews a lease that has not run out, without reading the catalog. The node has had a notice of every change
// that its cache lacks. The read would wait for as long as any change is undecided, and all transactions with it.
func (l *Lease) prolong(ctx context.Context) error {
	rows, err := l.readOwnRows(ctx)
	if err != nil {
		return err
	}
	l.mu.Lock()
	unbroken := rows.active && rows.readAt < l.end && !l.resigned
	if unbroken {
		l.standOn(rows)
	}
	l.mu.Unlock()
	if unbroken {
		return nil
	}
	return l.Renew(ctx)
}

// load brings the cache up to date.
func (l *Lease) load(ctx context.Context) error {
	if err := l.cache.Load(ctx, false); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropLoadedNotices()
	return nil
}

// Renew implements kv.CatalogLease.
func (l *Lease) Renew(ctx context.Context) error {
	rows, err := l.readOwnRows(ctx)
	if err == nil && !rows.active && !l.hasResigned() {
		if err = l.register(ctx, rows); err == nil {
			rows, err = l.readOwnRows(ctx)
		}
	}
	if err != nil {
		return err
	}
	if err := l.cache.Load(ctx, false); err != nil {
		return err
	}

	l.mu.Lock()
	readAt := l.cache.ReadAt()
	if readAt >= l.end { // with no lease in between, it may have missed notices
		everything := &kv.Footprint{All: true}
		l.cache.Invalidate(everything)
		l.endHolds(everything)
	}
	// The cache has the changes up to readAt, and this node is told of those after it has read its row.
	holds := rows.active && readAt >= rows.readAt && !l.resigned
	if holds {
		l.standOn(rows)
	}
	l.mu.Unlock()
	if holds {
		l.awaitGrants(ctx, readAt.Add(renewEvery))
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.end = max(l.end, readAt+1)
	l.dropLoadedNotices()
	l.wakeWaiters()
	return nil
}

func (l *Lease) hasResigned() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.resigned
}

// Resign gives the lease up for good, so that no schema change waits for a node that has stopped in good order.
// Afterwards Confirm takes a trip each time, and Hold fails. If Resign fails, the lease just runs out.
func (l *Lease) Resign(ctx context.Context) error {
	if !l.inUse() {
		return nil
	}
	l.mu.Lock()
	l.resigned = true
	l.end = 1
	reliedOn := max(l.vouched, l.undecidedUntil)
	for _, h := range l.holds {
		reliedOn = max(reliedOn, h.before)
	}
	l.mu.Unlock()

	now, err := l.now(ctx)
	if err != nil {
		return err
	}
	if reliedOn.Sub(now.Latest) > renewEvery {
		return fmt.Errorf("%w: a commit that relies on the catalog's lease is undecided", kv.ErrUnavailable)
	}
	return l.unregister(ctx, reliedOn)
}

// Now implements kv.CatalogLease.
func (l *Lease) Now(ctx context.Context) (base.Timestamp, error) {
	now, err := l.now(ctx)
	return now.Latest, err
}

// Moment implements kv.CatalogLease.
func (l *Lease) Moment() base.Moment { return l.cfg.Clock.Moment() }

// Witness implements kv.CatalogLease.
func (l *Lease) Witness(ctx context.Context, moment base.Moment) error {
	return kv.Witness(ctx, l.cfg.Clock, moment)
}

// Witnessed implements kv.CatalogLease.
func (l *Lease) Witnessed(moment base.Moment) bool { return l.cfg.Clock.Witnessed(moment) }

// now waits a while for the node to have time.
func (l *Lease) now(ctx context.Context) (base.Interval, error) {
	for waited := time.Duration(0); waited < leaseWaitTimeout; waited += retryEvery {
		if now, ok := l.cfg.Clock.Now(); ok {
			return now, nil
		}
		if err := host.Sleep(ctx, l.cfg.Host, retryEvery); err != nil {
			return base.Interval{}, err
		}
	}
	return base.Interval{}, fmt.Errorf("%w: this node reaches too few of the nodes that order transactions; "+
		"it may be cut off", kv.ErrUnavailable)
}

// Confirm implements kv.CatalogLease.
func (l *Lease) Confirm(ctx context.Context, at base.Timestamp, reads *kv.Footprint) (*kv.Footprint, error) {
	// The notices that come from now on commit above at. So whoever reads the whole catalog waits for one change, and not
	// for a pause between changes. An earlier one counts whatever its timestamp, since this clock may have stood still.
	var firstLater uint64
	vouch := func(l *Lease, at base.Timestamp) *kv.Footprint {
		l.vouched = max(l.vouched, at)
		if firstLater == 0 {
			firstLater = l.lastNotice + 1
		}
		return l.affectedBefore(firstLater)
	}
	unsure, err := l.lockWhenCovered(ctx, at, reads, vouch)
	if err == nil {
		l.mu.Unlock()
	}
	return unsure, err
}

// Hold implements kv.CatalogLease.
func (l *Lease) Hold(ctx context.Context, reads *kv.Footprint) (base.Timestamp, error) {
	const timeToPrepare = 500 * time.Millisecond // with less of the lease left, the attempt would only be refused
	now, err := l.now(ctx)
	if err != nil {
		return 0, err
	}
	anyNotice := func(l *Lease, _ base.Timestamp) *kv.Footprint { return l.unsure }
	if _, err := l.lockWhenCovered(ctx, now.Latest.Add(timeToPrepare), reads, anyNotice); err != nil {
		return 0, err
	}
	defer l.mu.Unlock()
	if l.resigned {
		return 0, fmt.Errorf("%w: this node is stopping", kv.ErrUnavailable)
	}
	l.holds[reads] = hold{before: l.end}
	return l.end, nil
}

// Extend implements kv.CatalogLease. While the lease is unbroken, no change to the reads commits without an ack.
func (l *Lease) Extend(reads *kv.Footprint) base.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	h, held := l.holds[reads]
	if held && !h.final {
		h.before = max(h.before, l.end)
		l.holds[reads] = h
	}
	return h.before
}

// endHolds keeps the windows of the attempts that have read any of some entries from moving. The caller holds l.mu.
func (l *Lease) endHolds(writes *kv.Footprint) {
	for reads, h := range l.holds {
		if reads.Overlaps(writes) {
			l.holds[reads] = hold{before: h.before, final: true}
		}
	}
}

// Release implements kv.CatalogLease.
func (l *Lease) Release(reads *kv.Footprint, decided bool) {
	l.mu.Lock()
	if !decided {
		l.undecided.Merge(reads)
		l.undecidedUntil = max(l.undecidedUntil, l.holds[reads].before)
	}
	delete(l.holds, reads)
	acks := l.acksFreedBy(reads)
	l.mu.Unlock()
	l.sendAll(acks)
}

var errNotCovered = fmt.Errorf("%w: for %v this node could not make sure that its copy of the schema is current; "+
	"the catalog's range may have no majority, or this node may be cut off", kv.ErrUnavailable, leaseWaitTimeout)

// lockWhenCovered waits until the lease covers a timestamp and the reads have none of the entries that unsureAt gives.
// Unless it fails, it returns those, with l.mu locked, so that no notice can come in between.
func (l *Lease) lockWhenCovered(
	ctx context.Context, at base.Timestamp, reads *kv.Footprint, unsureAt func(*Lease, base.Timestamp) *kv.Footprint,
) (*kv.Footprint, error) {
	var signal host.Signal
	var giveUp time.Duration
	for {
		l.mu.Lock()
		l.dropLoadedNotices()
		l.noteUse(reads)
		unsure := unsureAt(l, at)
		if at < l.end && !unsure.Overlaps(reads) {
			return unsure, nil
		}
		if signal == nil {
			signal = l.cfg.Host.NewSignal()
			giveUp = l.cfg.Host.Now() + leaseWaitTimeout
		}
		if at >= l.end || l.hasEndedNotice(reads) {
			l.startRefresh(at >= l.end)
		}
		l.waiters = append(l.waiters, signal)
		recalls := l.recalls(reads)
		l.mu.Unlock()
		l.sendAll(recalls)
		signal.Wait(ctx, renewEvery/2) // a notice's deadline passes without any event
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if l.cfg.Host.Now() >= giveUp {
			return nil, errNotCovered
		}
	}
}

// startRefresh has one task renew the lease, or only load the catalog, for all the waiters. The caller holds l.mu.
func (l *Lease) startRefresh(renew bool) {
	if l.refreshing {
		return
	}
	l.refreshing = true
	l.cfg.Host.Go(func() {
		var err error
		if renew {
			err = l.Renew(l.life)
		} else {
			err = l.cache.Load(l.life, true)
		}
		if err != nil {
			_ = host.Sleep(l.life, l.cfg.Host, retryEvery)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.refreshing = false
		l.wakeWaiters()
	})
}

func (l *Lease) wakeWaiters() {
	for _, signal := range l.waiters {
		signal.Notify()
	}
	l.waiters = slices.Delete(l.waiters, 0, len(l.waiters))
}
