package pgwire

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/sql/notify"
)

// As in PostgreSQL, notifications are sent only between transactions: before a ReadyForQuery, or while the client is
// silent. The connection's goroutine is then waiting to read, so a second one writes them.

// startListening is called by the session, in the middle of a batch.
func (c *conn) startListening(l *notify.Listener) {
	c.listener = l
	l.OnLoss(c.interrupt)
	go func() {
		for {
			select {
			case <-c.ctx.Done():
				return
			case <-l.Ready():
				c.pushNotifications()
			}
		}
	}()
}

func (c *conn) pushNotifications() {
	c.writing.Lock()
	defer c.writing.Unlock()
	if !c.mayPush {
		return
	}
	out := output{to: c.to, encoding: c.encoding}
	out.notifications(c.listener)
	if out.Flush() != nil {
		c.interrupt()
	}
}

// ReadyForQuery implements frontend.Client.
func (c *conn) ReadyForQuery(status byte) {
	if c.listener != nil && status == 'I' {
		c.notifications(c.listener)
	}
	c.output.ReadyForQuery(status)
}

// notifications writes those that wait. As in PostgreSQL, one that the client's encoding cannot hold ends the connection.
func (o *output) notifications(l *notify.Listener) {
	for _, n := range l.Take() {
		channel, channelErr := o.exactText(n.Channel.Name)
		payload, payloadErr := o.exactText(n.Payload)
		if err := cmp.Or(channelErr, payloadErr); err != nil {
			l.Abandon(err)
			return
		}
		m := pgproto3.NotificationResponse{PID: n.Sender, Channel: channel, Payload: payload}
		o.keep(m.Encode(o.buf))
	}
}
