package node

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
)

var (
	uniqueForms = []string{"UNIQUE", "UNIQUE DEFERRABLE"}
	waysToFree  = []string{"DELETE FROM seats WHERE seat = 2", "UPDATE seats SET seat = 9 WHERE id = 2"}
)

const twoSeats = "DELETE FROM seats; INSERT INTO seats VALUES (1, 1), (2, 2)"

func TestAUniqueKeyIsHeldByTheStatementThatFreesIt(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	freer, taker := n.openSession(), n.openSession()
	const take = "INSERT INTO seats VALUES (3, 2)"
	for _, form := range uniqueForms {
		freer.ends("DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, seat int "+form+")", "")
		takes := []string{take}
		if form == "UNIQUE" {
			takes = append(takes, take+" ON CONFLICT DO NOTHING", take+" ON CONFLICT (seat) DO UPDATE SET id = 4")
		}
		for _, free := range waysToFree {
			freer.endsInTurn("", twoSeats, "BEGIN", free)
			for _, take := range takes {
				taker.ends("SET LOCAL lock_timeout = '30ms'; "+take, "55P03")
				taker.endsInTurn("55P03", "BEGIN", "SET LOCAL lock_timeout = '30ms'", take)
				taker.ends("ROLLBACK", "")
			}
			freer.ends("ROLLBACK", "")
			taker.ends(take, "23505")
		}
	}
}

func TestAUniqueKeyThatWasFreedAfterTheSnapshotIsFree(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	freer, taker := n.openSession(), n.openSession()
	for _, form := range uniqueForms {
		freer.ends("DROP TABLE IF EXISTS seats; CREATE TABLE seats (id int PRIMARY KEY, seat int "+form+")", "")
		for _, free := range waysToFree {
			freer.ends(twoSeats, "")
			taker.endsInTurn("", "BEGIN", "SELECT FROM seats WHERE id = 1")
			freer.ends(free, "")
			taker.endsInTurn("", "INSERT INTO seats VALUES (3, 2)", "COMMIT")
			n.expect("SELECT id FROM seats WHERE seat = 2", "3")
		}
	}
}

func TestADeferredCheckDoesNotCallAFreedKeyTaken(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	freer := n.openSession("CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE INITIALLY DEFERRED)", twoSeats)
	taker := n.openSession("BEGIN", "SELECT FROM seats WHERE id = 1")
	freer.ends(waysToFree[0], "")
	taker.ends("INSERT INTO seats VALUES (3, 2)", "")
	if _, code := taker.try("COMMIT"); code != "" && code != "40001" {
		t.Errorf("COMMIT ended with %s", code)
	}
}

func TestWorkersThatFreeTheirJobsKeysDoNotConflict(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	n.run("CREATE TABLE jobs (id int PRIMARY KEY, name int UNIQUE)", "INSERT INTO jobs SELECT g, g FROM generate_series(1, 60) g")
	var workers sync.WaitGroup
	for range 4 {
		worker := n.openSession()
		workers.Go(func() {
			for range 10 {
				worker.endsInTurn("", "BEGIN",
					"DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)", "COMMIT")
			}
		})
	}
	workers.Wait()
	n.expect("SELECT count(*) FROM jobs", "20")
}

func TestAKeyIsHeldAfterManyOthersHaveBeenFreed(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	n.run("CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE)", "INSERT INTO seats SELECT g, g FROM generate_series(1, 20001) g")
	freer := n.openSession("BEGIN")
	for above := 19_001; above > 0; above -= 1000 { // at once, they take seconds of CPU under the race detector
		freer.ends(fmt.Sprintf("DELETE FROM seats WHERE id > %d AND id <= %[1]d + 1000", above), "")
	}
	freer.ends("DELETE FROM seats WHERE id = 1", "")
	var symptom error
	if _, code := n.openSession("BEGIN", "SET LOCAL lock_timeout = '200ms'").try("INSERT INTO seats VALUES (0, 1)"); code == "23505" {
		symptom = errors.New("the INSERT did not wait")
	}
	knownbug.Expect(t, "IB2-many", symptom)
}

func TestAnUpsertWaitsForARowThatIsLockedAndThenDeleted(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east")
	n.start().awaitReady()
	freer := n.openSession("CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE)", twoSeats,
		"BEGIN", "SELECT FROM seats WHERE id = 2 FOR UPDATE")
	taker, observer := n.openSession("BEGIN"), n.openSession()
	ended := make(chan string, 1)
	go func() {
		_, code := taker.try("INSERT INTO seats VALUES (3, 2) ON CONFLICT (seat) DO UPDATE SET id = 4")
		ended <- code
	}()
	for len(ended) == 0 {
		if tag, _ := observer.try("SELECT FROM pg_locks WHERE NOT granted"); tag != "SELECT 0" {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	_, code := freer.try(waysToFree[0])
	freer.try("COMMIT")
	var symptom error
	if takers := <-ended; code == "40P01" || takers == "40P01" {
		symptom = errors.New("the two have deadlocked")
	}
	knownbug.Expect(t, "IB2-upsert", symptom)
}
