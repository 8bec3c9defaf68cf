package audit

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestStrangersCanAddOnlySoMuchToTheTable(t *testing.T) {
	q := NewQueue(nil, slog.New(slog.DiscardHandler))
	long := strings.Repeat("𝄞", 1024)
	refuse := func(at time.Time, client string) (queued, bytes int) {
		for range 200 {
			q.Add(Entry{Kind: LoginRefused, At: at, Client: client, Role: long, Database: long, Detail: long})
		}
		for len(q.rows) > 0 {
			queued++
			bytes += len((<-q.rows).Row)
		}
		return queued, bytes
	}
	start := time.Unix(1e9, 0)
	if queued, bytes := refuse(start, "10.0.0.1:1"); queued != 60 || bytes > 60*600 {
		t.Errorf("one address added %d entries of %d bytes", queued, bytes)
	}
	total := 0
	for i := range 20 {
		queued, _ := refuse(start, fmt.Sprintf("10.0.1.%d:1", i))
		total += queued
	}
	if total != 240 {
		t.Errorf("twenty more addresses added %d entries", total)
	}
	if queued, _ := refuse(start.Add(time.Minute), "10.0.0.1:2"); queued != 60 {
		t.Errorf("a minute later the first added %d entries", queued)
	}
}
