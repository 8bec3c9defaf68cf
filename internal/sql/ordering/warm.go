package ordering

import "regionfast/internal/base/prefetch"

// Warm asks the processor for the lists in which every transaction notes its tables.
func (l *Locks) Warm() {
	prefetch.Room(l.users.arrivals)
	prefetch.Room(l.passages.open)
	prefetch.Room(l.passages.watch.passages)
	prefetch.Room(l.passages.watch.tables)
}
