package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// delayAcks has the kernel acknowledge every second segment of a connection, and not each one. Linux does that by
// itself only while each segment is promptly answered by one the other way, and on many links few are.
// The kernel undoes the setting whenever an acknowledgement has waited for 40 ms.
func delayAcks(conn net.Conn) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // only a saving
	})
}

// packetsSent returns the kernel's count of the segments that a connection has sent, bare acknowledgements included.
// The count wraps around.
func packetsSent(conn net.Conn) (count uint32, known bool) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Segs_out
			known = true
		}
	})
	return count, known
}

// withSocket calls use with a connection's socket, unless it has none or is closed.
func withSocket(conn net.Conn, use func(fd int)) {
	tcp, ok := underlying(conn).(*net.TCPConn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { use(int(fd)) })
}
