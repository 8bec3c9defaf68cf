package pgwire

import (
	"errors"

	"golang.org/x/sys/unix"

	"regionfast/internal/network/poll"
)

// hungUp reports whether the peer has closed the connection, even behind data that is still unread.
func hungUp(socket *poll.Socket) bool {
	gone := false
	err := socket.Control(func(fd int) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = n > 0
	})
	return gone || err != nil && !errors.Is(err, errors.ErrUnsupported)
}
