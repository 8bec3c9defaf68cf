package priority

import (
	"runtime"
	"testing"
)

func TestGoHasSpareProcessorsOnlyWhileOneIsBorrowed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer WantProcessors(0)
	steps := []struct {
		do   func()
		want int
	}{
		{func() { WantProcessors(10 * Cores()) }, Cores()},
		{BorrowProcessor, Cores() + SpareProcessors},
		{BorrowProcessor, Cores() + SpareProcessors},
		{ReturnProcessor, Cores() + SpareProcessors},
		{ReturnProcessor, Cores()},
		{func() { WantProcessors(1) }, 1},
	}
	for i, step := range steps {
		step.do()
		if got := runtime.GOMAXPROCS(0); got != step.want {
			t.Errorf("after step %d there are %d processors, want %d", i, got, step.want)
		}
	}
}
