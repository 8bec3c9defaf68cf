package session

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// lostNodes is a cluster in which a change of the catalog has to outwait the leases of lost nodes, once the test has set wait.
type lostNodes struct {
	kv.Cluster
	wait atomic.Pointer[func()] // is called in place of each such wait
}

func (c *lostNodes) CatalogLease() kv.CatalogLease {
	return outwaitingLease{c.Cluster.CatalogLease(), c}
}

func (c *lostNodes) outwait() {
	if wait := c.wait.Load(); wait != nil {
		(*wait)()
	}
}

type outwaitingLease struct {
	kv.CatalogLease
	lost *lostNodes
}

func (l outwaitingLease) OutwaitLost(ctx context.Context) error {
	l.lost.outwait()
	return l.CatalogLease.OutwaitLost(ctx)
}

func (l outwaitingLease) Change(writes *kv.Footprint) kv.Guard {
	return outwaitingGuard{l.CatalogLease.Change(writes), l.lost}
}

type outwaitingGuard struct {
	kv.Guard
	lost *lostNodes
}

func (g outwaitingGuard) BeginAttempt(ctx context.Context) (kv.Window, error) {
	g.lost.outwait()
	return g.Guard.BeginAttempt(ctx)
}

// journal/bugs/94960018/ha1-lost-nodes-stop-a-polled-table.md describes this open bug.
func TestAPollerThatWaitsForLostNodesKeepsNoWriterOut(t *testing.T) {
	const poll = "BEGIN; LOCK TABLE events IN SHARE MODE; COMMIT"
	_, db := open(t, "CREATE TABLE events (id bigserial PRIMARY KEY)")
	cluster := &lostNodes{Cluster: db}
	poller := connect(t, newEngine(t, db, cluster))
	pass := func(d time.Duration) {
		db.Advance(d)
		passTicks(t, db) // the leases see the time only at a commit
	}
	pass(time.Minute)
	poller.must(poll)
	pass(3 * time.Second) // the gate is still closed, and is due to be closed again
	gate := []base.Key{catalog.GateKey(committed(t, db, "events").ID)}
	var symptom error
	cluster.wait.Store(new(func() { // package memkv has no shared locks, so no insert would really wait here
		txn := db.Begin(kv.Options{})
		defer txn.Rollback()
		if holders, err := txn.LockedBy(t.Context(), gate); err != nil {
			t.Error(err)
		} else if len(holders) > 0 {
			symptom = errors.New("the poller waits for the lost nodes with the lock of the gate, which all writers need")
		}
	}))
	poller.must(poll)
	cluster.wait.Store(nil)
	knownbug.Expect(t, "HA1", symptom)
}
