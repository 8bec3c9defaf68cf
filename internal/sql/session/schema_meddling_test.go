package session

import (
	"bytes"
	"context"
	"maps"
	"runtime/debug"
	"sync"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
)

// meddling calls a function before each transaction begins, before it commits, and before a catalog is retired.
type meddling struct {
	*memkv.DB
	mu     sync.Mutex
	calls  int
	meddle func()
	before func() // is meddle without the mutex, under which fake time would stand still
}

// meddled returns a session on a node of its own, between whose steps the test can act.
func meddled(t *testing.T, db *memkv.DB) (conn, *meddling) {
	m := &meddling{DB: db}
	e := newEngine(t, m, m)
	e.loadSizes.triesAhead = 0 // so that it takes the steps for busy tables, though the test's are at rest
	return connect(t, e), m
}

// discarding reports whether the caller is the background task that discards dropped tables and indexes. It runs at
// any time, even after its statement has returned, so its transactions are not steps of a schema change.
func discarding() bool { return bytes.Contains(debug.Stack(), []byte("/retention.Discard(")) }

func (m *meddling) step() {
	if discarding() {
		return
	}
	if m.before != nil {
		m.before()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.meddle != nil {
		m.calls++
		m.meddle()
	}
}

func (m *meddling) Begin(options kv.Options) kv.FullTxn {
	m.step()
	return meddledTxn{m.DB.Begin(options), m}
}

func (m *meddling) RaiseBarrier(ctx context.Context, span base.Span, before base.Timestamp) error {
	m.step()
	return m.DB.RaiseBarrier(ctx, span, before)
}

type meddledTxn struct {
	kv.FullTxn
	db *meddling
}

func (t meddledTxn) Commit(ctx context.Context) error {
	t.db.step()
	return t.FullTxn.Commit(ctx)
}

func scanAll(db kv.DB, span base.Span) (all []kv.Pair) {
	for txn := db.Begin(kv.Options{}); !span.Empty(); {
		var page []kv.Pair
		page, span, _ = txn.Scan(context.Background(), span, 0, false)
		all = append(all, page...)
	}
	return all
}

// checkIndexes compares the stored entries of each index with those of the stored rows.
func checkIndexes(c conn, db kv.DB, name string) {
	c.t.Helper()
	c.must("SELECT FROM pg_class") // for a fresh catalog
	table, _ := c.Scope().FindRelation("", name)
	if table.PendingElements != nil {
		c.t.Errorf("%s still has trials", name)
	}
	for _, index := range table.Indexes {
		p, err := plan.Backfill(c.Scope(), table, index)
		if err != nil || index.Building {
			c.t.Fatalf("%s is not built: %v", index.Name, err)
		}
		got, want, indexer := map[base.Key]string{}, map[base.Key]string{}, exec.NewIndexer(p, exec.Context{Env: &c.env, Session: c.Session})
		for _, entry := range scanAll(db, index.EntrySpan()) {
			got[entry.Key] = string(entry.Row)
		}
		checkRecords(c, db, table, index)
		for _, r := range scanAll(db, table.Primary.Span()) {
			keys, value, _ := indexer.Entries(r)
			for _, key := range keys {
				if want[key] != "" {
					c.t.Errorf("%s has let in a duplicate", index.Name)
				}
				want[key] = string(value)
			}
		}
		if !maps.Equal(got, want) {
			c.t.Errorf("%s has %d entries, which are not the %d of its rows", index.Name, len(got), len(want))
		}
	}
}

// committed returns a table as the catalog now has it, without telling any node.
func committed(t *testing.T, db kv.DB, name string) *catalog.Table {
	current, err := catalog.NewStore(db, nil).Reload(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	table, _ := current.Relation(catalog.PublicSchema, name)
	return table
}
