package sequence

import "regionfast/internal/base"

// TakeUnsettled returns the time up to which another node may still draw below the session's values since the last call,
// or zero. A commit waits until that is past, and so must any answer that the client gets without one. No node draws below
// a value that has come from this node's right.
func (d *Drawing) TakeUnsettled() base.Timestamp {
	until := d.unsettled
	d.unsettled = 0
	return until
}

// Unsettle notes the time of a number that the Drawing has not seen.
func (d *Drawing) Unsettle(until base.Timestamp) { d.unsettled = max(d.unsettled, until) }
