// Package preauth bounds the connections that have not yet said who they are.
//
// Turning new connections away when the waiting set is full would let a stranger lock everybody out by holding
// the places. So the connection that has waited longest is closed instead: an honest one needs only a
// few round trips, and to push it out a stranger must open Size connections in that time. One that opens many from one
// address pushes out only its own.
package preauth

import (
	"cmp"
	"container/list"
	"io"
	"net"
	"sync"
)

// Size is how many may wait, unless a Set says otherwise. With a TLS handshake under way each holds under 100 KB.
const Size = 1024

// Set holds the waiting connections. The zero Set is empty, and it is safe for concurrent use.
type Set struct {
	Size int // if not zero, in place of the package's

	mu      sync.Mutex
	waiting list.List      // of *waiter
	counts  map[string]int // of the waiters from each address
}

type waiter struct {
	conn    io.Closer
	address string // empty if it is not known
	left    bool
}

// Enter adds a connection. Call leave, any number of times, once it has authenticated or ended.
func (l *Set) Enter(conn io.Closer) (leave func()) {
	w := &waiter{conn: conn}
	if socket, ok := conn.(interface{ RemoteAddr() net.Addr }); ok {
		w.address, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	}
	l.mu.Lock()
	var oldest io.Closer
	if size := cmp.Or(l.Size, Size); l.waiting.Len() == size {
		victim := l.waiting.Front()
		for l.counts[w.address] > size/8 && victim.Value.(*waiter).address != w.address {
			victim = victim.Next()
		}
		oldest = victim.Value.(*waiter).conn
		l.remove(victim)
	}
	if l.counts == nil {
		l.counts = map[string]int{}
	}
	l.counts[w.address]++
	place := l.waiting.PushBack(w)
	l.mu.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(place)
	}
}

// remove does nothing the second time. The caller holds l.mu.
func (l *Set) remove(place *list.Element) {
	w := place.Value.(*waiter)
	if w.left {
		return
	}
	w.left = true
	l.waiting.Remove(place)
	l.counts[w.address]--
	if l.counts[w.address] == 0 {
		delete(l.counts, w.address)
	}
}
