package node

import (
	"fmt"
	"sync"
	"testing"
)

// The balance keeps coming back to what it was, so a run that is validated only by value outlasts later postings.
func TestEntriesRiseWithARunningBalanceThatComesBack(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("CREATE TABLE entries (id bigserial PRIMARY KEY, amount int, balance int)")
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
		FROM (SELECT *, lag(balance) OVER (ORDER BY id) AS before FROM entries) e`, "t")
}
