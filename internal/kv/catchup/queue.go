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

// Queue holds work by priority, and then by age. The zero value is empty.
type Queue[T any] struct {
	waiting [Safe + 1][]T
}

// Push adds work.
func (q *Queue[T]) Push(p Priority, work T) { q.waiting[p] = append(q.waiting[p], work) }

// First returns the work that is next, and its priority, which is zero if there is none.
func (q *Queue[T]) First() (work T, p Priority) { return q.FirstExcept(0) }

// FirstExcept is First, but passes over one priority.
func (q *Queue[T]) FirstExcept(skipped Priority) (work T, p Priority) {
	for p, list := range q.waiting {
		if len(list) > 0 && Priority(p) != skipped {
			return list[0], Priority(p)
		}
	}
	return work, 0
}

// Waiting returns the work of a priority, the oldest first. The caller must not change it.
func (q *Queue[T]) Waiting(p Priority) []T { return q.waiting[p] }

// Pop removes the oldest work of a priority.
func (q *Queue[T]) Pop(p Priority) {
	clear(q.waiting[p][:1])
	q.waiting[p] = q.waiting[p][1:]
	if len(q.waiting[p]) == 0 {
		q.waiting[p] = nil
	}
}
