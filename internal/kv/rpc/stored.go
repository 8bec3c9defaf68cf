package rpc

import (
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
)

// This file has the form that a Footprint takes in a range's log and state. A change to it is a new disk format. The
// form in a request is another, in sent.go.

// Packed is a Footprint in its stored form. The list of all of a transaction's keys is kept so, because only recovery
// reads it, and decoding a million keys would hold up every replica of the anchor's range.
type Packed []byte

// Pack returns the part's stored form.
func (p Footprint) Pack() Packed {
	return codec.Append(make([]byte, 0, p.Size()+4), (*storedFootprint)(&p))
}

// Unpack is the reverse of Pack.
func (p Packed) Unpack() (part Footprint, err error) {
	err = codec.Decode(p, (*storedFootprint)(&part))
	return part, err
}

// Code is the binary form of the bytes.
func (p *Packed) Code(c *codec.Coder) { c.Bytes((*[]byte)(p)) }

type storedFootprint Footprint

func (p *storedFootprint) Code(c *codec.Coder) { (*Footprint)(p).CodeStored(c) }

// CodeStored is the part's form in a prepared record.
func (p *Footprint) CodeStored(c *codec.Coder) {
	codec.Slice(c, &p.Items, (*Item).codeStored)
	codec.Slice(c, &p.SpanItems, (*SpanItem).CodeStored)
}

// CodeStored is the item's form in a prepared record.
func (s *SpanItem) CodeStored(c *codec.Coder) {
	c.Span(&s.Span)
	s.Only.Code(c)
	codec.Uint(c, &s.ReadAt)
	codec.String(c, &s.Digest)
	const barrier, ingests, replaces, reserves = 1, 2, 3, 4
	var kind uint8
	switch {
	case s.Barrier:
		kind = barrier
	case s.Replaces:
		kind = replaces
	case s.Ingests:
		kind = ingests
	case s.Reserves:
		kind = reserves
	}
	codec.Uint(c, &kind)
	if c.Reading() {
		s.Barrier = kind == barrier
		s.Ingests = kind == ingests || kind == replaces
		s.Replaces = kind == replaces
		s.Reserves = kind == reserves
	}
	if s.Ingests {
		c.Bool(&s.Absent)
		codec.Uint(c, &s.UnwrittenSince)
		s.Rows.Code(c)
	}
}

func (it *Item) codeStored(c *codec.Coder) {
	if !it.codeUpToDelta(c) {
		return
	}
	if c.Reading() {
		it.Delta = row.ReadDelta(c)
	} else {
		it.Delta.Code(c)
	}
}

// ReadWithoutDelta reads all of an item but its Delta, and so allocates nothing if the reader borrows. It returns what
// Writes would. The item must be zero.
func (it *Item) ReadWithoutDelta(c *codec.Coder) (writes bool) {
	deltaWrites := it.codeUpToDelta(c) && row.SkipDelta(c)
	return it.Mode == Write || deltaWrites
}

// codeUpToDelta reports whether a Delta follows.
func (it *Item) codeUpToDelta(c *codec.Coder) bool {
	codec.String(c, &it.Key)
	const hasTrail = 16
	mode := it.Mode
	if it.Trail != "" {
		mode |= hasTrail
	}
	codec.Uint(c, &mode)
	if c.Reading() {
		it.Mode = mode &^ hasTrail
	}
	if mode&hasTrail != 0 {
		codec.String(c, &it.Trail)
	}
	codec.Uint(c, &it.ReadAt)
	switch it.Mode {
	case Write:
		it.codeConditions(c)
		c.Bytes(&it.Row)
		hasDelta := it.Delta != nil
		return c.Bool(&hasDelta)
	case Read:
		it.codeConditions(c)
	}
	return it.Mode == Delta
}

// hasConditions reports whether the item's form has the byte of codeConditions.
func (it *Item) hasConditions() bool { return it.Mode == Read || it.Mode == Write }

// DropAdmittedConditions takes off the conditions for which the stored form has no room. It follows a prepare's admission.
func (p Footprint) DropAdmittedConditions() {
	for i := range p.Items {
		p.Items[i].ForShare = false
		if it := &p.Items[i]; it.Retains && !it.hasConditions() {
			it.Retains = false
		}
	}
}

// codeConditions takes one byte for an item that has no digest.
func (it *Item) codeConditions(c *codec.Coder) {
	const absent, forUpdate, hasDigest, retains = 1, 2, 4, 8
	var flags uint8
	if it.Absent {
		flags |= absent
	}
	if it.ForUpdate {
		flags |= forUpdate
	}
	if it.Digest != "" {
		flags |= hasDigest
	}
	if it.Retains {
		flags |= retains
	}
	codec.Uint(c, &flags)
	if c.Reading() {
		it.Retains = flags&retains != 0
		it.Absent = flags&absent != 0
		it.ForUpdate = flags&forUpdate != 0
	}
	if flags&hasDigest != 0 {
		codec.String(c, &it.Digest)
	}
}
