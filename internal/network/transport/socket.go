package transport

import (
	"net"

	"regionfast/internal/network/poll"
)

// socketOf returns the socket under TLS and other wrappers.
func socketOf(c net.Conn) *poll.Socket {
	for {
		switch outer := c.(type) {
		case *poll.Socket:
			return outer
		case interface{ NetConn() net.Conn }:
			c = outer.NetConn()
		default:
			return poll.NewSocket(c)
		}
	}
}

// abort closes a connection and discards what it has not sent. It never waits, as closing TLS might.
func abort(c net.Conn) { socketOf(c).Abort() }
