package rpc

import (
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
)

// This file has the form that a Footprint takes in a request. Nothing stores it, so a change to it is no new disk
// format. Each item has a set of flags, and only the fields that those name.

// CodeSent is the part's form in a message.
func (p *Footprint) CodeSent(c *codec.Coder) {
	codec.Slice(c, &p.Items, (*Item).codeSent)
	codec.Slice(c, &p.SpanItems, (*SpanItem).codeSent)
}

// itemFlags has an Item's Mode in its two lowest bits. The flags of an ordinary transfer fit in one byte.
type itemFlags uint16

const (
	itemMode      itemFlags = 3
	itemHasReadAt itemFlags = 1 << 2
	itemHasRow    itemFlags = 1 << 3
	itemHasDelta  itemFlags = 1 << 4
	itemHasDigest itemFlags = 1 << 5
	itemAbsent    itemFlags = 1 << 6
	itemForUpdate itemFlags = 1 << 7
	itemRetains   itemFlags = 1 << 8
	itemHasTrail  itemFlags = 1 << 9
	itemJoint     itemFlags = 1 << 10
	itemForShare  itemFlags = 1 << 11
)

func flagIf[F itemFlags | spanFlags](set bool, flag F) F {
	if set {
		return flag
	}
	return 0
}

// flags leaves out the fields that mean nothing in the item's mode.
func (it *Item) flags() itemFlags {
	flags := itemFlags(it.Mode) | flagIf(it.ReadAt != 0, itemHasReadAt) | flagIf(it.Retains, itemRetains) |
		flagIf(it.Trail != "", itemHasTrail) | flagIf(it.Mode == Write && it.Row != nil, itemHasRow) |
		flagIf(it.Mode == Delta || it.Mode == Write && it.Delta != nil, itemHasDelta)
	flags |= flagIf(it.ForShare, itemForShare)
	if it.hasConditions() {
		flags |= flagIf(it.Digest != "", itemHasDigest) | flagIf(it.Absent, itemAbsent) | flagIf(it.ForUpdate, itemForUpdate)
		flags |= flagIf(it.Joint, itemJoint)
	}
	return flags
}

func (it *Item) codeSent(c *codec.Coder) {
	codec.String(c, &it.Key)
	var flags itemFlags
	if !c.Reading() {
		flags = it.flags()
	}
	codec.Uint(c, &flags)
	if c.Reading() {
		it.Mode = Mode(flags & itemMode)
		it.Absent = flags&itemAbsent != 0
		it.ForUpdate = flags&itemForUpdate != 0
		it.ForShare = flags&itemForShare != 0
		it.Retains = flags&itemRetains != 0
		it.Joint = flags&itemJoint != 0
	}
	if flags&itemHasReadAt != 0 {
		codec.Uint(c, &it.ReadAt)
	}
	if flags&itemHasDigest != 0 {
		codec.String(c, &it.Digest)
	}
	if flags&itemHasTrail != 0 {
		codec.String(c, &it.Trail)
	}
	if flags&itemHasRow != 0 {
		c.Bytes(&it.Row)
	}
	switch {
	case flags&itemHasDelta == 0 && it.Mode != Delta:
	case c.Reading():
		it.Delta = row.ReadDelta(c)
	default:
		it.Delta.Code(c)
	}
}

type spanFlags uint8

const (
	spanBarrier  spanFlags = 1 << 0
	spanReserves spanFlags = 1 << 1
	spanIngests  spanFlags = 1 << 2
	spanReplaces spanFlags = 1 << 3
	spanAbsent   spanFlags = 1 << 4
)

func (s *SpanItem) codeSent(c *codec.Coder) {
	c.Span(&s.Span)
	s.Only.Code(c)
	codec.Uint(c, &s.ReadAt)
	codec.String(c, &s.Digest)
	flags := flagIf(s.Barrier, spanBarrier) | flagIf(s.Reserves, spanReserves) | flagIf(s.Ingests, spanIngests) |
		flagIf(s.Replaces, spanReplaces) | flagIf(s.Absent, spanAbsent)
	codec.Uint(c, &flags)
	if c.Reading() {
		s.Barrier = flags&spanBarrier != 0
		s.Reserves = flags&spanReserves != 0
		s.Ingests = flags&spanIngests != 0
		s.Replaces = flags&spanReplaces != 0
		s.Absent = flags&spanAbsent != 0
	}
	if s.Ingests {
		codec.Uint(c, &s.UnwrittenSince)
		s.Rows.Code(c)
	}
}
