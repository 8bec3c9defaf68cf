package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"
)

// drain empties the queue, and returns how many entries and bytes it had.
func (q *Queue) drain() (entries, bytes int) {
	for ; len(q.rows) > 0; entries++ {
		bytes += len((<-q.rows).Row)
	}
	return entries, bytes
}

func TestARoleCanAddOnlySoMuchToTheTable(t *testing.T) {
	var logged strings.Builder
	q := NewQueue(nil, slog.New(slog.NewTextHandler(&logged, nil)))
	long := strings.Repeat("x", 1024)
	add := func(at time.Time, kind Kind, role string, times int) (entries, bytes int) {
		for i := range times {
			client := fmt.Sprintf("10.0.0.%d:%d", i%100, i)
			q.Add(Entry{Kind: kind, At: at, Role: role, Client: client, Statement: long, Detail: long})
			n, size := q.drain()
			entries += n
			bytes += size
		}
		return entries, bytes
	}
	start := time.Unix(1e9, 0)
	stored, bytes := add(start, Denied, "noisy", 20_000)
	if bytes > 17<<20 || logged.Len() > 17<<20 {
		t.Errorf("a role added %d bytes to the table at once, and %d to the node's log", bytes, logged.Len())
	}
	counts := q.shares.takeCounts(start)
	for _, e := range counts {
		var n int
		fmt.Sscan(e.Detail, &n)
		stored += n
		if e.Kind != Lost || e.Role != "noisy" || e.Command != "denied" {
			t.Errorf("the rest are counted as %+v", e)
		}
	}
	if stored != 20_000 || len(counts) != maxAddresses+1 {
		t.Errorf("%d entries are stored or counted, in %d counts", stored, len(counts))
	}
	if others, _ := add(start, Denied, "quiet", 10); others != 10 {
		t.Errorf("another role added %d entries of 10", others)
	}
	if logins, _ := add(start, Login, "noisy", 10); logins != 10 {
		t.Errorf("its refusals left room for %d logins of 10", logins)
	}
	if later, bytes := add(start.Add(time.Minute), Denied, "noisy", 1000); later == 0 || bytes > 256<<10 {
		t.Errorf("a minute later it added %d entries of %d bytes", later, bytes)
	}
}

func TestAFloodLeavesRoomInTheQueueForOthers(t *testing.T) {
	q := NewQueue(nil, slog.New(slog.DiscardHandler))
	start := time.Unix(1e9, 0)
	for i := range 2 * maxQueued {
		q.Add(Entry{Kind: Denied, At: start, Role: "noisy"})
		q.Add(Entry{Kind: LoginRefused, At: start.Add(time.Duration(i) * time.Second), Role: "stranger"})
	}
	before := len(q.rows)
	q.Add(Entry{Kind: Login, At: start, Role: "thief"})
	if len(q.rows) != before+1 {
		t.Error("another role's login was not queued")
	}
}
