package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
)

func TestAKeySharerThatHasWaitedSeesTheNewRow(t *testing.T) {
	const lockAndUpdate = "SELECT FROM keyed WHERE id = 1 FOR UPDATE; UPDATE keyed SET v = 7 WHERE id = 1"
	n := nodeWithRows(t)
	n.run("CREATE TABLE keyed (id int PRIMARY KEY, u int UNIQUE, v int)", "INSERT INTO keyed VALUES (1, 1, 0), (2, 2, 0)")
	n.openSession("BEGIN", "SELECT FROM keyed WHERE id = 2 FOR KEY SHARE", "COMMIT") // from now on, writers lock keys
	for _, c := range []struct{ change, where, want string }{
		{"UPDATE keyed SET u = 9 WHERE id = 1", "u = 1", "SELECT 0"},
		{"UPDATE keyed SET u = 9 WHERE id = 1", "id = 1 AND u = 1", "SELECT 0"},
		{"DELETE FROM keyed WHERE id = 1; INSERT INTO keyed VALUES (1, 9, 0)", "u < 5", "SELECT 1"},
		{lockAndUpdate, "id = 1 AND v = 0", "SELECT 0"},
		{lockAndUpdate, "v = 0", "SELECT 1"},
		{lockAndUpdate, "id = 1", "SELECT 1"},
	} {
		n.run("UPDATE keyed SET u = id, v = 0")
		changer, sharer := n.openSession("BEGIN", c.change), n.openSession("BEGIN")
		shared := sharer.later("SELECT u, v FROM keyed WHERE " + c.where + " FOR KEY SHARE")
		n.awaitWaiters("1")
		changer.ends("COMMIT", "")
		if got := <-shared; got != c.want {
			t.Errorf("after %s, a look-up of %s gave %s, and not %s", c.change, c.where, got, c.want)
		}
		sharer.ends("UPDATE rows SET v = v + 1 WHERE id = 1; COMMIT", "")
	}
}

func TestOneStatementSharesTheKeysOfManyBusyRows(t *testing.T) {
	n := nodeWithRows(t)
	defer keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = (SELECT (random() * 100)::int)")()
	n.openSession("BEGIN", "SELECT (SELECT v FROM rows WHERE id = g FOR KEY SHARE) FROM generate_series(1, 100) g", "COMMIT")
}

func TestSkipLockedLeavesARowWithASharedKeyUnlocked(t *testing.T) {
	slowtest.Keep(t)
	const probe = "SELECT FROM rows WHERE id = 1 FOR NO KEY UPDATE"
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR KEY SHARE")
	worker, payer := n.openSession(), n.openSession("SET lock_timeout = '20s'")
	for claim, want := range map[string]string{
		"SELECT FROM rows WHERE id < 3 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED": "SELECT 1",
		"SELECT FROM rows ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED":              "SELECT 1",
		"SELECT FROM rows WHERE id = 1 FOR UPDATE SKIP LOCKED":                     "SELECT 0",
		"SELECT FROM rows WHERE id IN (1, 2) FOR UPDATE SKIP LOCKED":               "SELECT 1",
		"SELECT FROM rows WHERE id = 1 FOR UPDATE NOWAIT":                          "55P03",
	} {
		// A plan's second run reads spare rows. A lock from before the claim must stay.
		for _, before := range []string{"", "", probe} {
			t.Log(before, claim)
			eventually(t, func() error {
				worker.ends("BEGIN; "+before+"; SAVEPOINT s", "")
				got := <-worker.later(claim)
				if got == "SELECT 0" && got != want { // a ROLLBACK is answered before its lock of row 2 has been released
					worker.ends("ROLLBACK", "")
					return errors.New(claim + " gave no row")
				} else if got != want {
					t.Fatalf("%s gave %s", claim, got)
				}
				return nil
			})
			if before == "" {
				payer.ends(probe, "")
			} else {
				payer.ends(probe+" NOWAIT", "55P03")
			}
			worker.ends("ROLLBACK", "")
		}
	}
}

func TestAWorkerClaimsTheRowAfterASharedKeyAndStopsNoPayment(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR KEY SHARE")
	if id := n.openSession("BEGIN").integer("SELECT id FROM rows ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"); id != 2 {
		t.Fatalf("the worker claimed row %d", id)
	}
	sharer.ends("COMMIT", "")
	n.openSession("SET lock_timeout = '20s'").ends("UPDATE rows SET v = v + 1 WHERE id = 1", "")
}

// Such a lock is granted while additions are still committing.
func TestARowStaysAsASharerThatDoesNotWaitHasSeenIt(t *testing.T) {
	n := nodeWithRows(t)
	sharer, reader := n.openSession(), n.openSession()
	defer keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = 1")()
	for range 100 {
		sharer.ends("BEGIN", "")
		seen := sharer.integer("SELECT coalesce((SELECT v FROM rows WHERE id = 1 FOR SHARE SKIP LOCKED), 0)")
		if newest := reader.integer("SELECT v FROM rows WHERE id = 1"); seen != 0 && newest != seen {
			t.Errorf("a shared row has gone from %d to %d", seen, newest)
		}
		sharer.ends("COMMIT", "")
	}
}

// A payment falls between the sharer's two statements, and its snapshot cannot move past that.
func TestAKeySharerDoesNotFailForAPayment(t *testing.T) {
	const pinFirst = "SELECT id FROM keyed WHERE id = 1 FOR KEY SHARE"
	const readFirst, pay = "SELECT * FROM keyed WHERE id = 1", "UPDATE keyed SET v = v + 1 WHERE id IN (1, 2)"
	const lockAndPay = "SELECT FROM keyed WHERE id = 2 FOR UPDATE; " + pay
	n := nodeWithRows(t)
	sharer := n.openSession("CREATE TABLE keyed (id int PRIMARY KEY, u int UNIQUE, v int, name text)")
	for _, c := range []struct{ first, change, second, want string }{
		{pinFirst, pay, "SELECT id, name FROM keyed WHERE id = 2 FOR KEY SHARE", ""},
		{pinFirst, pay, pinFirst, ""},
		{pinFirst, pay, readFirst, ""},
		{pinFirst, pay, "SELECT FROM keyed WHERE id = 2 FOR KEY SHARE; SELECT name FROM keyed WHERE id = 1", ""},
		{readFirst, pay, pinFirst, ""},
		{readFirst, pay, "SELECT name FROM keyed WHERE u = 2 FOR KEY SHARE", ""},
		{readFirst, pay, "SELECT name FROM keyed WHERE id < 3 FOR KEY SHARE", ""},
		// Here a holder of the key's lock, or of a later lock, has changed what the statement would show.
		{readFirst, lockAndPay, "SELECT v FROM keyed WHERE id = 2 FOR KEY SHARE", "40001"},
		{readFirst, lockAndPay, "SELECT FROM keyed WHERE id < 3 AND v = 0 FOR KEY SHARE", "40001"},
		{readFirst, lockAndPay, "SELECT keyed FROM keyed WHERE id = 2 FOR KEY SHARE", "40001"},
		{readFirst, lockAndPay, "SELECT FROM keyed WHERE id = 2 FOR KEY SHARE; SELECT v FROM keyed WHERE id = 2", "40001"},
		{pinFirst, lockAndPay, "SELECT FROM keyed WHERE id = 2 FOR KEY SHARE; " + readFirst, "40001"},
		{readFirst, pay + "; UPDATE keyed SET u = 9 WHERE id = 2", "SELECT FROM keyed WHERE u = 2 FOR KEY SHARE", "40001"},
		{readFirst, pay + "; DELETE FROM keyed WHERE id = 2", "SELECT FROM keyed WHERE id = 2 FOR KEY SHARE", "40001"},
	} {
		t.Log(c)
		n.run("DELETE FROM keyed", "INSERT INTO keyed VALUES (1, 1, 0, 'a'), (2, 2, 0, 'b')")
		sharer.endsInTurn("", "BEGIN", c.first)
		n.openSession(c.change)
		sharer.endsInTurn(c.want, c.second, "COMMIT")
		sharer.ends("ROLLBACK", "")
	}
}

func TestAKeySharerMayReadABalanceThatAPaymentHasChanged(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("BEGIN", "SELECT * FROM rows WHERE id = 1 FOR KEY SHARE")
	n.run("UPDATE rows SET v = v + 1 WHERE id IN (1, 2)")
	var symptom error
	if tag, code := sharer.try("SELECT * FROM rows WHERE id = 2 FOR KEY SHARE"); code == "40001" {
		symptom = errors.New("it got 40001")
	} else if tag != "SELECT 1" {
		t.Fatalf("it gave %q %s", tag, code)
	}
	knownbug.Expect(t, "IB1", symptom)
}
