package plan

import (
	"slices"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
)

// Whoever finds two expressions equal computes only one, or reads an index on the one for the other. A plan is shared
// between sessions, so they must give the same values and types under every setting.

// equal reports whether two expressions are the same, but for outermost casts that change no value.
func equal(a, b *expr) bool { return likeness{}.equal(a, b) }

// likeness is the terms of a comparison of two expressions.
type likeness struct {
	bound [][2]slot // pairs of slots that the two bind in the same place
	// Literals of dates and times must be the same in every session, unless one of these is set.
	session   *types.Env // they are read as in this one
	anyMoment bool       // all of one type count as the same
}

func (k likeness) equal(a, b *expr) bool {
	if a == nil || b == nil {
		return a == b
	}
	if isOfRecords(a.Type) && !sameType(a.Type, b.Type) {
		return false
	}
	a = bare(a)
	b = bare(b)
	if a.Op != b.Op || len(a.Args) != len(b.Args) || a.Sub != b.Sub {
		return false
	}
	switch a.Op {
	case exec.Column:
		return a.Slot == b.Slot || slices.Contains(k.bound, [2]slot{a.Slot, b.Slot})
	case exec.Param:
		return a.Slot == b.Slot
	case exec.Const:
		return sameType(a.Type, b.Type) && a.Value.Kind() == b.Value.Kind() && (a.Value.IsNull() || sameText(a, b))
	case exec.Once:
		if k.sameMoment(a, b) {
			return true
		}
	case exec.Let, exec.Any:
		k.bound = append(slices.Clip(k.bound), [2]slot{a.Slot, b.Slot})
	case exec.Call:
		if !sameFunction(a, b) {
			return false
		}
	}
	return sameType(a.Type, b.Type) && a.Type.Mod == b.Type.Mod && slices.EqualFunc(a.Args, b.Args, k.sameArgument)
}

// sameArgument is equal for what a function is given. To one that takes any type, ok is not ok::int.
func (k likeness) sameArgument(a, b *expr) bool {
	return k.equal(a, b) && (sameType(a.Type, b.Type) || alike(a.Type, b.Type))
}

// sameFunction reports whether two calls are of one overload.
func sameFunction(a, b *expr) bool {
	if a.Func.Name != b.Func.Name || a.Func.IsUnderC != b.Func.IsUnderC || generic(a.Routine) != generic(b.Routine) {
		return false
	}
	sameDomain := func(x, y catalog.Param) bool { return x.Domain == y.Domain } // which a polymorphic body can tell
	if a.Routine != nil && !slices.EqualFunc(a.Routine.Params, b.Routine.Params, sameDomain) {
		return false
	}
	ofOneType := func(x, y *expr) bool { return sameType(x.Type, y.Type) } // to_hex(n) is not to_hex(n::int8)
	return flipped[a.Func.Name] != "" || slices.EqualFunc(a.Args, b.Args, ofOneType)
}

// generic returns the routine of which one call's is a copy, or else that routine itself.
func generic(r *catalog.Routine) *catalog.Routine {
	if r == nil || r.Generic == nil {
		return r
	}
	return r.Generic
}

func isOfRecords(t *types.Type) bool { return t.Is(types.Record) || t.Is(types.Record.Array()) }

// sameType is types.Type.Is, but it also tells records apart, which all have one OID.
func sameType(a, b *types.Type) bool {
	sameField := func(x, y types.Field) bool {
		return x.Name == y.Name && x.OtherNames == y.OtherNames && x.Domain == y.Domain && sameType(x.Type, y.Type)
	}
	return a == b || a.Is(b) && a.Composite == b.Composite && a.RowOf == b.RowOf &&
		(a.Elem == nil || sameType(a.Elem, b.Elem)) && slices.EqualFunc(a.Fields, b.Fields, sameField)
}

// sameMoment reports whether two literals of dates or times are equal, whenever and wherever they may be read.
func (k likeness) sameMoment(a, b *expr) bool {
	switch {
	case !areMoments(a, b):
		return false
	case k.anyMoment:
		return true
	case k.session != nil:
		order, ok := k.compareMoments(a, b)
		return ok && order == 0
	}
	for _, order := range []datetime.DateOrder{datetime.MonthFirst, datetime.DayFirst, datetime.YearFirst} {
		x, okX := readings(a, order)
		y, okY := readings(b, order)
		if !okX || !okY || x != y {
			return false
		}
	}
	return true
}

func areMoments(a, b *expr) bool {
	return a.Op == exec.Once && b.Op == exec.Once && a.Type == b.Type && a.Type.Category == types.CategoryDateTime
}

func (k likeness) compareMoments(a, b *expr) (order int, ok bool) {
	x, errX := a.Args[0].EvalAlone(k.session)
	y, errY := b.Args[0].EvalAlone(k.session)
	if errX != nil || errY != nil {
		return 0, false
	}
	return types.Compare(x, y), true
}

// isNarrower reports whether two conditions put the same kind of bound on a date or a time, and the first the narrower
// one in the session.
func (k likeness) isNarrower(a, b *expr) bool {
	name, left, x, okA := comparison(a)
	other, right, y, okB := comparison(b)
	if !okA || !okB || name != other || !areMoments(x, y) || !k.equal(left, right) {
		return false
	}
	order, ok := k.compareMoments(x, y)
	return ok && (order < 0 && (name == "<" || name == "<=") || order > 0 && name[0] == '>')
}

// readings returns a literal's value in UTC, in another zone at another time, and by the former rules, which count
// if it names a zone.
func readings(literal *expr, order datetime.DateOrder) (values [3]int64, ok bool) {
	for i, env := range []*types.Env{
		{Rules: exprversion.Latest},
		{Rules: exprversion.Latest, Zone: time.FixedZone("", 4321), TxnTime: time.Unix(1e9, 0)},
		{Rules: exprversion.Former},
	} {
		env.DateOrder = order
		v, err := literal.Args[0].EvalAlone(env)
		if err != nil {
			return values, false
		}
		values[i] = v.Int()
	}
	return values, true
}

func sameText(a, b *expr) bool {
	var env types.Env
	return a.Type.Format(&env, a.Value) == b.Type.Format(&env, b.Value)
}
