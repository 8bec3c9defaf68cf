package feed

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// tally is a Conn that notes the most bytes that have come between two keepalives.
type tally struct {
	Conn
	since, most int
}

func (*tally) Buffered() int { return 0 }

func (c *tally) CopyData(message []byte) {
	c.since += len(message)
	if message[0] == 'k' {
		c.since = 0
	}
	c.most = max(c.most, c.since)
}

// The whole transaction is sent within a second, but a subscriber may need minutes for it, and answers only keepalives.
func TestALargeTransactionHasKeepalivesAllThroughIt(t *testing.T) {
	conn := new(tally)
	st := &stream{Source: Source{WallClock: time.Now}, conn: conn, slot: new(Slot), decoder: new(decoder)}
	st.heardAt.Store(new(time.Now()))
	for range 100_000 {
		st.sendData(1, []byte("a narrow row"))
	}
	if conn.most > 2*keepaliveBytes {
		t.Errorf("%d bytes were sent with no keepalive", conn.most)
	}
}

// driver is a Conn that confirms keepalives by itself, as psycopg2 and pgjdbc do. Its application has stored nothing
// beyond a position.
type driver struct {
	Conn
	stored, lastMessage, confirmed base.Timestamp
}

func (*driver) Buffered() int { return 0 }

func (d *driver) CopyData(message []byte) {
	position := base.Timestamp(wire.Uint64(message[1:]))
	if message[0] == 'w' {
		d.lastMessage = position
	} else if d.stored >= d.lastMessage {
		d.confirmed = max(d.confirmed, position)
	}
}

func TestAKeepaliveHasNoDriverConfirmWhatItsApplicationHasNotStored(t *testing.T) {
	const first, second, idle = 10 * kv.ChangeTick, 20 * kv.ChangeTick, 30 * kv.ChangeTick
	for name, c := range map[string]struct {
		then         []base.Timestamp // the LSNs of the messages after the two commits
		stored, want base.Timestamp
	}{
		"after a table's description":        {[]base.Timestamp{second + 1, 0}, first, 0},
		"within a large transaction":         {[]base.Timestamp{first - 1}, first, 0},
		"while the application is behind":    {nil, first, 0},
		"once the application has caught up": {nil, second, idle},
	} {
		conn := &driver{stored: c.stored}
		st := &stream{Source: Source{WallClock: time.Now}, conn: conn, slot: new(Slot), decoder: &decoder{position: idle}}
		st.heardAt.Store(new(time.Now()))
		for _, lsn := range append([]base.Timestamp{first, second}, c.then...) {
			st.sendData(lsn, []byte("message"))
		}
		st.sendKeepalive()
		if conn.confirmed != c.want {
			t.Errorf("%s, the driver confirms %d and not %d", name, conn.confirmed, c.want)
		}
	}
}
