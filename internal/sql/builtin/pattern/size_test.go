package pattern

import (
	"runtime"
	"testing"
)

func TestRepetitionsOfALargeClassShareItsCharacters(t *testing.T) {
	allocated := func(pattern string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		re, err := compile(pattern, "", false)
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
