//go:build !linux

package pgwire

import "regionfast/internal/network/poll"

// hungUp needs POLLRDHUP. Without it a statement runs to its end, as in PostgreSQL by default.
func hungUp(*poll.Socket) bool { return false }
