package pgwire

import (
	"time"

	"regionfast/internal/kv"
)

// hangUpInterval is longer than a healthy transfer takes, so those are never looked at.
const hangUpInterval = 250 * time.Millisecond

// watchForHangUps cancels the statements of clients that have hung up or vanished, so that their locks are freed.
//
// The usual way is a second goroutine that reads from each socket while its statement runs, which
// costs every batch a hand-over between goroutines. Here a batch costs two atomic additions, and only one
// that has run for a whole interval has its socket examined.
func (s *Server) watchForHangUps(done <-chan struct{}) {
	ticker := time.NewTicker(hangUpInterval)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		now := time.Now()
		var slow []*conn
		for _, c := range s.connections() {
			c.endIfVanished(now)
			progress := c.progress.Load()
			if c.lastProgress.Swap(progress) == progress && progress%2 == 1 && c.ctx.Err() == nil {
				slow = append(slow, c)
			}
		}
		for _, c := range mayHaveHungUp(slow) {
			if hungUp(c.socket) {
				c.cancel(kv.ErrClientGone)
			}
		}
	}
}
