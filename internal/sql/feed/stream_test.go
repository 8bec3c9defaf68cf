package feed

import (
	"testing"
	"time"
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
