package subscription_test

import (
	"os/exec"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/localcluster"
)

// whileStopped crashes the source, runs a script in which $1 is its folder, and starts it again.
func (p *pair) whileStopped(script string) {
	p.Helper()
	p.postgres.Stop(localcluster.PostgresPrimary)
	if output, err := exec.Command("sh", "-ec", script, "sh", p.postgres.PrimaryDir()).CombinedOutput(); err != nil {
		p.Fatalf("%v: %s", err, output)
	}
	p.check(p.postgres.RestartPrimary(p.Context()))
}

// The subscription is disabled until the new log is longer than the old, so it never sees one that is too short.
func TestASubscriptionStopsIfItsSourceHasLostCommits(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY)")
	p.from.must("CREATE PUBLICATION p FOR TABLE t; CREATE TABLE other (id int)")
	p.from.must("CREATE PUBLICATION q FOR TABLE t; CREATE PUBLICATION r")
	for _, test := range []struct {
		lost                  string
		promotes, republishes bool
	}{{lost: "other", promotes: true}, {lost: "t", promotes: true}, {lost: "t"}, {lost: "t", republishes: true}} {
		p.Logf("%+v", test)
		p.subscribe()
		p.from.must("INSERT INTO t VALUES (0)")
		p.whileStopped(`cp -a "$1" "$1.copy"`)
		p.from.must("INSERT INTO " + test.lost + " SELECT generate_series(1, 1000)")
		p.compare("t")
		p.to.must("ALTER SUBSCRIPTION s DISABLE")
		if test.republishes {
			p.to.must("ALTER SUBSCRIPTION s SET PUBLICATION q WITH (refresh = false)")
			p.to.must("ALTER SUBSCRIPTION s ADD PUBLICATION r WITH (refresh = false)")
		}
		const putBack = `rm -r "$1"; mv "$1.copy" "$1"`
		if test.promotes {
			p.whileStopped(putBack + `; touch "$1/standby.signal"`)
			p.from.expect("SELECT pg_promote()", "t")
		} else {
			p.whileStopped(putBack)
		}
		p.from.must("INSERT INTO t VALUES (-1)")
		p.from.must("INSERT INTO other SELECT generate_series(1, 50000)")
		p.to.must("ALTER SUBSCRIPTION s ENABLE")
		if test.lost == "t" {
			p.awaitError("has gone back")
			p.to.must("ALTER SUBSCRIPTION s ENABLE")
			p.awaitError("has gone back")
		} else {
			p.compare("t")
		}
		p.to.must("DROP SUBSCRIPTION s")
		p.both("TRUNCATE t")
	}
}

// copyOnlyT has the subscription copy t and stop. The copy of a second table keeps the stream from beginning.
func (p *pair) copyOnlyT() {
	p.Helper()
	blocker, err := pgconn.Connect(p.Context(), p.to.dsn)
	p.check(err)
	p.check(blocker.Exec(p.Context(), "BEGIN; LOCK TABLE slow IN SHARE MODE").Close())
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.to.await("SELECT bool_or(srsubstate = 's') FROM pg_subscription_rel")
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.to.expect("SELECT srsubstate IN ('s', 'r') FROM pg_subscription_rel WHERE srrelid = 'slow'::regclass", "f")
	p.check(blocker.Exec(p.Context(), "ROLLBACK").Close())
	p.check(blocker.Close(p.Context()))
}

func TestASubscriptionStopsIfItsSourceHasLostCopiedRows(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE slow (id int PRIMARY KEY)")
	p.from.must(`INSERT INTO slow VALUES (1); CREATE TABLE other (id int);
		CREATE PUBLICATION p FOR TABLE t, slow; CREATE PUBLICATION q FOR TABLE t, slow`)
	const putBack, crash = `rm -r "$1"; mv "$1.copy" "$1"`, `rm -r "$1.copy"`
	const insert, filler = "INSERT INTO t VALUES (1)", "INSERT INTO other SELECT generate_series(1, 1000)"
	for _, test := range []struct {
		before, fault, after string // the copy
		stops, republishes   bool
	}{
		{before: insert, fault: putBack, after: filler, stops: true},
		{before: filler, fault: putBack, after: insert, stops: true}, // at a position that the copy seems to have
		{before: insert, fault: crash, after: "INSERT INTO t VALUES (2)"},
		{before: insert, fault: putBack, after: filler, stops: true, republishes: true},
		{before: insert, fault: crash, after: "DROP PUBLICATION p; INSERT INTO t VALUES (2)", republishes: true},
	} {
		p.Logf("%+v", test)
		p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (enabled = false, disable_on_error)")
		p.whileStopped(`cp -a "$1" "$1.copy"`)
		p.from.must(test.before)
		p.copyOnlyT()
		if test.republishes {
			p.to.must("ALTER SUBSCRIPTION s SET PUBLICATION q WITH (refresh = false)")
		}
		p.whileStopped(test.fault)
		p.from.must(test.after)
		p.from.must("INSERT INTO other SELECT generate_series(1, 50000)")
		p.to.must("ALTER SUBSCRIPTION s ENABLE")
		p.to.await("SELECT bool_and(srsubstate = 'r' OR NOT subenabled) FROM pg_subscription_rel, pg_subscription")
		goesOn := p.to.must("SELECT subenabled FROM pg_subscription") == "t"
		switch {
		case goesOn == test.stops:
			t.Fatalf("the subscription goes on: %t", goesOn)
		case goesOn:
			p.compare("t", "slow")
		default:
			p.awaitError("has gone back")
			p.to.must("ALTER SUBSCRIPTION s ENABLE")
			p.awaitError("has gone back")
		}
		p.to.must("DROP SUBSCRIPTION s")
		p.to.must("TRUNCATE t, slow")
		p.from.must("TRUNCATE t")
	}
}

// The slot has moved past the row before its table was followed, so only a marker can stand for it.
func TestASubscriptionStopsIfItsSourceHasLostRowsOfATableThatItDidNotFollowYet(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE added (id int PRIMARY KEY)")
	p.from.must("CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE added; CREATE TABLE other (id int)")
	p.subscribe()
	p.whileStopped(`cp -a "$1" "$1.copy"`)
	p.from.must("INSERT INTO added VALUES (1)")
	p.compare()
	p.to.must("ALTER SUBSCRIPTION s ADD PUBLICATION q")
	p.to.await("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.whileStopped(`rm -r "$1"; mv "$1.copy" "$1"`)
	p.from.must("INSERT INTO other SELECT generate_series(1, 50000)")
	p.from.must("INSERT INTO t VALUES (1)")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.to.await("SELECT NOT subenabled OR EXISTS (TABLE t) FROM pg_subscription")
	p.to.expect("SELECT subenabled FROM pg_subscription", "f")
	p.awaitError("has gone back")
}

// The source goes back between two copies, so the second copy's marker is in its log, and the first one's is not.
func TestALaterCopyDoesNotHideTheLossOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE slow (id int PRIMARY KEY)")
	p.from.must("INSERT INTO slow VALUES (1); CREATE TABLE other (id int); CREATE PUBLICATION p FOR TABLE t, slow")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (enabled = false, disable_on_error)")
	p.whileStopped(`cp -a "$1" "$1.copy"`)
	p.from.must("INSERT INTO t VALUES (1)")
	p.copyOnlyT()
	p.whileStopped(`rm -r "$1"; mv "$1.copy" "$1"`)
	p.from.must("INSERT INTO other SELECT generate_series(1, 50000)")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.awaitError("the marker that a copy left")
}

// A source that is put back may lose any transaction that had nothing for the subscription. The role is no superuser.
func TestASubscriptionGoesOnIfItsSourceHasLostOnlyMessages(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY)")
	p.from.must(`CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q FOR TABLE t;
		CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON t TO reader;
		ALTER ROLE reader SET default_transaction_read_only = on`)
	p.connection = " CONNECTION '" + p.from.dsn + "&user=reader' "
	p.subscribe()
	for _, publication := range []string{"p", "q"} {
		p.from.must("INSERT INTO t SELECT count(*) FROM t")
		p.whileStopped(`cp -a "$1" "$1.copy"`)
		p.compare("t") // which writes a message
		p.to.must("ALTER SUBSCRIPTION s DISABLE")
		p.to.must("ALTER SUBSCRIPTION s SET PUBLICATION " + publication + " WITH (refresh = false)")
		p.whileStopped(`rm -r "$1"; mv "$1.copy" "$1"`)
		p.from.must("SELECT pg_logical_emit_message(true, 'other', repeat('x', 5000))")
		p.to.must("ALTER SUBSCRIPTION s ENABLE")
		p.from.must("INSERT INTO t SELECT count(*) FROM t")
		p.compare("t")
	}
}

// A standby cannot be given a marker, so nothing would show that it has lost the rows of a copy.
func TestASubscriptionCopiesNothingFromAStandby(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY)")
	p.from.must("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (enabled = false)")
	p.whileStopped(`touch "$1/standby.signal"`)
	p.to.refuses("CREATE SUBSCRIPTION other"+p.connection+"PUBLICATION p WITH (create_slot = false)", "55000")
	p.to.refuses("ALTER SUBSCRIPTION s REFRESH PUBLICATION", "55000")
	p.from.expect("SELECT pg_promote()", "t")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.compare("t")
}
