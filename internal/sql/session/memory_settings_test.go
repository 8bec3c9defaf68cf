package session

import (
	"fmt"
	"runtime"
	"testing"
)

// These tests are of memory that once escaped the count. Their engines have 32 MiB for statements.

func TestTheNamesOfCustomSettingsAreCounted(t *testing.T) {
	c, _ := open(t)
	const names, nameBytes = 10, 900_000
	for i := range names {
		c.must(fmt.Sprintf("SELECT set_config('a.' || repeat('x', %d) || %d, '', true)", nameBytes, i))
	}
	if kept, counted := c.initial.Bytes(), c.account.Held(); counted < int64(kept) {
		t.Errorf("the session keeps %d bytes of names, and %d are counted", kept, counted)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestACachedDoBlockKeepsNoPlans(t *testing.T) {
	c, _ := open(t)
	body := "PERFORM " + listOf(50, "ROW(t.*)", ",") + " FROM " + nested(5, "*,*,*,*") // of some 9 MB, once planned
	before := liveHeap()
	for i := range 20 {
		c.must(fmt.Sprintf("DO $$ BEGIN %s; END -- %d\n$$", body, i))
	}
	if grown := liveHeap() - before; grown > 48<<20 {
		t.Errorf("the node keeps %d MiB for twenty blocks that have ended", grown>>20)
	}
}
