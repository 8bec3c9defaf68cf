//go:build !linux

package pgwire

import (
	"net"
	"syscall"
	"time"
)

// hungUp needs POLLRDHUP. Without it a statement runs to its end, as in PostgreSQL by default.
func hungUp(net.Conn) bool { return false }

func sinceLastData(net.Conn) time.Duration    { return 0 }
func mayHaveHungUp([]*conn) []*conn           { return nil }
func rawOf(net.Conn) (syscall.RawConn, int32) { return nil, -1 }

// Without these, only keepalives find a vanished client.

func setUserTimeout(net.Conn, time.Duration)    {}
func setLongestBackoff(net.Conn, time.Duration) {}
func silenceOf(net.Conn) (time.Duration, bool)  { return 0, false }

func delayAcks(syscall.RawConn) {}
