package subscription

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file decides which node runs a subscription's worker, and what follows an error.

const (
	// renewEvery is how often a worker renews its claim, and how often the other nodes look at that.
	renewEvery = time.Second
	// claimLife is how long after the last renewal another node takes over.
	claimLife = 5 * time.Second
	// deadClaimLife is the same for a node that is not live. Writers may be waiting for its tables, and must get them
	// well within the 10 s that the loss of a region may take.
	deadClaimLife = 2 * renewEvery
	// retryAfter is the pause after an error. It is PostgreSQL's wal_retrieve_retry_interval.
	retryAfter = 5 * time.Second
)

func (c claim) lapsed(now base.Timestamp) bool { return now.Sub(c.At) > claimLife }

// isAbandoned reports whether another node may take over. A claim for no node only lapses.
func (c claim) isAbandoned(now base.Timestamp, nodes func() []kv.NodeStatus) bool {
	isDead := func(n kv.NodeStatus) bool { return n.ID == c.Node && !n.Live }
	return c.lapsed(now) || now.Sub(c.At) > deadClaimLife && slices.ContainsFunc(nodes(), isDead)
}

// all returns the subscriptions of every database.
func all(snapshot *catalog.Snapshot) (list []catalog.Meta) {
	for _, database := range catalog.All[*catalog.Database](snapshot) {
		list = append(list, database.Subscriptions...)
	}
	return list
}

// Watch runs a worker for each subscription that has none, until ctx ends. It makes no trip if there are none.
func (n *Node) Watch(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var working, keeping sync.Map // by ID
	start := func(busy *sync.Map, s catalog.Meta, work func(*worker, context.Context)) {
		if _, was := busy.LoadOrStore(s.ID, true); !was {
			tasks.Go(func() {
				defer busy.Delete(s.ID)
				work(n.newWorker(s), ctx)
			})
		}
	}
	var seen *catalog.Snapshot
	var subscriptions []catalog.Meta
	for sleep.For(ctx, renewEvery) == nil {
		if now := n.Catalog.Current().Snapshot; now != seen {
			seen = now
			subscriptions = all(now)
		}
		for _, s := range subscriptions {
			start(&working, s, (*worker).run)
			start(&keeping, s, func(w *worker, ctx context.Context) {
				_ = n.Contain("keeping a snapshot", func() error { return w.keep(ctx) }) // the next round tries again
			})
		}
	}
}

func (n *Node) newWorker(s catalog.Meta) *worker {
	return &worker{Node: n, meta: s, keys: keysOf(s.ID), log: n.Log.With("subscription", s.Name)}
}

// worker runs a subscription for one epoch.
type worker struct {
	*Node
	meta  catalog.Meta
	keys  keys
	log   *slog.Logger
	epoch uint64
	def   definition // as each try has found it
	large largeTries
	// mayWithhold says that it may have committed a part of a transaction, or may be about to.
	mayWithhold bool

	mu    sync.Mutex
	shown claim // what the next renewal writes
}

func (w *worker) show(change func(*claim)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.shown)
}

func (w *worker) claim() claim {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.shown
}

func (w *worker) run(ctx context.Context) {
	if kv.Update(ctx, w.DB, func(txn kv.Txn) error { return w.takeOver(ctx, txn) }) != nil {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go w.renew(ctx, stop)
	for {
		err := w.Contain("following a subscription", func() error { return w.try(ctx) })
		if ctx.Err() != nil || errors.Is(err, errFenced) || errors.Is(err, errNotFree) {
			return
		}
		pause := renewEvery // for the source to let go of the slot
		if !errors.Is(err, errReadAgain) {
			w.report(ctx, err)
			pause = retryAfter
		}
		// Parts are undone under a new epoch, so that none which is still on its way can commit.
		if w.mayWithhold || sleep.For(ctx, pause) != nil {
			return
		}
	}
}

var errNotFree = errors.New("the subscription is disabled, or has a worker")

func (w *worker) takeOver(ctx context.Context, txn kv.Txn) error {
	var held claim
	if err := read(ctx, txn, slot{w.keys.claim(), &held}); err != nil {
		return err
	}
	now, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return err
	} else if held.Node != w.ID && !held.isAbandoned(now, w.Cluster.Nodes) {
		return errNotFree
	}
	var d definition
	if err := read(ctx, txn, slot{w.keys.definition(), &d}); err != nil {
		return err
	} else if !d.Enabled && len(withheldBy(w.meta.ID, w.scope().Snapshot)) == 0 {
		return errNotFree
	}
	if w.epoch, err = w.keys.nextEpoch(ctx, txn); err != nil {
		return err
	}
	w.shown = claim{Node: w.ID}
	return w.keys.putClaim(ctx, txn, w.shown)
}

// renew stops the worker once it is fenced, or cannot renew its claim. One that is cut off must let go of the slot.
func (w *worker) renew(ctx context.Context, stop func()) {
	defer stop()
	lapse := time.AfterFunc(2*claimLife, stop)
	defer lapse.Stop()
	for sleep.For(ctx, renewEvery) == nil {
		c := w.claim()
		err := w.update(ctx, func(txn kv.Txn) error { return w.keys.putClaim(ctx, txn, c) })
		if errors.Is(err, errFenced) {
			return
		} else if err == nil {
			lapse.Reset(2 * claimLife)
		}
	}
}

// checkEpoch lets txn commit only while the epoch is the worker's. It reads some other keys in the same trip.
func (w *worker) checkEpoch(ctx context.Context, txn kv.Txn, others ...slot) error {
	var epoch uint64
	if err := read(ctx, txn, append(others, slot{w.keys.epoch(), &epoch})...); err != nil {
		return err
	} else if epoch != w.epoch {
		return errFenced
	}
	return nil
}

// update runs a transaction of the worker that writes no rows.
func (w *worker) update(ctx context.Context, work func(kv.Txn) error) error {
	return persist(ctx, func() error {
		return kv.Update(ctx, w.DB, func(txn kv.Txn) error {
			if err := w.checkEpoch(ctx, txn); err != nil {
				return err
			}
			return work(txn)
		})
	})
}

// editDefinition is for changes that leave the worker running.
func (w *worker) editDefinition(ctx context.Context, txn kv.Txn, change func(*definition)) error {
	var d definition
	if err := read(ctx, txn, slot{w.keys.definition(), &d}); err != nil {
		return err
	}
	change(&d)
	put(txn, w.keys.definition(), d)
	return nil
}

// advance commits statements, and moves the value of a key on with them, exactly once. After an outcome that is
// unknown, the key tells whether they have committed. If also is not nil, it is called in the same transaction.
func advance[T comparable](
	ctx context.Context, w *worker, s Session, work []Statement, key base.Key, from, to T, also func(kv.Txn) error,
) error {
	errMoved := errors.New("the subscription's progress is not as its worker has left it")
	stored := func(txn kv.Txn) (now T, _ error) {
		err := w.checkEpoch(ctx, txn, slot{key, &now})
		return now, err
	}
	inDoubt := false
	return persist(ctx, func() error {
		err := s.Commit(ctx, work, func(txn kv.Txn) error {
			if now, err := stored(txn); err != nil {
				return err
			} else if now != from {
				return errMoved
			}
			put(txn, key, to)
			if also != nil {
				if err := also(txn); err != nil {
					return err
				}
			}
			return w.checkRecoveries(ctx, txn)
		})
		if err == nil {
			return nil
		}
		inDoubt = inDoubt || sqlerr.CodeOf(err) == sqlerr.OutcomeUnknown
		if inDoubt { // and then any error may be that of writing the same rows again
			if now, err := kv.View(w.DB, stored); err != nil || now == to {
				return err
			}
		}
		return err
	})
}

// persist repeats work for about a minute, while it fails for reasons that pass, such as the loss of a region.
func persist(ctx context.Context, work func() error) error {
	const patience, pause = time.Minute, 100 * time.Millisecond
	for began := time.Now(); ; {
		err := work()
		if err == nil || !passes(err) || time.Since(began) > patience || sleep.For(ctx, pause) != nil {
			return err
		}
	}
}

func passes(err error) bool {
	switch sqlerr.CodeOf(err) {
	case sqlerr.SerializationFailure, sqlerr.DeadlockDetected, sqlerr.OutcomeUnknown, sqlerr.InsufficientResources,
		sqlerr.CannotConnectNow:
		return true
	}
	return false
}

// tooLarge reports whether a smaller transaction might succeed.
func tooLarge(err error) bool {
	code := sqlerr.CodeOf(err)
	return code == sqlerr.OutOfMemory || code == sqlerr.ProgramLimitExceeded
}

func (w *worker) checkRecoveries(ctx context.Context, txn kv.Txn) error {
	if retention.HeardOf(w.Cluster) == (retention.Heard{}) { // which spares a trip
		return nil
	}
	recoveries, err := retention.Recoveries(ctx, txn, w.Cluster)
	if err == nil && recoveries != w.def.Recoveries {
		return notNow("an unsafe recovery may have lost rows that the subscription has applied: " +
			"drop it, empty its tables, and create it again")
	}
	return err
}

// try copies what is left to copy, and then follows the source until something fails.
func (w *worker) try(ctx context.Context) error {
	if err := w.revert(ctx); err != nil {
		return err
	}
	var at position
	err := w.update(ctx, func(txn kv.Txn) error {
		w.def, at = definition{}, position{}
		if err := read(ctx, txn, slot{w.keys.definition(), &w.def}, slot{w.keys.position(), &at}); err != nil {
			return err
		} else if !w.def.Enabled {
			return errNotFree
		}
		return w.checkRecoveries(ctx, txn)
	})
	if err != nil {
		return err
	} else if err := w.checkOwner(ctx); err != nil {
		return err
	}
	// The source is checked before the copy too, so that no table comes from another server.
	from, _, err := w.connectToSlot(ctx, &at)
	if err != nil {
		return err
	}
	from.close()
	if err := w.copyTables(ctx); err != nil {
		return err
	}
	return w.follow(ctx, at)
}

// checkOwner also brings the catalog up to the definition, which may name new tables.
func (w *worker) checkOwner(ctx context.Context) error {
	current, err := w.Catalog.Reload(ctx)
	if err != nil {
		return err
	}
	for _, s := range all(current.Snapshot) {
		if s.ID == w.meta.ID {
			w.meta = s
		}
	}
	if owner := catalog.Get[*catalog.Role](current.Snapshot, w.meta.OwnerID()); owner == nil || !owner.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "the owner of a subscription must be a superuser")
	}
	return nil
}

func (w *worker) scope() catalog.Scope {
	return catalog.Scope{Snapshot: w.Catalog.Current().Snapshot, DatabaseID: w.meta.Parent, UserID: catalog.OwnerRole}
}

func (w *worker) openSession(ctx context.Context) (Session, error) {
	return w.Open(ctx, w.meta)
}

// report logs and counts an error. As in PostgreSQL, failing to reach the source disables no subscription.
func (w *worker) report(ctx context.Context, cause error) {
	copying := w.claim().Copying
	w.show(func(c *claim) { *c = claim{Node: w.ID} })
	disables := w.def.DisableOnError && !passes(cause) && sqlerr.CodeOf(cause) != sqlerr.ConnectionFailure
	w.log.Error("a subscription has stopped", "error", cause, "disabled", disables)
	err := w.update(ctx, func(txn kv.Txn) error {
		var counts errorCounts
		if err := read(ctx, txn, slot{w.keys.errors(), &counts}); err != nil {
			return err
		}
		if copying {
			counts.Sync++
		} else {
			counts.Apply++
		}
		counts.Last, counts.LastAt = cause.Error(), time.Now()
		put(txn, w.keys.errors(), counts)
		if !disables {
			return nil
		} else if _, err := w.keys.nextEpoch(ctx, txn); err != nil {
			return err
		}
		return w.editDefinition(ctx, txn, func(d *definition) { d.Enabled = false })
	})
	if err != nil {
		w.log.Warn("a subscription's error is not counted", "error", err)
	}
}
