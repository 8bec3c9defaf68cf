package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/slowtest"
)

// speculating returns a session once the node's whole transactions speculate, which they do not just after a schema change.
func (n *testNode) speculating() openSession {
	s := n.openSession()
	eventually(n.t, func() error {
		before := n.metric("speculations_total")
		s.ends("BEGIN; SELECT FROM rows WHERE id = 99 FOR UPDATE; UPDATE rows SET v = v * 1 WHERE id = 99; COMMIT", "")
		if n.metric("speculations_total") == before {
			return errors.New("it has not speculated")
		}
		return nil
	})
	return s
}

// A deposit holds the row, which has too little for the payment until that commits.
func TestAPaymentThatIsSentWholeWaitsForTheLockBeforeItDeclines(t *testing.T) {
	const decline = "IF (SELECT v FROM rows WHERE id = a) < 500 THEN RAISE 'no funds'; END IF"
	for name, c := range map[string]struct{ body, want string }{
		"FOR UPDATE":      {"PERFORM FROM rows WHERE id = a FOR UPDATE; " + decline, ""},
		"FOR SHARE":       {"PERFORM FROM rows WHERE id = a FOR SHARE; " + decline, ""},
		"a sharer writes": {"PERFORM FROM rows WHERE id = a FOR SHARE; UPDATE rows SET v = (SELECT v FROM rows WHERE id = a) WHERE id = 50", ""},
		"it has scanned":  {"PERFORM FROM rows WHERE id < 2 FOR SHARE; INSERT INTO rows VALUES (-1, 0)", ""},
		"it only shares":  {"PERFORM FROM rows WHERE id = 3; PERFORM FROM rows WHERE id = a FOR SHARE", ""},
		"FOR KEY SHARE":   {"PERFORM FROM rows WHERE id = 2 FOR KEY SHARE; IF FOUND THEN INSERT INTO rows VALUES (-1, 0); END IF", ""},
		"an advisory one": {"PERFORM pg_advisory_xact_lock(a); " + decline, ""},
		"a CHECK":         {"UPDATE rows SET v = v - 500 WHERE id = a", ""},
		"a duplicate":     {"PERFORM FROM rows WHERE id = 2; INSERT INTO rows VALUES (2, 0)", ""},
		"NOWAIT":          {"PERFORM FROM rows WHERE id = a FOR UPDATE NOWAIT; " + decline, "55P03"},
		"a try":           {"IF NOT pg_try_advisory_xact_lock(a) THEN RAISE lock_not_available; END IF; " + decline, "55P03"},
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			n.run("ALTER TABLE rows ADD CHECK (v >= 0)",
				"CREATE FUNCTION pay(a int) RETURNS void LANGUAGE plpgsql AS $$BEGIN "+c.body+"; END$$")
			n.openSession("BEGIN", "SELECT FROM rows WHERE id = 9 FOR KEY SHARE", "COMMIT")
			payer := n.speculating()
			deposit := n.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)", "SELECT FROM rows WHERE id = 1 FOR UPDATE",
				"UPDATE rows SET v = 1000 WHERE id = 1", "DELETE FROM rows WHERE id = 2")
			if c.want != "" {
				payer.ends("SELECT pay(1)", c.want)
				return
			}
			paid := payer.later("SELECT pay(1)")
			eventually(t, func() error {
				if len(paid) == 0 && n.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" {
					return errors.New("the payment neither waits nor ends")
				}
				return nil
			})
			hasPassed := len(paid) > 0
			deposit.ends("COMMIT", "")
			if got := <-paid; got != "SELECT 1" || hasPassed {
				t.Errorf("the payment got %s; it has passed the lock: %v", got, hasPassed)
			}
		})
	}
}

func TestASharerThatIsSentWholeWaitsForAnOpenAddition(t *testing.T) {
	for name, share := range map[string]string{
		"it writes":     "INSERT INTO rows SELECT -1, v FROM rows WHERE id = 1 AND v = 1 FOR SHARE",
		"it only reads": "SELECT FROM rows WHERE id = (SELECT v - 1 FROM rows WHERE id = 2) AND v = 1 FOR SHARE",
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			n.run("CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES rows)")
			sharer := n.speculating()
			debit := n.openSession("BEGIN", "UPDATE rows SET v = v - 1 WHERE id = 1")
			n.openSession("SET lock_timeout = '20s'", "UPDATE rows SET v = v + 5 WHERE id = 3; INSERT INTO entries VALUES (1, 1)")
			shared := sharer.later(share)
			eventually(t, func() error {
				if len(shared) == 0 && n.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" {
					return errors.New("the sharer neither waits nor ends")
				}
				return nil
			})
			debit.ends("COMMIT", "")
			if got := <-shared; got != "INSERT 0 0" && got != "SELECT 0" {
				t.Errorf("the sharer got %s, by the row from before the debit", got)
			}
		})
	}
}

func TestWorkersThatClaimByCtidDoNotMeet(t *testing.T) {
	const next = "SELECT ctid FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED"
	n := nodeWithRows(t)
	n.run("CREATE TABLE jobs (id int PRIMARY KEY, done bool)", "INSERT INTO jobs SELECT generate_series(1, 3000)")
	first, second := n.openSession(), n.openSession("SET lock_timeout = '5s'")
	for _, claim := range []string{
		"DELETE FROM jobs WHERE ctid IN (" + next + ")",
		"DELETE FROM jobs WHERE ctid = ANY (ARRAY(" + next + "))",
		"DELETE FROM jobs j USING (" + next + ") n WHERE j.ctid = n.ctid",
		"WITH n AS (" + next + ") UPDATE jobs j SET id = id + 5000 FROM n WHERE n.ctid = j.ctid",
	} {
		first.ends("BEGIN", "")
		for _, worker := range []openSession{first, second} {
			if tag, code := worker.try(claim); tag != "DELETE 2" && tag != "UPDATE 2" {
				t.Fatalf("%s gave %q, and ended with %q", claim, tag, code)
			}
		}
		first.ends("COMMIT", "")
	}
	n.expect("SELECT min(id) FROM jobs", "17")
	if tag, _ := first.try("DELETE FROM jobs WHERE ctid IN (SELECT ctid FROM rows)"); tag != "DELETE 0" {
		t.Errorf("the keys of another table gave %q", tag)
	}
	n.expect("SELECT count(*) FROM rows", "100")
}

// The first worker's statement scans the whole queue. If it fenced that, the second would find every job locked.
func TestAWorkerFencesNoQueue(t *testing.T) {
	const claim = "DELETE FROM jobs WHERE id + 0 IN (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)"
	n := nodeWithRows(t)
	n.run("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 3000)")
	barrier := n.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)")
	first := n.openSession().later(claim + "; SELECT pg_advisory_xact_lock(1)")
	n.awaitWaiters("1")
	n.openSession("BEGIN").mustSeeOne("SELECT FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
	barrier.ends("COMMIT", "")
	expectEnds(t, []string{"SELECT 1"}, first)
}

// takeLockAway has a migration write row 1, for which it waits only briefly, and then roll back.
func (n *testNode) takeLockAway() {
	n.openSession("BEGIN", "ALTER TABLE rows ADD note text", "UPDATE rows SET note = 'x' WHERE id = 1", "ROLLBACK")
}

func TestAPollerThatHasLostItsLockIsGivenNoMark(t *testing.T) {
	slowtest.Skip(t)
	n := nodeWithRows(t)
	poller := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES", "BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	n.takeLockAway()
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "INSERT INTO events DEFAULT VALUES")
	poller.ends(lastEvent, "40001")
}

func TestAPollerThatHasLostItsLockIsGivenNoMarkByNextvalOrTheClock(t *testing.T) {
	slowtest.Skip(t)
	for _, mark := range []string{nextEvent, "SELECT clock_timestamp()"} {
		t.Run(mark, func(t *testing.T) {
			n := nodeWithRows(t)
			poller := n.openSession(createEvents, "INSERT INTO events DEFAULT VALUES", "BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
			n.takeLockAway()
			n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT", "INSERT INTO events DEFAULT VALUES")
			poller.ends(mark, "40001")
		})
	}
}

// The place keys that are written for its mark must not refuse its own commit.
func TestAPollerThatHasTakenAMarkMayStillWrite(t *testing.T) {
	n := nodeWithRows(t)
	const post, note = "INSERT INTO events DEFAULT VALUES", "UPDATE rows SET v = v * 2 WHERE id = 2"
	poller := n.openSession(createEvents)
	for _, lock := range []string{"SELECT FROM rows WHERE id = 1 FOR UPDATE", shareRow, "SELECT pg_advisory_xact_lock(1)"} {
		for _, steps := range [][]string{
			{lastEvent, note}, {lastEvent, post, lastEvent}, {post, lastEvent},
			{nextEvent, nextEvent, post}, {"SELECT clock_timestamp()", nextEvent, "SELECT clock_timestamp()", note},
		} {
			poller.endsInTurn("", "BEGIN", lock)
			poller.endsInTurn("", steps...)
			poller.ends("COMMIT", "")
		}
	}
}

// Rows 1 and 2 always add up to 3. The routine is held up between them, while its lock is taken away for a transfer.
func TestARoutineThatHasLostItsLockActsOnOneState(t *testing.T) {
	slowtest.Skip(t)
	n := nodeWithRows(t)
	n.run("CREATE SEQUENCE alarms", "CREATE TABLE second (id int PRIMARY KEY, v int)", "INSERT INTO second VALUES (2, 2)")
	barrier := n.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)")
	audited := n.openSession().later(`DO $$DECLARE a int; b int; BEGIN
		PERFORM pg_sleep(0.001);
		SELECT v INTO a FROM rows WHERE id = 1 FOR UPDATE;
		PERFORM pg_advisory_xact_lock(1);
		SELECT v INTO b FROM second WHERE id = 2;
		IF a + b <> 3 THEN PERFORM nextval('alarms'); END IF;
	END$$`)
	n.awaitWaiters("1")
	n.takeLockAway()
	n.openSession("UPDATE rows SET v = v - 1 WHERE id = 1; UPDATE second SET v = v + 1 WHERE id = 2")
	barrier.ends("ROLLBACK", "")
	if got := <-audited; got != "DO" {
		t.Errorf("the routine got %s", got)
	}
	n.expect("SELECT is_called::int FROM alarms", "0")
}
