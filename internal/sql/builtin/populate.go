package builtin

import (
	"slices"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/jsontext"
)

// This file makes rows of JSON objects. The first argument gives the rows their type, and the fields that an object lacks.

func init() {
	for _, j := range []jsonType{json, jsonb} {
		declare(j.Name+"_populate_record", Func{Args: of(types.Record, j.Type), Result: types.Record, Bind: func(f *Func) error {
			f.Eval = func(env *env, a []value) (value, error) {
				if a[1].IsNull() {
					return a[0], nil
				}
				return populate(env, f.Result, a[0], a[1].Str())
			}
			return takeRowType(f)
		}}).onNull().stable()
		declare(j.Name+"_populate_recordset", Func{Args: of(types.Record, j.Type), Result: types.Record, Bind: func(f *Func) error {
			f.Rows = func(env *env, a []value) (Next, error) {
				if a[1].IsNull() {
					return each(nil, 1), nil
				}
				var rows []value
				for _, object := range jsontext.Elements(a[1].Str()) {
					row, err := populate(env, f.Result, a[0], object)
					rows = append(rows, row)
					if err != nil {
						return nil, err
					}
				}
				return each(rows, 1), needKind(a[1].Str(), jsontext.Array, "make rows of")
			}
			return takeRowType(f)
		}}).onNull().stable()
	}
}

func takeRowType(f *Func) error {
	f.Result = f.Args[0]
	if f.Result.Fields == nil || slices.ContainsFunc(f.Result.Fields, func(f types.Field) bool { return f.OtherNames }) {
		return sqlerr.Unsupported("%s for a record whose fields are not known", f.Name)
	}
	return nil
}

func populate(env *env, t *types.Type, base value, object string) (_ value, err error) {
	if err := env.Reserve(len(t.Fields) * null.Size()); err != nil {
		return null, err
	}
	fields := make([]value, len(t.Fields))
	if own := copy(fields, base.List()); !base.IsNull() && t.RowOf == 0 && t.Composite == 0 {
		fields = fields[:own] // it may share its column, and so its type, with wider records
	}
	for i, field := range t.Fields[:len(fields)] {
		if err := env.Interrupted(); err != nil {
			return null, err
		}
		if member, ok := jsontext.Lookup(object, field.Name); ok {
			if fields[i], err = fromJSON(env, field.Type, fields[i], member); err != nil {
				return null, err
			}
		}
	}
	return types.NewList(fields), needKind(object, jsontext.Object, "make a row of")
}

func fromJSON(env *env, t *types.Type, base value, s string) (value, error) {
	switch kind := jsontext.KindOf(s); {
	case kind == jsontext.Null:
		return null, nil
	case kind == jsontext.String:
		if err := jsontext.CheckEscapes(s); err != nil {
			return null, err
		}
		s = jsontext.Unquote(s)
		if t == types.JSON || t == types.JSONB { // PostgreSQL spells the string anew
			s = string(jsontext.AppendQuoted(nil, s))
		}
	case t == types.JSON || t == types.JSONB:
	case t.Fields != nil:
		return populate(env, t, base, s)
	case t.Elem != nil && kind != jsontext.Array:
		return null, sqlerr.New(sqlerr.InvalidTextRepresentation, "expected JSON array")
	case t.Elem != nil:
		var elements []value
		for _, element := range jsontext.Elements(s) {
			if jsontext.KindOf(element) == jsontext.Array {
				return null, types.ErrDimensions()
			} else if err := env.Interrupted(); err != nil {
				return null, err
			}
			v, err := fromJSON(env, t.Elem, null, element)
			elements = append(elements, v)
			if err != nil {
				return null, err
			}
		}
		return types.NewList(elements), nil
	}
	v, err := t.Parse(env, s)
	if err != nil {
		return null, err
	}
	return v, env.Reserve(v.Size() - null.Size() - len(s)) // padding or an exponent can make it far longer than its text
}
