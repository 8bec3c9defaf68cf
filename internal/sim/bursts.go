package sim

import (
	"fmt"
	"slices"

	"regionfast/internal/base"
)

// burstClients is how many clients send at one instant, in a run that has bursts.
const burstClients = 48

// startBursts adds a heavy load, whose transactions meet no others and arrive together. So a turn, an append, a sync
// and a batch of rows each hold many.
func (c *cluster) startBursts() {
	first := len(c.calls)
	c.calls = slices.Grow(c.calls, burstClients)[:first+burstClients]
	var burst func()
	burst = func() {
		if c.closing {
			return
		}
		c.After(c.upTo(2*second), burst)
		n := oneOf(c.rand, c.nodes...)
		for i := first; i < len(c.calls) && n.up(); i++ {
			if c.calls[i] == nil || c.calls[i].ended() {
				c.calls[i] = c.send(n, &order{whole: true, prompt: true, statements: []statement{c.posting()}})
			}
		}
	}
	c.After(c.upTo(second), burst)
}

// posting writes new rows, which no other client reads.
func (c *cluster) posting() statement {
	var keys []base.Key
	rows := 1 + c.rand.IntN(8)
	if c.oneIn(32) {
		rows = 200
	}
	for range rows {
		keys = append(keys, base.Key(fmt.Sprintf("%c%d", oneOf(c.rand, 'h', 'm'), c.newSerial().Int)))
	}
	return overwriting(keys...)
}
