package session

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// losing is a cluster whose timestamps are not past until someone waits for them. It may lose its locks meanwhile.
type losing struct {
	*memkv.DB
	loses, lost bool
}

func (l *losing) AwaitPast(context.Context, base.Timestamp) error {
	l.lost = l.loses
	return nil
}

func (l *losing) Begin(options kv.Options) kv.FullTxn { return losingTxn{l.DB.Begin(options), l} }

type losingTxn struct {
	kv.FullTxn
	cluster *losing
}

func (t losingTxn) LockedBy(ctx context.Context, keys []base.Key) (map[base.Key]base.TxnID, error) {
	if t.cluster.lost {
		return nil, nil
	}
	return t.FullTxn.LockedBy(ctx, keys)
}

// Until then a writer could get in, and commit below the snapshot.
func TestLockTableMustHaveItsLockUntilItsSnapshotIsPast(t *testing.T) {
	_, db := open(t, threeRows)
	cluster := &losing{DB: db}
	c := connect(t, newEngine(t, cluster, cluster))
	c.must("BEGIN", "LOCK TABLE t", "COMMIT", "BEGIN")
	cluster.loses = true
	c.expect("LOCK TABLE t", "ERROR 40001")
}

// The second engine is a node that starts after the closing.
func TestOnlyTheWritersOfATableThatHasBeenLockedAskAfterItsGate(t *testing.T) {
	locker, db := open(t, threeRows, "CREATE TABLE locked (id int PRIMARY KEY)")
	locker.must("BEGIN")
	locked, err := locker.Scope().FindTable("public", "locked")
	if err == nil { // the clock of memkv never gets far enough for LOCK TABLE to do that
		_, err = locker.engine.ordering.WriteClosings(t.Context(), []catalog.ID{locked.ID})
	}
	if err != nil {
		t.Fatal(err)
	}
	c := connect(t, newEngine(t, db, db))
	locker.must("COMMIT", "CREATE TABLE later (id int PRIMARY KEY)")
	c.must("SELECT FROM later")
	for _, table := range []string{"t", "later", "locked"} {
		got := cost(db, func() { c.must("INSERT INTO " + table + " (id) VALUES (77)") })
		if asked := got.Trips > 1; asked != (table == "locked") {
			t.Errorf("the first INSERT into %s cost %+v", table, got)
		}
	}
}
