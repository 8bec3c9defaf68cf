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
