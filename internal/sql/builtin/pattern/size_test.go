package pattern

import (
	"runtime"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func anyAmount(int) error { return nil }

func TestRepetitionsOfALargeClassShareItsCharacters(t *testing.T) {
	allocated := func(pattern string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		re, err := compile(pattern, "", false, anyAmount)
		if err == nil && re.parts != nil {
			_, err = re.parts()
		}
		runtime.ReadMemStats(&after)
		if err != nil {
			t.Fatalf("%s: %v", pattern, err)
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	allocated(`\w[[:print:]]`) // which spells the classes, once for all
	for _, pattern := range []string{`^\w{990}$`, `^[[:print:]]{1,490}$`, `^(\w{1,255}?)@(\w{1,255})$`} {
		if n := allocated(pattern); n > 6<<20 {
			t.Errorf("%s took %d KiB", pattern, n>>10)
		}
	}
}

func live() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Any role can fill the cache, and no session's memory counts it.
func TestTheCacheKeepsFewLargePatterns(t *testing.T) {
	slowtest.Skip(t)
	before := live()
	for i := range 8 {
		if _, err := cached(`^`+strings.Repeat(`\w`, 200)+strings.Repeat("x", i), "", false, anyAmount); err != nil {
			t.Fatal(err)
		}
	}
	if kept := live() - before; kept > 40<<20 {
		t.Errorf("it keeps %d MiB", kept>>20)
	}
}

func TestAnAnchoredPatternKeepsLittleMemory(t *testing.T) {
	for _, pattern := range []string{`^\w{1,290}-$`, `^[[:print:]]{310}$`, `^` + strings.Repeat(`()`, 200) + `\w$`} {
		const copies = 8
		var kept []*Regexp
		before := live()
		for range copies {
			re, err := compile(pattern, "", false, anyAmount)
			if err != nil {
				t.Fatal(err)
			}
			kept = append(kept, re)
		}
		if each := (live() - before) / copies; each > 512<<10 {
			t.Errorf("%.20s keeps %d KiB", pattern, each>>10)
		}
		runtime.KeepAlive(kept)
	}
}
