package session

import (
	"context"
	"sync/atomic"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// stoppable is a cluster whose node may have been stopped with its clock. Its lease on the catalog then seems to hold,
// but it finds no witness for any moment since.
type stoppable struct {
	kv.Cluster
	stopped *atomic.Bool
}

func (s stoppable) CatalogLease() kv.CatalogLease {
	return stoppableLease{s.Cluster.CatalogLease(), s.stopped}
}

type stoppableLease struct {
	kv.CatalogLease
	stopped *atomic.Bool
}

const beforeTheStop, afterTheStop = base.LongAgo + 1, base.LongAgo + 2

func (l stoppableLease) Moment() base.Moment {
	if l.stopped.Load() {
		return afterTheStop
	}
	return beforeTheStop
}

func (l stoppableLease) Witness(_ context.Context, moment base.Moment) error {
	if moment == afterTheStop && l.stopped.Load() {
		return kv.ErrUnavailable
	}
	return nil
}

func TestNothingThatRestsOnTheCatalogIsAnsweredWithoutWitnesses(t *testing.T) {
	db, stopped := memkv.New(), new(atomic.Bool)
	admin := connect(t, newEngine(t, db, stoppable{db, stopped}))
	admin.must(`CREATE USER app; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0);
		CREATE SEQUENCE s; GRANT ALL ON t, s TO app;
		CREATE FUNCTION secret() RETURNS text LANGUAGE sql AS $$SELECT 'secret'$$;
		CREATE FUNCTION decline() RETURNS void LANGUAGE plpgsql AS $$BEGIN
			PERFORM FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET v = 1 WHERE id = 1; RAISE 'secret'; END$$`)
	const refused = "ERROR 57P03"
	for _, c := range []struct{ before, after, want string }{
		{"SELECT secret()", "SELECT secret()", refused},
		{"BEGIN", "SELECT secret()", refused},
		{"BEGIN; SELECT secret()", "SELECT secret()", refused},
		{"BEGIN; SELECT nextval('s')", "SELECT nextval('s')", refused},
		{"SELECT 1", "INSERT INTO t VALUES (100 + nextval('s'), 0)", refused},
		{"SELECT 1", "INSERT INTO t SELECT 2, 0 WHERE secret() IS NULL", refused}, // it expects to write, and does not
		{"SELECT 1", "BEGIN; UPDATE t SET v = v + 1 WHERE id = 1; SELECT secret(); ROLLBACK", refused},
		{"SELECT 1", "SELECT decline()", refused},
		{"SELECT 1", "SELECT FROM missing", refused},
		{"SELECT 1", "UPDATE t SET v = v + 1 WHERE id = 1", "UPDATE 1"}, // its commit asks, beside its prepares
	} {
		app := connectAs(t, admin.engine, "app")
		app.must(c.before)
		stopped.Store(true)
		app.expect(c.after, c.want)
		stopped.Store(false)
		app.must("ROLLBACK")
	}

	stopped.Store(true)
	admin.must("SELECT 1", "SELECT pid FROM pg_stat_activity")
	if _, err := admin.engine.Credentials(t.Context(), "app"); err == nil {
		t.Error("a password is checked without witnesses")
	}
}

// sharingTrips is a database in which a transaction that would ask witnesses of its own gets no timestamp.
type sharingTrips struct {
	kv.DB
	strict *atomic.Bool
}

func (db sharingTrips) Begin(options kv.Options) kv.FullTxn {
	if options.Began == 0 && db.strict.Load() {
		return timeless{db.DB.Begin(options)}
	}
	return db.DB.Begin(options)
}

type timeless struct{ kv.FullTxn }

func (timeless) Snapshot(context.Context, base.Timestamp) (base.Timestamp, error) {
	return 0, kv.ErrTooLarge // which nobody tries again
}

// Such a trip would make an exact commit late, and a member of a group would make it in its turn.
func TestAWholeTransactionMakesNoSecondTripToTheWitnesses(t *testing.T) {
	db, strict := memkv.New(), new(atomic.Bool)
	c := connect(t, newEngine(t, sharingTrips{db, strict}, db))
	c.must("CREATE TABLE t (id int PRIMARY KEY, v bigint); INSERT INTO t VALUES (1, 0)", "NOTIFY paid")
	strict.Store(true)
	defer strict.Store(false)
	c.must("UPDATE t SET v = v + 1 WHERE id = 1; NOTIFY paid")
	c.must("UPDATE t SET v = txid_current() WHERE id = 1")
}
