// Package poll lets a busy node take its input in batches, as a network card coalesces its interrupts.
//
// Go wakes a thread for each packet, and that thread starts with cold caches. A request then costs several times what
// it would right after another of its kind. So a node's busiest sockets leave Go's poller for an epoll of their own,
// which is joined to Go's by a gate:
//
//	sockets --> epoll --gate--> Go's poller     open: a packet wakes its reader at once
//	              |
//	              +---> Gather                  shut: packets wake nobody, and all their readers then run together
//
// Each Gather shuts the gate for a time that it names, so a caller that is held up delays nobody for longer.
//
// A socket is still a net.Conn with a goroutine of its own. In the epoll it is read only when something has arrived, where
// Go begins each wait with a read that finds nothing. But through the open gate a lone request wakes a second thread, so
// sockets go back to Go's poller once nobody gathers. On other systems than Linux, they never leave it.
package poll
