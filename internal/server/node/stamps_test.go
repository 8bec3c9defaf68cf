package node

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"regionfast/internal/check/knownbug"
)

// The balance keeps coming back to what it was, so a run that is validated only by value outlasts later postings.
func TestTimesRiseWithARunningBalanceThatComesBack(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("CREATE TABLE entries (at timestamptz DEFAULT clock_timestamp(), amount int, balance int)")
	var posting sync.WaitGroup
	for i := range 8 {
		s := n.openSession()
		posting.Go(func() {
			for j := range 40 {
				post := fmt.Sprintf(`WITH row AS (UPDATE rows SET v = v + %d WHERE id = 1 RETURNING v)
					INSERT INTO entries (amount, balance) SELECT %[1]d, v FROM row`, (i+j)%2*2-1)
				_, _ = s.conn.Exec(t.Context(), post) // one that fails leaves no entry
			}
		})
	}
	posting.Wait()
	n.expect(`SELECT count(*) > 100 AND bool_and(balance = before + amount)
		FROM (SELECT *, lag(balance) OVER (ORDER BY at) AS before FROM entries) e`, "t")
}

// In PostgreSQL the second transaction would wait for the first, and so add a later stamp.
func TestAdditionsCommitInTheOrderOfTheirClocks(t *testing.T) {
	const add = "UPDATE rows SET v = v + 1 WHERE id = 1; INSERT INTO stamps DEFAULT VALUES"
	n := nodeWithRows(t)
	n.openSession("CREATE TABLE stamps (at timestamptz DEFAULT clock_timestamp())", "BEGIN", add)
	var symptom error
	if _, code := n.openSession("BEGIN", "SET LOCAL lock_timeout = '20s'").try(add + "; COMMIT"); code == "" {
		symptom = errors.New("it has committed ahead of the first")
	}
	knownbug.Expect(t, "new-shared-locks-order-nothing", symptom)
}
