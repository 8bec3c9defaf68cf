package node

import (
	"errors"
	"fmt"
	"testing"

	"regionfast/internal/kv/run"
)

// Many values reach ahead of the time that a busy sequence follows. A transaction that reads no row joins no group, whose
// commit would wait for them.
func TestAValueIsAboveThoseOfAShippedTransactionThatHasNotCommitted(t *testing.T) {
	nodes := threeRegions(t)
	nodes[0].stop()
	nodes[0].way = new(run.Member)
	nodes[0].start().awaitReady()
	shipper, other := nodes[0].openSession(createEvents), nodes[1].openSession()
	defer keepRunning(t, nodes[1:], "INSERT INTO events DEFAULT VALUES")()
	eventually(t, func() error {
		if other.integer("SELECT coalesce(max(id), 0) - 2 * count(*) FROM events") < 10000 {
			return errors.New("the sequence does not follow the time")
		}
		return nil
	})

	const draw = "SELECT max(nextval('events_id_seq')) FROM generate_series(1, 700)"
	before := sumOfMetric(nodes, "shipped_total")
	for _, end := range []string{"ROLLBACK", "SELECT 1 / (random() * 0)::int; ROLLBACK", "COMMIT"} {
		for range 5 {
			results, _ := shipper.conn.PgConn().Exec(t.Context(), "BEGIN; "+draw+"; "+end).ReadAll()
			var shown int64
			if len(results) < 2 || len(results[1].Rows) != 1 {
				t.Fatalf("with %s, the draw has no answer", end)
			}
			_, err := fmt.Sscan(string(results[1].Rows[0][0]), &shown)
			ok(t, err)
			if later := other.integer(nextEvent); later <= shown {
				t.Errorf("nextval gave %d, after a transaction that ended in %s had been shown %d", later, end, shown)
			}
			shipper.ends("ROLLBACK", "")
		}
	}
	if sumOfMetric(nodes, "shipped_total") < before+5 {
		t.Error("the transactions were not shipped")
	}
}
