package node

import (
	"fmt"
	"testing"
)

func TestADeleteByAKeysLastLetterFinishesBesideInserts(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE log (id text PRIMARY KEY, note text)", "CREATE INDEX ON log (note)",
		"INSERT INTO log SELECT g || 'y', g || 'y' FROM generate_series(1, 3000) g")
	defer keepRunning(t, []*testNode{n}, "INSERT INTO log VALUES (gen_random_uuid(), pg_sleep(0.005)::text)")()
	deleter := n.openSession()
	for i, condition := range []string{"id LIKE '%x'", "note LIKE '%x'", "id LIKE '%x' OR note = 'none'"} {
		deleter.ends(fmt.Sprintf("INSERT INTO log VALUES ('%dx', 'x')", i), "")
		const tries = 8 // a client that is held up for a second loses its fence
		for try := 1; ; try++ {
			deleter.ends("BEGIN", "")
			deleter.ends("DELETE FROM log WHERE "+condition, "")
			if _, code := deleter.try("SELECT pg_sleep(0.1); COMMIT"); code == "" {
				break
			} else if code != "40001" || try == tries {
				t.Fatalf("try %d with %s ended with %s", try, condition, code)
			}
		}
	}
}
