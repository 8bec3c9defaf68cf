//go:build !linux

package pgwire

import "net"

// hungUp needs POLLRDHUP. Without it a statement runs to its end, as in PostgreSQL by default.
func hungUp(net.Conn) bool { return false }
