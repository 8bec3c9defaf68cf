package catchup

import (
	"slices"
	"testing"
)

// turns is work that takes so many.
type turns struct {
	name        string
	total, left int
}

func (w *turns) IsLarge() bool { return w.total >= 1000 }
func (w *turns) IsTiny() bool  { return w.total == 1 }

func TestOnlyTinyWorkPassesALargeSnapshot(t *testing.T) {
	var q Queue[*turns]
	for _, w := range []turns{{"large", 1000, 1000}, {"middling", 10, 10}, {"tiny", 1, 1}, {"tiny too", 1, 1}} {
		q.Push(Safe, &w)
	}
	var finished []string
	for w, p := q.First(); p != 0; w, p = q.First() {
		w.left--
		if w.left == 0 {
			finished = append(finished, w.name)
			q.Pop(p)
		}
	}
	if want := []string{"tiny", "tiny too", "large", "middling"}; !slices.Equal(finished, want) {
		t.Errorf("they finish in the order %q", finished)
	}
}
