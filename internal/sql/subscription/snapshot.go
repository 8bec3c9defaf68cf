package subscription

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// This file keeps the snapshot of the first copy alive. The source keeps a snapshot for as long as some transaction has it,
// and any of those can export it again. So one node in each region holds such a transaction, for the next worker.

// exported names a snapshot at the source, which has the transactions that committed below Since.
type exported struct {
	Name  string
	Since lsn
}

// inPageOrder has a query of some pages return the same rows in the same order, whenever it is run.
const inPageOrder = `SET LOCAL synchronize_seqscans = off; SET LOCAL max_parallel_workers_per_gather = 0;
	SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off; SET LOCAL enable_bitmapscan = off`

// withoutTimeout turns off a setting that only version 17 and later have.
const withoutTimeout = "SELECT set_config(name, '0', true) FROM pg_settings WHERE name = 'transaction_timeout'"

var errSnapshotEnded = sqlerr.New(sqlerr.ConnectionFailure, "the publisher has refused the snapshot of the copy")

// join returns a connection that is in a transaction at a snapshot, and the name under which that exports it.
func (w *worker) join(ctx context.Context, snapshot exported) (source, exported, error) {
	from, err := connect(ctx, w.def.Connection, w.meta.Name, false)
	if err != nil {
		return from, snapshot, err
	}
	return from.enter(ctx, snapshot)
}

// enter is join for a connection that is open. It closes that if it fails.
func (s source) enter(ctx context.Context, snapshot exported) (source, exported, error) {
	rows, err := s.query(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+
		literal(snapshot.Name)+"; "+inPageOrder+"; "+withoutTimeout+"; SELECT pg_catalog.pg_export_snapshot()")
	if err != nil {
		s.close()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.SeverityUnlocalized == "ERROR" {
			return s, snapshot, fmt.Errorf("%w: %v", errSnapshotEnded, err)
		}
		return s, snapshot, sourceError(ctx, "could not import the snapshot", err)
	}
	return s, exported{string(rows[0][0]), snapshot.Since}, nil
}

// joinNew is join for a snapshot of the present, which a temporary slot exports.
func (w *worker) joinNew(ctx context.Context) (_ source, snapshot exported, _ error) {
	exporter, err := connect(ctx, w.def.Connection, w.meta.Name, true)
	if err != nil {
		return source{}, snapshot, err
	}
	defer exporter.close()
	from, err := connect(ctx, w.def.Connection, w.meta.Name, false) // first, so that it can lock a table the sooner
	if err != nil {
		return source{}, snapshot, err
	}
	name := fmt.Sprintf("pg_%d_sync_%d", w.meta.ID, rand.Uint64())
	if snapshot.Since, snapshot.Name, err = exporter.createSlot(ctx, name, true); err != nil {
		from.close()
		return source{}, snapshot, err
	}
	return from.enter(ctx, snapshot)
}

// keptSnapshots returns what the keepers have last said, the newest first. Some may be gone.
func (w *worker) keptSnapshots(ctx context.Context) ([]exported, error) {
	kept, err := kv.View(w.DB, func(txn kv.Txn) ([]exported, error) { return readAll[exported](ctx, txn, w.keys.kept("")) })
	slices.SortStableFunc(kept, func(a, b exported) int { return int(b.Since) - int(a.Since) })
	return kept, err
}

// regionToKeepFor returns this node's region if it is the first live node there, and otherwise nothing.
func (n *Node) regionToKeepFor() string {
	firsts := map[string]base.NodeID{}
	var own string
	for _, node := range n.Cluster.Nodes() {
		if first := firsts[node.Region]; node.Live && (first == 0 || node.ID < first) {
			firsts[node.Region] = node.ID
		}
		if node.ID == n.ID {
			own = node.Region
		}
	}
	if firsts[own] != n.ID {
		return ""
	}
	return own
}

// keep holds the snapshot of a copy that is under way, if there is one, until no table needs it. It has no epoch.
func (w *worker) keep(ctx context.Context) error {
	region := w.regionToKeepFor()
	if region == "" {
		return nil
	}
	held, err := w.lookAtCopy(ctx)
	if err != nil || !w.needs(held.Snapshot) {
		return err
	}
	from, own, err := w.join(ctx, held.Snapshot)
	if err != nil {
		return err
	}
	defer from.close()
	err = kv.Update(ctx, w.DB, func(txn kv.Txn) error {
		var epoch uint64
		err := read(ctx, txn, slot{w.keys.epoch(), &epoch})
		if epoch != 0 { // or else the subscription has been dropped
			put(txn, w.keys.kept(region), own)
		}
		return err
	})
	for err == nil && w.needs(own) && sleep.For(ctx, renewEvery) == nil {
		_ = w.readDefinition(ctx) // an outage is just when the snapshot must be kept
		_, err = from.query(ctx, "SELECT")
	}
	return err
}

// lookAtCopy returns the claim. If that has a snapshot, it also reads the definition.
func (w *worker) lookAtCopy(ctx context.Context) (claim, error) {
	held, err := kv.View(w.DB, func(txn kv.Txn) (c claim, _ error) {
		err := read(ctx, txn, slot{w.keys.claim(), &c})
		return c, err
	})
	if err != nil || held.Snapshot.Name == "" {
		return held, err
	}
	return held, w.readDefinition(ctx)
}

func (w *worker) readDefinition(ctx context.Context) error {
	def, err := kv.View(w.DB, func(txn kv.Txn) (d definition, _ error) {
		err := read(ctx, txn, slot{w.keys.definition(), &d})
		return d, err
	})
	if err == nil {
		w.def = def
	}
	return err
}

// needs is false for a disabled subscription, which must not keep the source from vacuuming.
func (w *worker) needs(snapshot exported) bool {
	return w.def.Enabled && slices.ContainsFunc(w.unfinishedTables(), func(t *tableCopy) bool {
		return w.def.Tables[t.id].Since == snapshot.Since
	})
}

// forgetSnapshots keeps unfinished copies from going on, even if some keeper has yet to see the subscription disabled.
func (d *definition) forgetSnapshots() {
	for id, m := range d.Tables {
		if m.State != stateCopied {
			m.Since = 0
			d.Tables[id] = m
		}
	}
}
