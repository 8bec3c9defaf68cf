package rpc

import "time"

// The time for a byte is that of two links of 1 MB/s: to the leaseholder, and on to its followers.
const timePerItem, timePerByte = 100 * time.Microsecond, 2 * time.Microsecond

// ExtraTime returns how much longer than a small request one with this footprint may take.
func (f Footprint) ExtraTime() time.Duration {
	bytes := 0
	for i := range f.Items {
		bytes += len(f.Items[i].Row)
	}
	for block := range f.Blocks {
		bytes += block.Rows.Size()
	}
	return time.Duration(len(f.Items))*timePerItem + time.Duration(bytes)*timePerByte
}

// LargeReply is the size from which a reply takes its time on a link.
const LargeReply = 512 << 10

// Notice returns what is sent ahead of a large reply, or nil for any other. No reply is taken until all of it has come,
// so its gateway could not otherwise tell a slow link from a range that does not answer.
func (r *Reply) Notice() *Reply {
	bytes := 0
	for i := range r.Rows {
		bytes += len(r.Rows[i].Key) + len(r.Rows[i].Row)
	}
	if bytes < LargeReply || r.Status != OK {
		return nil
	}
	return &Reply{ID: r.ID, For: r.For, Status: Waiting, Foreseen: time.Duration(bytes) * timePerByte}
}

// IsNotice reports whether the reply is one that Notice has returned.
func (r *Reply) IsNotice() bool { return r.Status == Waiting && len(r.Holders) == 0 && r.Foreseen > 0 }
