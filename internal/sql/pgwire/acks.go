package pgwire

import "time"

// Linux waits longestAckDelay for an answer to carry its acknowledgement of a request. Once it has waited in vain, as it
// does for any commit across regions, it acknowledges the next request at once, in a packet of its own.
const longestAckDelay = 40 * time.Millisecond

// A connection that has had mostSlowInARow slow batches is not expected to have a quick one next. A packet costs about
// as much as that many calls of delayAcks.
const mostSlowInARow = 8

// ackDelays decides when a connection calls delayAcks. That saves a packet only if the next batch is quick, and none is
// in a region whose witnesses are over 40 ms away.
type ackDelays struct{ slowInARow uint8 }

// note takes how long a batch has taken, and reports whether to call delayAcks.
func (a *ackDelays) note(took time.Duration) bool {
	if took < longestAckDelay {
		a.slowInARow = 0
		return false
	} else if a.slowInARow == mostSlowInARow {
		return false
	}
	a.slowInARow++
	return true
}
