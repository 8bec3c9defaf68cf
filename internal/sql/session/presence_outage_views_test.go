package session

import (
	"context"
	"sync/atomic"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// outage is a cluster whose lease on the catalog can be made to fail, as it does without a majority.
type outage struct {
	kv.Cluster
	begun *atomic.Bool
}

func (o outage) CatalogLease() kv.CatalogLease { return outageLease{o.Cluster.CatalogLease(), o.begun} }

type outageLease struct {
	kv.CatalogLease
	begun *atomic.Bool
}

func (l outageLease) Confirm(ctx context.Context, at base.Timestamp, reads *kv.Footprint) (*kv.Footprint, error) {
	if l.begun.Load() {
		return nil, kv.ErrUnavailable
	}
	return l.CatalogLease.Confirm(ctx, at, reads)
}

func TestTheViewsOfSessionsAndLocksAnswerAdminInAnOutage(t *testing.T) {
	db, begun := memkv.New(), new(atomic.Bool)
	admin := connect(t, newEngine(t, db, outage{db, begun}))
	admin.must("CREATE USER app; CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION fee() RETURNS int RETURN 1")
	app := connectAs(t, admin.engine, "app")
	begun.Store(true)
	for _, query := range []string{
		"SELECT pid, usename, pg_blocking_pids(pid), now() - query_start FROM pg_stat_activity",
		"SELECT pid, relation::regclass, row_key FROM pg_locks WHERE locktype = 'tuple'",
		"SELECT pg_terminate_backend(2097153)",
	} {
		admin.must(query, query)
		app.expect(query, "ERROR 57P03") // its rights may have changed
	}
	admin.expect("SELECT fee() FROM pg_stat_activity", "ERROR 57P03")
	admin.expect("SELECT relname FROM pg_locks, pg_class", "ERROR 57P03")
	admin.expect("SELECT FROM pg_locks; SELECT FROM t", "SELECT 0; ERROR 57P03")
}

func TestAQueryOfSessionsSeesTheLatestSchemaWhileTheLeaseHolds(t *testing.T) {
	const query = "SELECT to_regclass('t') IS NULL FROM pg_stat_activity LIMIT 1"
	here, db := open(t, "CREATE TABLE t (id int PRIMARY KEY)")
	there := connect(t, newEngine(t, db, db))
	before := there.ask(query)
	here.must("DROP TABLE t")
	if after := there.ask(query); after == before {
		t.Errorf("another node still answers %s", after)
	}
}
