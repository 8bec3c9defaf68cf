package node

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestSharersAndAdditionsTakeTurns(t *testing.T) {
	const share, add = "SELECT v FROM rows WHERE id = 1 FOR SHARE", "UPDATE rows SET v = v + 1 WHERE id = 1"
	n := nodeWithRows(t)
	for _, c := range []struct{ held, before, sent string }{
		{share, "SELECT", add}, {share, "BEGIN; SELECT FROM rows WHERE id = 2", add}, {add, "BEGIN", share},
	} {
		holder := n.openSession("BEGIN", c.held)
		other := n.openSession("SET lock_timeout = '200ms'", c.before)
		other.ends(c.sent, "55P03")
		other.ends("ROLLBACK; RESET lock_timeout", "")
		holder.ends("COMMIT", "")
		other.ends(c.sent, "")
	}
}

// In PostgreSQL each of these waits.
func TestLocksKeepOutWhomTheyKeepOutInPostgreSQL(t *testing.T) {
	n := nodeWithRows(t)
	for _, c := range []struct{ held, sent string }{
		{"SELECT FROM rows WHERE id = 2 FOR KEY SHARE", "DELETE FROM rows WHERE id = 2"},
		{"INSERT INTO rows VALUES (0, 0)", "BEGIN; LOCK TABLE rows IN SHARE MODE; COMMIT"},
		{"LOCK TABLE rows", "SELECT v FROM rows WHERE id = 3"},
		{"LOCK TABLE rows", "DROP TABLE rows"},
	} {
		holder := n.openSession("BEGIN", c.held)
		var symptom error
		if _, code := n.openSession("SET lock_timeout = '30s'").try(c.sent); code == "" {
			symptom = fmt.Errorf("%q has not waited for %q", c.sent, c.held)
		} else if code != "55P03" {
			t.Errorf("%q ended with %s", c.sent, code)
		}
		knownbug.Expect(t, "KB24", symptom)
		holder.ends("ROLLBACK", "")
	}
}
