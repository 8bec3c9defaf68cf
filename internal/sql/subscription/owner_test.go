package subscription_test

import (
	"testing"
)

// subscribedByAnother returns a pair whose subscription belongs to the superuser "former".
func subscribedByAnother(t *testing.T) *pair {
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY)")
	p.from.must("CREATE PUBLICATION p FOR ALL TABLES")
	p.to.must("CREATE ROLE former LOGIN SUPERUSER")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error, enabled = false)")
	p.to.must("ALTER SUBSCRIPTION s OWNER TO former")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.compare()
	p.from.must("INSERT INTO t VALUES (1)")
	p.compare("t")
	return p
}

func TestASubscriptionStopsWhenItsOwnerLosesItsRights(t *testing.T) {
	t.Parallel()
	p := subscribedByAnother(t)
	p.to.must("ALTER ROLE former NOSUPERUSER")
	p.from.must("INSERT INTO t VALUES (2)")
	p.to.await("SELECT NOT subenabled OR EXISTS (SELECT FROM t WHERE id = 2) FROM pg_subscription")
	if p.to.must("SELECT count(*) FROM t") != "1" {
		t.Error("it has gone on writing")
	}
}

func TestReassignOwnedMovesASubscription(t *testing.T) {
	t.Parallel()
	p := subscribedByAnother(t)
	p.to.must("REASSIGN OWNED BY former TO admin")
	p.to.must("DROP ROLE former")
	p.from.must("INSERT INTO t VALUES (2)")
	p.compare("t")
	p.from.must("TRUNCATE t")
	p.compare("t")
}
