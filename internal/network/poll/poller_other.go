//go:build !linux

package poll

import (
	"errors"
	"net"
	"time"
)

// Poller does nothing on this system.
type Poller struct{}

// New returns a poller.
func New() (*Poller, error) { return new(Poller), nil }

func (*Poller) wantsSockets() bool { return false }

func (*Poller) copyAcross(net.Conn) (net.Conn, error) { return nil, errors.ErrUnsupported }

// Gather returns at once.
func (*Poller) Gather(hold, patience time.Duration) {}

// Close does nothing.
func (*Poller) Close() {}
