package wan

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// call is one relayed connection: two sockets, and a flow out of each.
type call struct {
	caller, callee int
	there, back    *flow
}

const noSocket = -1 // the callee's, until it has been dialled

// accept takes one call to the address that a site advertises.
func (w *worker) accept(listener, site int) error {
	in, source, err := unix.Accept4(listener, unix.SOCK_NONBLOCK)
	if err == unix.EAGAIN || err == unix.ECONNABORTED || err == unix.EINTR {
		return nil
	} else if err != nil {
		return fmt.Errorf("accepting with %d sockets open: %w", len(w.readers), err)
	}
	c := &call{caller: site, callee: int(w.board.tunnelEnd.Load())}
	if !w.Sites[site].Tunnel {
		ip := netip.AddrFrom4(source.(*unix.SockaddrInet4).Addr)
		caller, known := w.siteAt[ip]
		if !known {
			fmt.Fprintf(os.Stderr, "the relay refused a call from %v: a node must dial from the IP that it listens on\n", ip)
			resetOnClose(in)
			return unix.Close(in)
		}
		c.caller, c.callee = caller, site
	}
	c.there = w.newFlow(c, c.caller, c.callee)
	c.back = w.newFlow(c, c.callee, c.caller)
	c.there.back, c.back.back = c.back, c.there
	c.there.notBefore = w.now() + 2*c.there.delay
	w.board.connections.Add(1)
	w.wakeAt(c.there, c.there.notBefore)
	return w.attach(c.there, in)
}

// attach gives a flow the socket that it reads.
func (w *worker) attach(f *flow, socket int) error {
	f.src, f.back.dst = socket, socket
	w.readers[int32(socket)] = f
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // fails only if already reset
	return w.watch(socket, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// handshake dials the callee once a round trip has passed, and neither direction is cut.
func (w *worker) handshake(c *call) {
	cut := c.there.cut.Load() || c.back.cut.Load()
	switch {
	case cut && c.there.ending: // on a real network it would never have connected
		w.reset(c)
	case cut:
		c.there.notBefore = 0
		w.hold(c.there)
	case c.there.notBefore == 0: // the cut has healed, and the handshake starts again
		c.there.notBefore = w.now() + 2*c.there.delay
		w.wakeAt(c.there, c.there.notBefore)
	case w.now() < c.there.notBefore:
		w.wakeAt(c.there, c.there.notBefore)
	default:
		w.failure = errors.Join(w.failure, w.dial(c))
	}
}

// dial calls the callee from the caller's IP.
func (w *worker) dial(c *call) error {
	out, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		err = errors.Join(
			unix.SetsockoptInt(out, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
			unix.Bind(out, &unix.SockaddrInet4{Addr: w.Sites[c.caller].Listen.Addr().As4()}))
	}
	if err != nil {
		return fmt.Errorf("calling with %d sockets open: %w", len(w.readers), err)
	}
	// A failure shows later as an error on the socket, and reaches the caller as a reset.
	target := w.Sites[c.callee].Listen
	_ = unix.Connect(out, &unix.SockaddrInet4{Addr: target.Addr().As4(), Port: int(target.Port())})
	c.there.blocked = true // until the socket has connected
	err = w.attach(c.back, out)
	w.fill(c.there)
	return err
}

// resetOldTunnels ends the calls through tunnels that no longer lead where they did.
func (w *worker) resetOldTunnels() {
	for _, f := range w.readers {
		if c := f.call; w.Sites[c.caller].Tunnel && c.callee != int(w.board.tunnelEnd.Load()) {
			w.reset(c)
		}
	}
}

// reset closes a call so that both ends see a TCP reset.
func (w *worker) reset(c *call) {
	resetOnClose(c.there.src)
	resetOnClose(c.back.src)
	w.close(c)
}

func resetOnClose(socket int) {
	_ = unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // fails for noSocket
}

func (w *worker) close(c *call) {
	for _, f := range [...]*flow{c.there, c.back} {
		f.done, f.queue = true, nil
		if f.src != noSocket {
			delete(w.readers, int32(f.src))
			w.closing = append(w.closing, f.src)
		}
	}
	w.board.connections.Add(-1)
}
