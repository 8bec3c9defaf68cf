package session

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// withoutHistory is a cluster that has collected all old versions.
type withoutHistory struct{ *memkv.DB }

func (withoutHistory) Changes(context.Context, kv.ChangeQuery) (kv.ChangePage, error) {
	return kv.ChangePage{}, kv.ErrTooOld
}

func TestAnUnsafeRecoveryReleasesWhatASubscriptionWithholds(t *testing.T) {
	for hasHistory, rows := range map[bool]string{true: "1", false: "0"} {
		c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE)", "INSERT INTO t VALUES (1, 1)",
			"CREATE TABLE other (id int)", "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)")
		ctx := t.Context()
		err := c.engine.editCatalog(ctx, func(_ kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
			table, _ := in.Relation(catalog.PublicSchema, "t")
			table = table.Clone()
			table.Withholding = &catalog.Withholding{
				Subscription: catalog.Get[*catalog.Database](in, c.database).Subscriptions[0].ID,
			}
			return in.With(table), nil
		})
		part := func(txn kv.Txn) error {
			all, err := kv.ScanAll(ctx, txn, c.rowsOf("t"))
			txn.Put(all[0].Key, nil)
			return err
		}
		if err := errors.Join(err, kv.Update(ctx, db, part)); err != nil {
			t.Fatal(err)
		}
		c.lose(db, c.rowsOf("other"), "INSERT INTO other VALUES (1)")
		c.settle()
		c.expect("INSERT INTO other VALUES (2)", "INSERT 0 1")
		c.expect("ALTER TABLE t RENAME TO u", "ERROR 55006")

		node := c.engine.subscriptions()
		if !hasHistory {
			node.Cluster = withoutHistory{db}
		}
		var workers sync.WaitGroup
		t.Cleanup(workers.Wait)
		workers.Go(func() { node.Watch(ctx) })
		for began := time.Now(); len(c.engine.catalog.Current().Withheld()) > 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				t.Fatal("the table stays withheld")
			}
		}
		c.settle()
		c.expectNoDoubts()
		c.expect("SELECT count(*) FROM t WHERE v = 1", rows+"; SELECT 1")
		c.expect("INSERT INTO t VALUES (2, 2)", "INSERT 0 1")
	}
}
