package frontend

import (
	"regionfast/internal/base/codec"
	"regionfast/internal/sql/sqlerr"
)

// CodeError encodes or decodes all of an error that a client is told.
func CodeError(e *sqlerr.Error, c *codec.Coder) {
	codec.String(c, &e.Code)
	for _, text := range []*string{&e.Message, &e.Detail, &e.Hint, &e.Constraint, &e.Table, &e.Column, &e.Schema} {
		codec.String(c, text)
	}
	codec.Uint(c, &e.Position)
	c.Bool(&e.Raised)
}

func codeValues(c *codec.Coder, values *[][]byte) {
	codec.Slice(c, values, func(value *[]byte, c *codec.Coder) { c.Bytes(value) })
}

func codeInt16(n *int16, c *codec.Coder) {
	unsigned := uint16(*n)
	codec.Uint(c, &unsigned)
	if c.Reading() {
		*n = int16(unsigned)
	}
}
