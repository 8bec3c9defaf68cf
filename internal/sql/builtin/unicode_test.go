package builtin

import (
	"runtime"
	"strings"
	"testing"
)

func TestANormalFormThatIsTooLargeIsNotMade(t *testing.T) {
	ligatures := strings.Repeat("\ufdfa", 3_000_000) // of 18 letters each
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := normalize(ligatures, "NFKD")
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 32<<20 {
		t.Errorf("it took %d MiB, and the error is %v", taken>>20, err)
	}
}
