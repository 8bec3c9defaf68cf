package session

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/placing"
)

// This file finds the long waits for locks, for regionfast.lock_waits and log_lock_waits. It looks at the node's
// waiters now and then, so a statement pays nothing for it. The waiter's session may be on another node, which has
// shipped its transaction here.

const (
	lockWaitLook = 100 * time.Millisecond
	// longLockWait is several of the longest round trips, for which any interactive transaction holds its locks.
	longLockWait = 500 * time.Millisecond
	// identifyTimeout bounds the calls that ask who is waiting for whom. A silent node may be the reason for the wait.
	identifyTimeout = time.Second
)

// waitAtKey names a session's wait, however often the lock changes hands meanwhile.
type waitAtKey struct {
	pid uint32
	key base.Key
}

// watchedWait is what the node remembers of one.
type watchedWait struct {
	since   time.Time
	holders []base.TxnID                     // at the last look
	long    map[base.TxnID]*monitor.LongWait // for those of them that have been identified
	logged  bool
}

func (e *Engine) watchLockWaits(ctx context.Context) {
	var waits map[waitAtKey]*watchedWait
	for sleep.For(ctx, lockWaitLook) == nil {
		now := time.Now()
		waits = e.lookAtLockWaits(waits, now)
		e.recordLongWaits(ctx, waits, now)
		for _, w := range waits {
			e.extendLongWait(w, now.Sub(w.since))
		}
	}
}

// lookAtLockWaits returns the present waits, with what was known of them before.
func (e *Engine) lookAtLockWaits(before map[waitAtKey]*watchedWait, now time.Time) map[waitAtKey]*watchedWait {
	waits := map[waitAtKey]*watchedWait{}
	for _, locker := range e.config.Cluster.Lockers() {
		for _, wanted := range locker.Waits {
			name := waitAtKey{locker.Session, base.Key(wanted.Key)}
			w := before[name]
			if w == nil {
				w = &watchedWait{since: now, long: map[base.TxnID]*monitor.LongWait{}}
			}
			w.holders = wanted.Holders
			maps.DeleteFunc(w.long, func(id base.TxnID, _ *monitor.LongWait) bool { return !slices.Contains(w.holders, id) })
			if locker.Session != 0 {
				waits[name] = w
			}
		}
	}
	return waits
}

// recordLongWaits adds to the history the waits that have become long, or have a new holder.
func (e *Engine) recordLongWaits(ctx context.Context, waits map[waitAtKey]*watchedWait, now time.Time) {
	unrecorded := func(w *watchedWait) bool { return now.Sub(w.since) >= longLockWait && len(w.long) < len(w.holders) }
	parties := map[monitor.Party]bool{}
	for name, w := range waits {
		if unrecorded(w) {
			parties[monitor.Party{PID: name.pid}] = true
			for _, holder := range w.holders {
				parties[monitor.Party{Txn: holder}] = true
			}
		}
	}
	version := e.catalog.Current().Version() // before the calls, which may outlast a wait
	sessions := e.identifyAnywhere(ctx, parties)
	for name, w := range waits {
		waiter := sessions[monitor.Party{PID: name.pid}]
		if began := now.Add(-waiter.Running); waiter.Running > 0 && began.After(w.since) {
			w.since = began // The earlier looks saw an earlier statement.
			w.logged = false
		}
		if !unrecorded(w) {
			continue
		}
		for _, holder := range w.holders {
			if w.long[holder] == nil {
				w.long[holder] = &monitor.LongWait{
					Key: []byte(name.key), Began: e.config.WallClock().Add(-time.Since(w.since)), Waited: now.Sub(w.since),
					Catalog: version, Holder: holder, Waiter: waiter, Blocker: sessions[monitor.Party{Txn: holder}],
				}
				e.longWaits.Add(w.long[holder])
			}
		}
	}
}

// extendLongWait notes how long a wait has lasted, and logs it when that is due. The line leaves the row's key out, as the
// slow log leaves parameters out.
func (e *Engine) extendLongWait(w *watchedWait, waited time.Duration) {
	wasLogged := w.logged
	for _, long := range w.long {
		e.longWaits.Extend(long, waited)
		if after := long.Waiter.LogWaitsAfter; wasLogged || after == 0 || waited < after {
			continue
		}
		w.logged = true
		table := ""
		if t := placing.TableOfKey(e.catalog.Current().Snapshot, base.Key(long.Key)); t != nil {
			table = t.Name
		}
		waiter, blocker := long.Waiter, long.Blocker
		e.config.Log.Info("still waiting for a lock", "waited_ms", waited.Milliseconds(), "table", table,
			"pid", waiter.PID, "user", waiter.User, "statement", waiter.Query,
			"blocker_pid", blocker.PID, "blocker_node", blocker.Node, "blocker_user", blocker.User,
			"blocker_application", blocker.Application, "blocker_client", blocker.Client,
			"blocker_state", blocker.State, "blocker_statement", blocker.Query)
	}
}

// identifyAnywhere asks each party's node for its session. If there is no answer, the Activity has only that node.
func (e *Engine) identifyAnywhere(ctx context.Context, parties map[monitor.Party]bool) map[monitor.Party]monitor.Activity {
	byNode := map[base.NodeID][]monitor.Party{}
	for party := range parties {
		node := party.Txn.Gateway.Node
		if party.PID != 0 {
			node = nodeOfProcess(party.PID)
		}
		byNode[node] = append(byNode[node], party)
	}
	sessions := map[monitor.Party]monitor.Activity{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for node, asked := range byNode {
		wg.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
			defer cancel()
			answers := make([]monitor.Activity, len(asked))
			if peers := e.config.Peers; node == e.config.Node || peers == nil {
				answers = e.Identify(asked)
			} else {
				copy(answers, peers.Identify(ctx, node, asked))
			}
			mu.Lock()
			defer mu.Unlock()
			for i, party := range asked {
				answers[i].Node = node
				sessions[party] = answers[i]
			}
		})
	}
	wg.Wait()
	return sessions
}

// Identify returns the session of each of some parties on this node. One that has ended, or is the node's own work, has
// the zero Activity.
func (e *Engine) Identify(parties []monitor.Party) []monitor.Activity {
	pids := map[base.TxnID]uint32{}
	for _, locker := range e.config.Cluster.Lockers() {
		pids[locker.ID] = locker.Session
	}
	sessions := make([]monitor.Activity, len(parties))
	for i, party := range parties {
		if party.PID == 0 {
			party.PID = pids[party.Txn]
		}
		if s := e.sessionList.find(party.PID); s != nil {
			sessions[i] = e.activityOf(s)
		}
	}
	return sessions
}
