//go:build !linux

package poll

import (
	"net"
	"time"
)

// Poller does nothing on this system.
type Poller struct{}

// New returns a poller.
func New() (*Poller, error) { return new(Poller), nil }

// Adopt returns the connection as it is.
func (*Poller) Adopt(conn net.Conn) (net.Conn, error) { return conn, nil }

// Gather returns at once.
func (*Poller) Gather(hold, patience time.Duration) {}

// Close does nothing.
func (*Poller) Close() {}
