package catchup

// Priority orders the work for one receiver. The zero value is none.
type Priority uint8

// The priorities, first to last.
const (
	Needed   Priority = iota + 1 // the range has no majority without this replica
	Greeting                     // a few bytes find out what it lacks, and let it vote again
	Register                     // the first range has the register of nodes, without which none can be replaced
	NoSpare                      // one more loss would stop the range
	AtHome                       // the lease is to go there next, which can then overlap with the rest of the catching up
	OneSpare                     // two losses would stop the range
	Safe                         // three would
)

// Queue holds work by priority, and then by age, but tiny work may pass a large snapshot. The zero value is empty.
type Queue[T any] struct {
	waiting [Safe + 1][]T
	looks   int // at a large snapshot that was first, since the last chance to pass it
}

// Sized is work that knows whether it takes minutes under a low cap, or only a moment.
type Sized interface {
	IsLarge() bool
	IsTiny() bool
}

// Of the passWithin behind a large snapshot, one may pass it at every passEvery-th look. So that is never silent for long.
const passWithin, passEvery = 64, 8

// letTinyPass keeps a small table from staying on one disk for as long as a large one of its shard is being copied.
func (q *Queue[T]) letTinyPass(list []T) {
	if first, ok := any(list[0]).(Sized); len(list) == 1 || !ok || !first.IsLarge() {
		return
	}
	q.looks = (q.looks + 1) % passEvery
	for i := 1; q.looks == 0 && i < min(len(list), passWithin); i++ {
		if sized, ok := any(list[i]).(Sized); ok && sized.IsTiny() {
			tiny := list[i]
			copy(list[1:], list[:i])
			list[0] = tiny
			return
		}
	}
}

// Push adds work.
func (q *Queue[T]) Push(p Priority, work T) { q.waiting[p] = append(q.waiting[p], work) }

// First returns the work that is next, and its priority, which is zero if there is none.
func (q *Queue[T]) First() (work T, p Priority) { return q.FirstExcept(0) }

// FirstExcept is First, but passes over one priority.
func (q *Queue[T]) FirstExcept(skipped Priority) (work T, p Priority) {
	for p, list := range q.waiting {
		if len(list) > 0 && Priority(p) != skipped {
			q.letTinyPass(list)
			return list[0], Priority(p)
		}
	}
	return work, 0
}

// Waiting returns the work of a priority, in order. The caller must not change it.
func (q *Queue[T]) Waiting(p Priority) []T { return q.waiting[p] }

// Pop removes the first work of a priority.
func (q *Queue[T]) Pop(p Priority) {
	clear(q.waiting[p][:1])
	q.waiting[p] = q.waiting[p][1:]
	if len(q.waiting[p]) == 0 {
		q.waiting[p] = nil
	}
}
