package node

import "testing"

func TestAllTheLimitsTogetherFitWhatTheSystemAllows(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ memory, system int64 }{{512, 2560}, {1920, 2560}, {24 << 10, 32 << 10}, {8 << 10, 32 << 10}} {
		memory, system := c.memory*mib, c.system*mib
		l := divideMemory(memory, system)
		store := memory / 2
		if sum := store + l.statements + 6*l.transactions; sum > system {
			t.Errorf("%+v: the store, the statements and a commit may take %d MiB", c, sum/mib)
		}
		if sum := store + l.fitHeap(heapLimit(memory, l.lastCeiling), l.lastCeiling); sum > system/8*7 {
			t.Errorf("%+v: the store and the heap may take %d MiB before any session is stopped", c, sum/mib)
		}
		if memory <= system/4 && l.statements != memory/2 {
			t.Errorf("%+v: statements have only %d MiB", c, l.statements/mib)
		}
	}
}

// excesses notes what a node asks of its engine.
type excesses struct{ large, crowds int64 }

func (e *excesses) Relieve(excess int64) int {
	e.large = excess
	return 0
}

func (e *excesses) ThinCrowds(excess int64) int {
	e.crowds = excess
	return 0
}

func TestCrowdsAreThinnedOnlyWhenTheSystemHasNoMoreRoom(t *testing.T) {
	l := memoryLimits{ceiling: 10, lastCeiling: 20}
	for live, want := range map[int64]excesses{5: {}, 15: {5, 0}, 25: {15, 5}} {
		var got excesses
		l.relieve(&got, live)
		if got != want {
			t.Errorf("with %d live: got %+v", live, got)
		}
	}
}

// ulimit counts the gaps in the heap, which have come to four fifths of what the collector allows.
func TestUnderUlimitTheHeapHasRoomForItsGaps(t *testing.T) {
	const mib, memory, limit = 1 << 20, 1920 << 20, 2560 << 20
	l := limitsWithin(memory, limit, limit-270*mib)
	if sum := memory/2 + l.fitHeap(heapLimit(memory, l.lastCeiling), l.lastCeiling)/5*9; sum > limit {
		t.Errorf("the store, the heap and its gaps may take %d MiB", sum/mib)
	}
	if limitsWithin(memory, limit, limit) != divideMemory(memory, limit) {
		t.Error("a node without ulimit has left room for gaps")
	}
}
