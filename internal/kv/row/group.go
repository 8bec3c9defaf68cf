package row

import (
	"slices"
	"strings"

	"regionfast/internal/base/codec"
)

// Grouping is GROUP BY, as far as a range can do it. Equal values may be stored differently (1.0 and 1.00), and one
// group may be in many ranges, so SQL groups the groups again.
type Grouping struct {
	Columns []Column // in order
	// Key describes the first columns of the key, which begin after Prefix bytes.
	Prefix int
	Key    []KeyColumn
	Tag    int // the length of the TableFilter's tag, which follows the first column
}

// KeyColumn is a column of a row's key.
type KeyColumn struct {
	Shape   Shape
	Grouped bool
}

// Shape says where a column of a key ends: see the table in sql/types/key.go.
type Shape uint8

// The shapes.
const (
	IntegerKey Shape = iota // its first byte says
	StringKey               // at 00 01
	UUIDKey                 // after 17 bytes
)

// Size returns the length of the column that a key begins with.
func (s Shape) Size(key string) int {
	size := 1
	switch {
	case key == "":
	case s == StringKey:
		size = strings.Index(key, "\x00\x01") + 2
	case s == UUIDKey:
		size = 17
	case key[0] < 0x78:
		size += 0x78 - int(key[0])
	case key[0] >= 0xf0:
		size += int(key[0]) - 0xef
	}
	return min(size, len(key))
}

// Any reports whether there may be more than one group.
func (g *Grouping) Any() bool { return len(g.Columns)+len(g.Key) > 0 }

// Group is the totals of some rows, one for each tally.
type Group struct {
	// Key is that of its first row, and Row is that row's grouped fields.
	Key    string
	Row    []byte
	Totals []Total
}

// Groups is what a pushdown has counted.
type Groups struct {
	List  []Group
	Bytes int // about, in memory

	places  map[string]int
	scratch []byte
}

func (gs *Groups) of(s *Pushdown, key string, row []byte) []Total {
	if !s.Group.Any() && gs.List != nil {
		return gs.List[0].Totals
	}
	name := gs.scratch[:0]
	for f := range Fields(row) {
		if slices.Contains(s.Group.Columns, f.Column) {
			name = Append(name, f)
		}
	}
	fields := len(name)
	rest := key[min(s.Group.Prefix, len(key)):]
	name = append(name, 0) // which begins no field
	for i, column := range s.Group.Key {
		size := column.Shape.Size(rest)
		if column.Grouped {
			name = append(name, rest[:size]...)
		}
		if i == 0 {
			size = min(size+s.Group.Tag, len(rest))
		}
		rest = rest[size:]
	}
	gs.scratch = name
	place, ok := gs.places[string(name)]
	if !ok {
		if gs.places == nil {
			gs.places = map[string]int{}
		}
		place = len(gs.List)
		gs.places[string(name)] = len(gs.List)
		gs.List = append(gs.List, Group{strings.Clone(key), slices.Clone(name[:fields]), make([]Total, len(s.Tallies))})
		gs.Bytes += len(key) + fields + 64 + 96*len(s.Tallies)
	}
	return gs.List[place].Totals
}

// Code is the grouping's form in messages.
func (g *Grouping) Code(c *codec.Coder) {
	codec.Uints(c, &g.Columns)
	codec.Uint(c, &g.Prefix)
	codec.Uint(c, &g.Tag)
	codec.Slice(c, &g.Key, func(k *KeyColumn, c *codec.Coder) {
		codec.Uint(c, &k.Shape)
		c.Bool(&k.Grouped)
	})
}

// Code is the group's form in messages.
func (g *Group) Code(c *codec.Coder) {
	codec.String(c, &g.Key)
	c.Bytes(&g.Row)
	codec.Slice(c, &g.Totals, (*Total).Code)
}
