package pgwire

import (
	"net"
	"sync/atomic"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/settings"
)

// A client has vanished if its machine leaves all that it is sent unanswered for settings.TCP.Silence, as after a loss
// of power or of its region. Its connection is then closed, which frees its locks.
//
// The kernel always has something to ask: a keepalive on an idle connection, a retransmission while data is on its
// way, and a probe while the client's window is closed. But only with keepalives does it give up in time, so the
// server reads the silence off the socket itself. TCP_USER_TIMEOUT is no default, since it also ends a connection
// whose client is alive and merely does not read.

const (
	// usualLongestBackoff is Linux's longest pause between two tries.
	usualLongestBackoff = 2 * time.Minute
	// triesInSilence is how often at least the kernel should ask before the client counts as vanished.
	triesInSilence = 5
	// lastChance is how long a machine that has been silent for too long has to answer what is on its way.
	lastChance = time.Second
)

// vigil is what a connection knows of its client's silence.
type vigil struct {
	applied settings.TCP // to the socket; it belongs to the session's goroutine
	allowed atomic.Int64 // the longest silence, or zero to leave the matter to the kernel

	// These belong to watchForHangUps.
	lookAt      time.Time
	lookedUnder time.Duration // allowed, when lookAt was set
	overdue     bool          // at the last look
}

// Flush implements sql.Client. It is where the socket learns of the session's settings, before it has data to send.
func (c *conn) Flush() error {
	if c.session != nil && c.session.TCP() != c.vigil.applied {
		c.applyTCP(c.session.TCP())
	}
	return c.output.Flush()
}

func (c *conn) applyTCP(tcp settings.TCP) {
	c.vigil.applied = tcp
	socket, ok := c.socket.(*net.TCPConn)
	if !ok {
		return
	}
	keepalives := net.KeepAliveConfig{Enable: true, Idle: tcp.Idle, Interval: tcp.Interval, Count: tcp.Count}
	_ = socket.SetKeepAliveConfig(keepalives) // it fails only if the connection is lost
	setUserTimeout(socket, tcp.UserTimeout)
	allowed := tcp.Silence()
	setLongestBackoff(socket, max(allowed, tcp.UserTimeout)/triesInSilence)
	if tcp.UserTimeout != 0 { // as in PostgreSQL, it overrides the count of keepalives
		allowed = 0
	}
	c.vigil.allowed.Store(int64(allowed))
}

// closeSocket lets the kernel go on sending what is left. It would give that up once its backoff was at the bound.
func (c *conn) closeSocket() {
	if c.session != nil {
		setLongestBackoff(c.socket, usualLongestBackoff)
	}
	c.socket.Close()
}

// endIfVanished looks at the socket only when the silence could have become too long, so a few times a minute.
func (c *conn) endIfVanished(now time.Time) {
	v := &c.vigil
	allowed := time.Duration(v.allowed.Load())
	if allowed == 0 || allowed == v.lookedUnder && now.Before(v.lookAt) {
		return
	}
	silence, owesAnswer := silenceOf(c.socket)
	wasOverdue := v.overdue
	v.overdue = owesAnswer && silence >= allowed
	v.lookAt = now.Add(max(allowed-silence, lastChance))
	v.lookedUnder = allowed
	if !wasOverdue || !v.overdue {
		return
	}
	c.server.log.Info("closing the SQL connection of a client that has vanished",
		"client", c.socket.RemoteAddr().String(), "silent_for", silence)
	c.cancel(kv.ErrClientGone)
	_ = c.socket.(*net.TCPConn).SetLinger(0) // nobody will take the rest
	c.socket.Close()
}
