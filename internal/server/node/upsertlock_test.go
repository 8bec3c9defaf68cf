package node

import (
	"sync"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
)

const conditionalDebit = "INSERT INTO rows VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = rows.v - 5 WHERE rows.v >= 5"

func TestAnUpsertLocksTheRowThatItsWhereLeavesAlone(t *testing.T) {
	slowtest.Keep(t)
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", conditionalDebit)
	other := n.openSession("SET lock_timeout = '300ms'")
	other.ends("SELECT FROM rows WHERE id = 1 FOR UPDATE", "55P03")
	other.ends("UPDATE rows SET v = v + 1 WHERE id = 1", "55P03")
	holder.ends("COMMIT", "")
	n.expect("SELECT v FROM rows WHERE id = 1", "1")
}

// The row fails the WHERE before and after the deposits that are under way, and passes it only after a later one.
func TestAnUpsertDecidesByTheRowThatItsLockShows(t *testing.T) {
	n := nodeWithRows(t)
	depositor := n.openSession("BEGIN", "UPDATE rows SET v = v + 1 WHERE id = 1")
	debitor := n.openSession("BEGIN")
	var waiting sync.WaitGroup
	waiting.Go(func() { debitor.ends(conditionalDebit, "") })
	time.Sleep(300 * time.Millisecond) // if the debit is later than that, the test only shows less
	depositor.ends("UPDATE rows SET v = v + 10 WHERE id = 1", "")
	depositor.ends("COMMIT", "")
	waiting.Wait()
	debitor.ends("COMMIT", "")
	n.expect("SELECT v FROM rows WHERE id = 1", "7")
}
