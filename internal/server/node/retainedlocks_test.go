package node

import (
	"fmt"
	"slices"
	"testing"
)

// The sharer holds row 1 and asks for row 2. Its rival holds row 2 and asks for row 1. PostgreSQL gives one of them 40P01.
func TestADeadlockTakesNoSharedLockAway(t *testing.T) {
	for _, c := range []struct{ shared, wanted string }{
		{"FOR SHARE", "SELECT FROM rows WHERE id = 1 FOR UPDATE"},
		{"FOR SHARE", "UPDATE rows SET v = v + 1 WHERE id = 1"},
		{"FOR KEY SHARE", "SELECT FROM rows WHERE id = 1 FOR UPDATE"},
		{"FOR KEY SHARE", "UPDATE rows SET id = -1 WHERE id = 1"},
	} {
		t.Run(c.shared+" "+c.wanted, func(t *testing.T) {
			n := nodeWithRows(t)
			sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 "+c.shared)
			rival := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2 FOR UPDATE")
			taken := rival.later(c.wanted + "; COMMIT")
			n.awaitWaiters("1")
			shared := sharer.later("SELECT FROM rows WHERE id = 2 FOR SHARE; COMMIT")
			ends := []string{<-taken, <-shared}
			slices.Sort(ends)
			if !slices.Equal(ends, []string{"40P01", "COMMIT"}) {
				t.Errorf("the two ended with %v", ends)
			}
		})
	}
}

// The second sharer of row 1 queues behind the writer, which it would not in PostgreSQL. So it passes that queue.
func TestASharerPassesAQueueToEndADeadlock(t *testing.T) {
	n := nodeWithRows(t)
	first := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR SHARE")
	written := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 3 FOR UPDATE").later("DELETE FROM rows WHERE id = 1; COMMIT")
	n.awaitWaiters("1")
	second := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2 FOR UPDATE")
	locked := first.later("SELECT FROM rows WHERE id = 2 FOR UPDATE; COMMIT")
	n.awaitWaiters("2")
	shared := second.later("SELECT FROM rows WHERE id = 1 FOR SHARE; COMMIT")
	ok(t, deadlockAmong(t, shared, locked, written))
}

func TestASharerOfAKeyUpdatesItsRowAheadOfThoseThatWaitForIt(t *testing.T) {
	for _, waiting := range []string{"DELETE FROM rows WHERE id = 1", "SELECT FROM rows WHERE id = 1 FOR UPDATE"} {
		t.Run(waiting, func(t *testing.T) {
			n := nodeWithRows(t)
			sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR KEY SHARE")
			remover := n.openSession("BEGIN")
			removed := remover.later(waiting)
			n.awaitWaiters("1")
			sharer.ends("UPDATE rows SET v = v * 2 WHERE id = 1", "")
			sharer.ends("COMMIT", "")
			if got := <-removed; got != "DELETE 1" && got != "SELECT 1" {
				t.Fatalf("the waiter got %s", got)
			}
			remover.ends("COMMIT", "")
		})
	}
}

// A schema change waits for a holder only briefly, since all others wait behind it.
func TestAHolderIsToldOfASchemaChangeThatHasPassedIt(t *testing.T) {
	const refill = "; INSERT INTO rows VALUES (1, 1)"
	for _, change := range []string{
		"TRUNCATE rows" + refill,
		"DROP TABLE rows; CREATE TABLE rows (id int PRIMARY KEY, v int)" + refill,
		"ALTER TABLE rows ALTER id TYPE text",
	} {
		t.Run(change, func(t *testing.T) {
			n := nodeWithRows(t)
			var holders []openSession
			for i, strength := range []string{"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"} {
				holders = append(holders, n.openSession("BEGIN", fmt.Sprintf("SELECT FROM rows WHERE id = %d FOR %s", i+1, strength)))
			}
			n.openSession(change)
			for _, holder := range holders {
				holder.ends("COMMIT", "40001")
			}
		})
	}
}

func TestATruncateWaitsForASharerOfAKey(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR KEY SHARE")
	n.openSession("SET lock_timeout = '200ms'").ends("TRUNCATE rows", "55P03")
	sharer.ends("COMMIT", "")
}
