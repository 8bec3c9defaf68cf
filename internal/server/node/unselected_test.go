package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestALookUpWaitsOnlyForARowThatItSelects(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id IN (1, 500) FOR UPDATE", "INSERT INTO rows VALUES (600, 0)")
	for statement, want := range map[string]string{
		"SELECT FROM rows WHERE id = 1 AND v = 7 FOR UPDATE":               "SELECT 0",
		"SELECT FROM rows WHERE id = 500 FOR UPDATE":                       "SELECT 0",
		"SELECT FROM rows WHERE id IN (1, 2, 3, 600) AND v > 1 FOR UPDATE": "SELECT 2",
		"UPDATE rows SET v = v * 2 WHERE id = 1 AND v = 7":                 "UPDATE 0",
		"UPDATE rows SET v = v + 1 WHERE id IN (1, 2, 500) AND v >= 2":     "UPDATE 1",
		"DELETE FROM rows WHERE id = 600":                                  "DELETE 0",
	} {
		s := n.openSession("BEGIN", "SET LOCAL lock_timeout = '20s'")
		if tag, code := s.try(statement); tag != want {
			t.Errorf("%s gave %q %s", statement, tag, code)
		}
		s.ends("ROLLBACK", "")
	}
	s := n.openSession()
	s.ends("UPDATE rows SET v = v * 2 WHERE id = 1 AND v = 7", "") // whole, and with no timeout
	s.ends("UPDATE rows SET v = v + 1 WHERE id = 500", "")
	s.ends("BEGIN; SET LOCAL lock_timeout = '200ms'", "")
	s.ends("SELECT FROM rows WHERE id = 1 AND v = 1 FOR UPDATE", "55P03")
}

func TestARowThatALookUpHasNotWaitedForMustStayAsItWas(t *testing.T) {
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	s := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 AND v = 7 FOR UPDATE")
	holder.ends("UPDATE rows SET v = 7 WHERE id = 1; COMMIT", "")
	s.ends("UPDATE rows SET v = 0 WHERE id = 2; COMMIT", "40001")
}

func TestALookUpDoesNotWaitForARowThatFailsAnExpression(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	if tag, code := n.openSession("BEGIN").try("SELECT FROM rows WHERE id = 1 AND abs(v) = 7 FOR UPDATE"); tag != "SELECT 0" {
		t.Errorf("it gave %q %s", tag, code)
	}
}

func TestAnUpdateDoesNotWaitForARowThatFailsAnExpression(t *testing.T) {
	n := nodeWithRows(t)
	n.run("ALTER TABLE rows ADD note text", "UPDATE rows SET note = repeat('x', 9000) WHERE id = 2")
	holder := n.openSession("BEGIN", "SELECT FROM rows WHERE id < 3 FOR UPDATE")
	s := n.openSession()
	for statement, want := range map[string]string{
		"UPDATE rows SET v = 0 WHERE id = 1 AND abs(v) = 7":                                 "UPDATE 0",
		"UPDATE rows SET v = v + 1 WHERE id IN (1, 2, 7) AND abs(v) IN (7, 8)":              "UPDATE 1",
		"DELETE FROM rows WHERE id = 1 AND v = 1 AND lower(note) = 'x'":                     "DELETE 0",
		"DELETE FROM rows WHERE id = 2 AND v = 7":                                           "DELETE 0",
		"UPDATE rows SET v = 0 WHERE id = 1 AND abs(v) = 1":                                 waited,
		"UPDATE rows SET v = 0 WHERE id = 1 AND 1 / (v - 1) = 7":                            waited,
		"DELETE FROM rows WHERE id = 2 AND v = 2":                                           waited,
		"UPDATE rows SET v = 0 FROM (VALUES (1), (7)) AS o (k) WHERE id = k AND abs(v) = k": waited,
	} {
		s.ends("BEGIN; SET LOCAL lock_timeout = '20s'", "")
		if want == waited {
			s.ends("SET LOCAL lock_timeout = '200ms'", "")
		}
		if got := <-s.later(statement); got != want {
			t.Errorf("%s gave %s", statement, got)
		}
		s.ends("ROLLBACK", "")
	}
	s.ends("BEGIN; SET LOCAL lock_timeout = '60s'", "")
	paid := s.later("UPDATE rows SET v = v - 1 WHERE id = 2 AND v >= 1; COMMIT") // which reads the large row, and waits again
	n.awaitWaiters("1")
	holder.ends("UPDATE rows SET v = 50 WHERE id = 2; COMMIT", "")
	expectCommits(t, paid)
	n.awaitValue("SELECT v FROM rows WHERE id = 2", "49")
}

func TestAnUpdateDoesNotWaitForARowThatFailsASubquery(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR UPDATE")
	s := n.openSession("BEGIN", "SET LOCAL lock_timeout = '500ms'")
	var symptom error
	if tag, code := s.try("UPDATE rows SET v = 0 WHERE id = 1 AND (SELECT sum(g) FROM generate_series(1, v) g) = 7"); code == waited {
		symptom = errors.New("it waited until its lock_timeout")
	} else if tag != "UPDATE 0" {
		t.Fatalf("it gave %q %s", tag, code)
	}
	knownbug.Expect(t, "new-look-up-waits-for-rows-not-selected", symptom)
}
