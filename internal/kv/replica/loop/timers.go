package loop

import "time"

// VisitsPerTurn bounds the timers that one turn takes. When a node comes or goes, every replica is due a tick. In one
// turn that would hold up the answers to the first.
const VisitsPerTurn = 256

// Timer asks for something to be ticked at a time.
type Timer[T any] struct {
	At  time.Duration
	For *T
}

// Timers is a binary heap with the earliest first. Package container/heap would allocate twice for each timer, and
// every write to a range sets one.
type Timers[T any] []Timer[T]

// Add sets a timer.
func (t *Timers[T]) Add(next Timer[T]) {
	heap := append(*t, next)
	*t = heap
	for i := len(heap) - 1; i > 0; {
		parent := (i - 1) / 2
		if heap[i].At >= heap[parent].At {
			return
		}
		heap[i], heap[parent] = heap[parent], heap[i]
		i = parent
	}
}

// TakeFirst removes the earliest timer, which must exist.
func (t *Timers[T]) TakeFirst() Timer[T] {
	heap := *t
	first := heap[0]
	last := len(heap) - 1
	heap[0] = heap[last]
	heap[last] = Timer[T]{}
	*t = heap[:last]
	t.sink(0)
	return first
}

// sink moves a timer down until none below it is earlier.
func (t Timers[T]) sink(i int) {
	for child := 2*i + 1; child < len(t); child = 2*i + 1 {
		if child+1 < len(t) && t[child+1].At < t[child].At {
			child++
		}
		if t[child].At >= t[i].At {
			return
		}
		t[i], t[child] = t[child], t[i]
		i = child
	}
}
