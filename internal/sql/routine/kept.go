package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plpgsql"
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

// showTo is follow for a statement. As in PostgreSQL, the name of a field goes by the columns that its row was read with.
// So a variable is shown as it was given, if the statement names a field whose column has since lost that name.
func (f *frame) showTo(in *catalog.Snapshot, q *plpgsql.Query) error {
	f.follow(in)
	for v := q.Sees; v != nil && len(f.carried) > 0; v = v.Earlier {
		was, carried := f.carried[v.Index]
		if !carried || was.typ.RowOf == 0 || was.value.IsNull() {
			continue
		}
		fields, whole := usesOf(v, q)
		isMeant := func(old types.Field) bool {
			return slices.Contains(fields, old.Name) && hasMoved(old, f.types[v.Index])
		}
		if !slices.ContainsFunc(was.typ.Fields, isMeant) {
			continue
		} else if whole {
			return sqlerr.Unsupported("using both a variable's whole row, and a field whose column has been dropped or renamed,")
		}
		f.types[v.Index], f.values[v.Index] = in.Present(types.NewRecord(was.typ.Fields)), was.value
		f.typesOf = nil
	}
	return nil
}

// hasMoved reports whether a field's column has lost its name.
func hasMoved(old types.Field, now *types.Type) bool {
	at := now.PositionOf(old)
	return at < 0 || now.Fields[at].Name != old.Name
}

// givenBehind takes the value of an expression. If that is the very row that a variable has been carried to, it returns the
// row as it was given, so that a copy keeps those columns. Any other row that may stem from one would show another column
// under a field's name, so that fails.
func (f *frame) givenBehind(q *plpgsql.Query, value types.Value, t *types.Type) (_ *given, err error) {
	if len(f.carried) == 0 || t.RowOf == 0 || value.IsNull() || len(value.List()) == 0 {
		return nil, nil
	}
	for v := q.Sees; v != nil; v = v.Earlier {
		was, carried := f.carried[v.Index]
		if _, whole := usesOf(v, q); !carried || !whole || was.typ.RowOf != t.RowOf || was.value.IsNull() {
			continue
		} else if own := f.values[v.Index].List(); len(own) > 0 && &own[0] == &value.List()[0] {
			return &was, nil
		}
		isReplaced := func(old types.Field) bool {
			return hasMoved(old, t) && slices.ContainsFunc(t.Fields, func(now types.Field) bool { return now.Name == old.Name })
		}
		if slices.ContainsFunc(was.typ.Fields, isReplaced) {
			err = sqlerr.Unsupported("computing a row from one that was read before a column was replaced").
				WithHint("Declare the variables as records.")
		}
	}
	return nil, err
}

// usesOf returns the fields of a variable that a statement seems to name, and whether it seems to use the whole row.
func usesOf(v *plpgsql.Variable, q *plpgsql.Query) (fields []string, whole bool) {
	parse.Each(q.Node, func(ref *pg.ColumnRef) {
		at := slices.IndexFunc(ref.Fields, func(n *pg.Node) bool { return n.GetString_().GetSval() == v.Name })
		if at < 0 {
			return
		} else if at+1 < len(ref.Fields) && ref.Fields[at+1].GetString_() != nil {
			fields = append(fields, ref.Fields[at+1].GetString_().Sval)
		} else {
			whole = true
		}
	})
	return fields, whole
}

// returnTo puts a variable back as it was given, before a field is assigned, and reports whether it has. It does if the
// field is of that row, or if the row would otherwise lose a field.
func (f *frame) returnTo(t plpgsql.Target) bool {
	if t.Field == "" || !f.types[t.Index].FollowsCatalog() && f.carried == nil {
		return false
	}
	in := f.session.Scope().Snapshot
	f.follow(in)
	was, carried := f.carried[t.Index]
	isNeeded := func(old types.Field) bool { // one whose type has changed must take values of the new type
		now := in.Present(was.typ)
		return hasMoved(old, now) || old.Name == t.Field && old.Type.IsLaidOutAs(now.Fields[now.PositionOf(old)].Type)
	}
	if !carried || was.typ.RowOf == 0 || was.value.IsNull() || !slices.ContainsFunc(was.typ.Fields, isNeeded) {
		return false
	}
	fields := in.Present(types.NewRecord(was.typ.Fields)).Fields
	f.types[t.Index], f.values[t.Index] = types.NewRow(was.typ.RowOf, fields), was.value
	delete(f.carried, t.Index)
	return true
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
