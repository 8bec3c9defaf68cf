package pgwire

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// control calls f with a socket's descriptor, if it has one. It fails if the socket has been closed.
func control(socket net.Conn, f func(fd int)) error {
	withDescriptor, ok := socket.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { f(int(fd)) })
}

// hungUp reports whether the peer has closed the connection, even behind data that is still unread.
func hungUp(socket net.Conn) bool {
	gone := false
	err := control(socket, func(fd int) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = n > 0
	})
	return gone || err != nil
}

// mayHaveHungUp returns all for which hungUp would report true, with one system call. In an overload thousands are asked.
// A descriptor may have been closed and used again meanwhile, so it may return others too.
func mayHaveHungUp(conns []*conn) (suspects []*conn) {
	if len(conns) == 0 {
		return nil
	}
	polled := make([]unix.PollFd, len(conns))
	for i, c := range conns {
		polled[i] = unix.PollFd{Fd: c.descriptor, Events: unix.POLLRDHUP}
	}
	if _, err := unix.Poll(polled, 0); err != nil {
		return conns
	}
	for i, c := range conns {
		if polled[i].Revents != 0 {
			suspects = append(suspects, c)
		}
	}
	return suspects
}

// rawOf returns what is beneath a socket, or nil and -1 if it has no descriptor.
func rawOf(socket net.Conn) (raw syscall.RawConn, descriptor int32) {
	descriptor = -1
	if control(socket, func(fd int) { descriptor = int32(fd) }) == nil && descriptor >= 0 {
		raw, _ = socket.(syscall.Conn).SyscallConn() // which has just succeeded
	}
	return raw, descriptor
}

func setUserTimeout(socket net.Conn, timeout time.Duration) {
	setMilliseconds(socket, unix.TCP_USER_TIMEOUT, timeout)
}

// setLongestBackoff bounds the pause between two retransmissions, and between two probes of a closed window. Before
// Linux 6.15 it does nothing.
func setLongestBackoff(socket net.Conn, pause time.Duration) {
	const tcpRTOMaxMS = 44
	setMilliseconds(socket, tcpRTOMaxMS, min(max(pause, time.Second), usualLongestBackoff))
}

// setMilliseconds may fail, which leaves the kernel's own value.
func setMilliseconds(socket net.Conn, option int, value time.Duration) {
	_ = control(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, int(value.Milliseconds())) })
}

// silenceOf returns for how long the peer's machine has sent nothing, and whether it has been sent something since
// that it must answer.
func silenceOf(socket net.Conn) (silence time.Duration, owesAnswer bool) {
	_ = control(socket, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		heard := min(info.Last_ack_recv, info.Last_data_recv)
		silence = time.Duration(heard) * time.Millisecond
		owesAnswer = info.Probes > 0 || info.Unacked > 0 && info.Last_data_sent < heard
	})
	return silence, owesAnswer
}

// sinceLastData returns how long ago the kernel last received data from the peer, to a few milliseconds.
func sinceLastData(socket net.Conn) (since time.Duration) {
	_ = control(socket, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}

// delayAcks has the kernel hold back its acknowledgement of the next request, so that the answer can carry it.
func delayAcks(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // it only saves a packet
	})
}
