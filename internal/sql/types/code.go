package types

import (
	"strings"

	"regionfast/internal/base/codec"
)

// Code is a form of the value that needs no Type. It is for temporary files, so no other process ever reads it.
func (v *Value) Code(c *codec.Coder) {
	kind := v.kind
	codec.Uint(c, &kind)
	read := Value{n: v.n}
	switch kind {
	case KindInt, KindFloat:
		codec.Uint(c, &read.n)
	case KindString, KindPadded, KindJSONB:
		text := v.Str()
		codec.String(c, &text)
		if c.Reading() {
			read = NewString(strings.Clone(text))
		}
	case KindNumeric:
		read = v.codeNumeric(c)
	case KindInterval:
		interval := v.Interval()
		codec.Uint(c, &interval.Months)
		codec.Uint(c, &interval.Days)
		codec.Uint(c, &interval.Micros)
		read = NewInterval(interval)
	case KindList:
		elements := v.List()
		codec.Slice(c, &elements, (*Value).Code)
		read = NewList(elements)
		read.shift = v.shift
		codec.Uint(c, &read.shift)
	}
	if c.Reading() {
		read.kind = kind
		*v = read
	}
}

func (v Value) codeNumeric(c *codec.Coder) Value {
	text := v.appendNumeric(nil)
	c.Bytes(&text)
	if !c.Reading() {
		return v
	}
	read, err := numericOfText(text)
	if err != nil {
		c.Fail()
	}
	return read
}
