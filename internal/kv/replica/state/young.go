package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// YoungRange is a range that has split off, and is not known to have had a leader.
type YoungRange struct {
	ID         base.RangeID
	Start      base.Key
	Generation uint64 // at its birth
}

// YoungRanges is a list of them.
type YoungRanges []YoungRange

// Code is the list's binary form.
func (list *YoungRanges) Code(c *codec.Coder) {
	codec.Slice(c, (*[]YoungRange)(list), func(y *YoungRange, c *codec.Coder) {
		codec.Uint(c, &y.ID)
		codec.String(c, &y.Start)
		codec.Uint(c, &y.Generation)
	})
}
