package types

import (
	"cmp"
	"strconv"

	"regionfast/internal/sql/sqlerr"
)

// Coercion says how readily a cast is made.
type Coercion uint8

// The contexts of a cast, each allowing more than the one before.
const (
	Implicit Coercion = iota
	Assignment
	Explicit
)

type converter = func(*Env, Value) (Value, error)

// Cast converts values from one type to another, the target's modifier included.
type Cast struct {
	// Convert is nil if the value stays as it is (integer to bigint, varchar to text). It is not for NULL.
	Convert func(*Env, Value) (Value, error)
	// Stable says that the result depends on the Env.
	Stable bool
}

// Apply converts any value, NULL included.
func (c Cast) Apply(env *Env, v Value) (Value, error) {
	if c.Convert == nil || v.IsNull() {
		return v, nil
	}
	return c.Convert(env, v)
}

// then returns the cast that does c and then next.
func (c Cast) then(next converter) Cast {
	return Cast{Stable: c.Stable, Convert: func(env *Env, v Value) (Value, error) {
		v, err := c.Apply(env, v)
		if err != nil || v.IsNull() {
			return Null, err
		}
		return next(env, v)
	}}
}

// FindCast returns false if PostgreSQL makes no such cast in that context. From Unknown, it parses.
func FindCast(from, to *Type, context Coercion) (Cast, bool) {
	explicit := context == Explicit
	if from.Elem != nil && to.Elem != nil && (!to.isVector() || from == to) {
		each, ok := FindCast(from.Elem, to.Elem, context)
		if each.Convert == nil {
			return each, ok
		}
		return Cast{Stable: each.Stable, Convert: func(env *Env, v Value) (Value, error) {
			return mapElements(env, v, func(e Value) (Value, error) { return each.Convert(env, e) })
		}}, ok
	}
	known, listed := casts[[2]OID{from.OID, to.OID}]
	cast := known.Cast
	switch {
	case from.Is(to):
		if from.Mod == to.Mod {
			return Cast{}, true
		}
	case (from == Int4 || from == Int8) && to.Is(Bit):
		return integerToBits(to), explicit
	case listed:
		if context < known.context {
			return Cast{}, false
		}
	case from != Unknown && from.Category == CategoryString && explicit && to.Is(Interval) && to.Mod >= 0:
		cast, _ = FindCast(from, Interval, context) // only in a literal do the fields say what a bare number means
	case from == Unknown || from.Category == CategoryString && explicit:
		return Cast{Stable: to.textIsStable(), Convert: func(env *Env, v Value) (Value, error) {
			return to.parse(env, v.Str(), explicit)
		}}, true
	case to.Category == CategoryString && context >= Assignment:
		return Cast{Stable: from.textIsStable(), Convert: func(env *Env, v Value) (Value, error) {
			if from == Bool && to != Name {
				return to.parse(env, strconv.FormatBool(v.Bool()), explicit)
			}
			text, err := from.Text(env, v)
			if err != nil {
				return Null, err
			}
			return to.parse(env, text, explicit)
		}}, true
	default:
		return Cast{}, false
	}
	if to.Mod >= 0 {
		cast = cast.then(func(_ *Env, v Value) (Value, error) { return to.fit(v, explicit) })
	}
	return cast, true
}

// textIsStable reports whether the text of t's values depends on the session: on its zone or IntervalStyle, on the time
// (for "now" and "today"), or on the catalog.
func (t *Type) textIsStable() bool {
	if t.Elem != nil {
		return t.Elem.textIsStable()
	}
	return t.Is(Interval) || t.Category == CategoryDateTime || t.isReg() || t.Is(Record)
}

// Converts reports whether there is an implicit cast. It does not allocate, unlike FindCast.
func Converts(from, to *Type) bool {
	if from.Is(to) || from == Unknown {
		return true
	}
	if from.Elem != nil && to.Elem != nil {
		return !to.isVector() && Converts(from.Elem, to.Elem)
	}
	known, listed := casts[[2]OID{from.OID, to.OID}]
	return listed && known.context == Implicit
}

// Common returns the type to which the branches of a CASE, UNION, VALUES and so on are converted.
// The construct is for the error message.
func Common(construct string, branches ...*Type) (*Type, error) {
	best := Unknown
	sameMod := true
	for _, t := range branches {
		sameMod = sameMod && t.Is(branches[0]) && t.Mod == branches[0].Mod
		switch {
		case t == Unknown:
		case best == Unknown:
			best = t
		case t.Is(Record) && best.Is(Record) && cmp.Or(t.Composite, best.Composite) != 0:
			if best.Composite == 0 {
				best = t
			}
		case t.Is(best) && cmp.Or(t.Elem, t).Is(Record):
			best = best.showingBoth(t)
		case t.Category != best.Category:
			return nil, sqlerr.New(sqlerr.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, best.display, t.display)
		case !best.Preferred && Converts(best, t) && !Converts(t, best):
			best = t
		}
	}
	for _, t := range branches {
		if !Converts(t, best) {
			return nil, sqlerr.New(sqlerr.CannotCoerce, "%s could not convert type %s to %s", construct, t.display, best.display)
		}
	}
	switch {
	case best == Unknown:
		return Text, nil
	case sameMod:
		return best, nil
	}
	return best.Base(), nil
}
