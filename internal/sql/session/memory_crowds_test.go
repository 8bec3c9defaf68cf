package session

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestACrowdOfSmallTransactionsIsThinnedAndNoPayment(t *testing.T) {
	admin, _ := open(t, "CREATE USER hog; CREATE USER app; CREATE TABLE t (a int); GRANT ALL ON t TO PUBLIC")
	e := admin.engine
	// begin opens so many transactions, which have begun so long ago and a little more.
	begin := func(user string, count int, age time.Duration) (crowd []*hoarder) {
		for i := range count {
			h := hoard(t, e, user, 1, fmt.Sprintf("INSERT INTO t VALUES (%d)", i))
			h.presence.mu.Lock()
			h.presence.activity.began = e.config.WallClock().Add(-age - time.Duration(count-i)*time.Minute)
			h.presence.mu.Unlock()
			crowd = append(crowd, h)
		}
		return crowd
	}
	ended := func(crowd []*hoarder) int {
		return len(slices.DeleteFunc(slices.Clone(crowd), func(h *hoarder) bool { return !h.ended.Load() }))
	}
	hogs := begin("hog", 40, time.Hour)
	slow := begin("app", leastCrowd, 2*time.Hour)
	payments := begin("app", 50, -2*time.Hour)

	e.ThinCrowds(10 * crowdBytes)
	if ended(hogs[:10]) != 10 || ended(hogs) != 10 {
		t.Errorf("%d of the crowd were stopped to free what its oldest 10 hold", ended(hogs))
	}
	e.ThinCrowds(1 << 40)
	if ended(hogs) != len(hogs)-leastCrowd || ended(slow)+ended(payments) > 0 {
		t.Errorf("stopped %d of the crowd, %d of a few, and %d payments", ended(hogs), ended(slow), ended(payments))
	}
}

func TestTheStackOfADeepRecursionIsCounted(t *testing.T) {
	c, _ := open(t, `CREATE FUNCTION down(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF n = 0 THEN RETURN test_park(); END IF; RETURN down(n - 1); END $$`)
	heldAt := func(depth int) int64 {
		answer := make(chan string)
		go func() { answer <- c.ask("SELECT down(%d)", depth) }()
		resume := <-parked
		held := c.account.Held()
		close(resume)
		<-answer
		return held
	}
	if shallow, deep := heldAt(5), heldAt(190); shallow != 0 || deep < 1<<20 || c.account.Held() != 0 {
		t.Errorf("5 calls hold %d bytes, 190 hold %d, and %d stay", shallow, deep, c.account.Held())
	}
}
