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

// lastMoments notes the moment after which each transaction is to commit.
type lastMoments struct {
	kv.DB
	latest **kv.Unwitnessed
}

func (db lastMoments) Begin(options kv.Options) kv.FullTxn {
	if options.Unwitnessed == nil {
		return db.DB.Begin(options)
	}
	*db.latest = options.Unwitnessed
	return &tellingTxn{db.DB.Begin(options), options.Unwitnessed, map[base.Key]bool{}}
}

// tellingTxn is told something by each scan, and by its first operation on a key that is not an insert.
type tellingTxn struct {
	kv.FullTxn
	unwitnessed *kv.Unwitnessed
	known       map[base.Key]bool
}

func (t *tellingTxn) Do(ctx context.Context, ops []kv.Op) error {
	for _, op := range ops {
		t.unwitnessed.Told = t.unwitnessed.Told || op.Kind != kv.Absent && !t.known[op.Key]
		t.known[op.Key] = true
	}
	return t.FullTxn.Do(ctx, ops)
}

func (t *tellingTxn) Read(ctx context.Context, q kv.Query) (kv.Page, error) {
	t.unwitnessed.Told = true
	return t.FullTxn.Read(ctx, q)
}

func TestOnlyAStatementThatShowsNothingStoredLeavesItsWitnessesToTheCommit(t *testing.T) {
	db, stopped := memkv.New(), new(atomic.Bool)
	var unwitnessed *kv.Unwitnessed
	admin := connect(t, newEngine(t, lastMoments{db, &unwitnessed}, stoppable{db, stopped}))
	admin.must(`CREATE USER app; CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v < 9)); INSERT INTO t VALUES (1, 0), (2, 0);
		CREATE TABLE u (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), v int); GRANT ALL ON t, u TO app;
		CREATE FUNCTION secret() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT v FROM t WHERE id = 1); END$$`)
	const refused = "ERROR 57P03"
	for statement, want := range map[string]string{
		"UPDATE t SET v = 1 WHERE id = 1":                                               "UPDATE 1",
		"DELETE FROM t WHERE id = 1":                                                    "DELETE 1",
		"INSERT INTO u (v) VALUES (7) RETURNING v":                                      "7; INSERT 0 1",
		"UPDATE t SET v = 1 WHERE id = 2":                                               refused,
		"UPDATE t SET v = 1 WHERE id = 3":                                               refused,
		"UPDATE t SET v = 1 WHERE v = 5":                                                refused,
		"UPDATE t SET v = v + 9 WHERE id = 1":                                           refused, // its error shows the row
		"UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v":                               refused,
		"DELETE FROM t WHERE id = 1 RETURNING v":                                        refused,
		"SELECT v FROM t WHERE id = 1":                                                  refused,
		"SELECT v FROM t WHERE id = 3":                                                  refused,
		"SELECT v / (2 - id) FROM t":                                                    refused,
		"SELECT repeat('x', 1000) FROM t, generate_series(1, 5000)":                     refused, // which would be streamed
		"SELECT v FROM t WHERE id = 1 FOR UPDATE":                                       refused,
		"INSERT INTO t VALUES (2, 0)":                                                   refused,
		"INSERT INTO u (v) VALUES (secret())":                                           refused,
		"INSERT INTO u (v) SELECT v FROM t WHERE id = 1 RETURNING v":                    refused,
		"INSERT INTO u (v) VALUES (1) RETURNING (SELECT v FROM t WHERE id = 1)":         refused,
		"INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET id = 1 RETURNING v": refused,
	} {
		app := connectAs(t, admin.engine, "app")
		app.must("BEGIN", "SELECT v FROM t WHERE id = 1 FOR UPDATE")
		stopped.Store(true)
		app.expect(statement, want)
		if want != refused && unwitnessed.Moment != afterTheStop {
			t.Errorf("%s has not left its witnesses to the commit", statement)
		}
		stopped.Store(false)
		app.must("ROLLBACK")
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
