package pgwire

import (
	"context"
	"math"
	"net"
	"syscall"
	"time"

	"regionfast/internal/base/priority"
)

// door accepts a listener's connections. In a storm of logins it takes only as many as the node can serve, and has the
// kernel ignore the others' SYNs. A longer queue would hold only connections whose clients have gone.
type door struct {
	listener  net.Listener
	scheduler *priority.Scheduler
	loginCost time.Duration
	narrow    bool
}

func (d *door) accept() (net.Conn, error) {
	if storm := d.scheduler.InStorm(); storm != d.narrow {
		d.narrow = storm
		d.setBacklog()
	}
	d.scheduler.AwaitAccept(context.Background(), d.loginCost)
	return d.listener.Accept()
}

// setBacklog may fail, which only leaves the kernel's queue as it is.
func (d *door) setBacklog() {
	backlog := math.MaxInt32 // which the kernel cuts to net.core.somaxconn, as Go's own listeners have it
	if d.narrow {
		backlog = priority.StormBacklog
	}
	if withDescriptor, ok := d.listener.(syscall.Conn); ok {
		if raw, err := withDescriptor.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), backlog) })
		}
	}
}
