package pgwire

import (
	"context"
	"time"

	"regionfast/internal/sql/session"
)

// A cancel request comes from a stranger, and sending it on to another node costs both of them a handshake. So a node
// sends on only maxForwarded of them a second.
const maxForwarded = 100

// cancelStatement serves a cancel request, whichever node has the session.
func (c *conn) cancelStatement(pid uint32, secret []byte) {
	if len(secret) != len(session.CancelKey{}) {
		return
	}
	server := c.server
	key := session.CancelKey(secret)
	if server.engine.CancelHere(pid, key) {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	select {
	case server.forwarding <- struct{}{}:
		time.AfterFunc(time.Second, func() { <-server.forwarding })
		server.engine.CancelElsewhere(ctx, pid, key)
	case <-ctx.Done():
	}
}
