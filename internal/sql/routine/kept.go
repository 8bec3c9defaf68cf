package routine

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has a frame's variables follow the schema changes that are made while it runs.

// given is a variable as it was last assigned. It is carried from there each time, as a change may be rolled back.
type given struct {
	typ   *types.Type
	value types.Value
}

func (f *frame) lastGiven(i int) (_ given, carried bool) {
	if was, carried := f.carried[i]; carried {
		return was, true
	}
	return given{f.types[i], f.values[i]}, false
}

// follow carries the variables to a catalog.
func (f *frame) follow(in *catalog.Snapshot) {
	if f.typesOf != nil && f.typesOf.Same(in) {
		return
	}
	f.typesOf = in
	for i := range f.types {
		was, carried := f.lastGiven(i)
		c := in.CarrierOf(was.typ)
		if c.Type == f.types[i] && !carried {
			continue
		} else if f.carried == nil {
			f.carried = map[int]given{}
		}
		f.carried[i] = was
		f.types[i], f.values[i] = c.Type, c.Carry(was.value)
	}
	// The caller's plan expects the columns that the result had at the start.
	if f.result != nil {
		if c := in.CarrierOf(f.result); c.KeepsValues() && c.Type.RowOf == f.result.RowOf {
			f.result = c.Type
		}
	}
}

// readyFor gives a variable the type under which it is to be assigned a value of some type, whole or in part.
func (f *frame) readyFor(i int, from *types.Type, whole bool) (err error) {
	if !f.types[i].FollowsCatalog() && f.carried == nil {
		return nil
	}
	in := f.session.Scope().Snapshot
	f.follow(in)
	was, carried := f.carried[i]
	if carried && !f.declared[i].loose {
		now := in.Present(was.typ)
		value := types.Null
		if whole {
			f.typesOf = nil // if the assignment fails, the next statement has the variable as it was
		} else if value, err = f.convert(f.values[i], f.types[i], now); err != nil {
			return err
		} else {
			delete(f.carried, i)
		}
		f.types[i], f.values[i] = now, value
	}
	if t := f.types[i]; whole && !f.declared[i].loose && t.RowOf >= catalog.FirstUserID && in.Type(t.RowOf) == nil {
		return checkSuccessor(t, from)
	}
	return nil
}

// checkSuccessor lets a variable whose table has been dropped take only rows that have just that table's columns.
func checkSuccessor(dropped, from *types.Type) error {
	same := func(a, b types.Field) bool { return a.Name == b.Name && a.Type.IsLaidOutAs(b.Type) }
	if from.Fields == nil || slices.EqualFunc(dropped.Fields, from.Fields, same) {
		return nil
	}
	return sqlerr.New(sqlerr.UndefinedTable, "the table of the variable's row type has been dropped").
		WithHint("Declare the variable as a record, or in a block that begins after the new table is made.")
}
