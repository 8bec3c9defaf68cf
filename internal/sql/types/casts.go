package types

import (
	"math"
	"strconv"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

type listedCast struct {
	Cast
	context Coercion
}

// casts is PostgreSQL's pg_cast, by source and target. FindCast adds arrays, modifiers, and casts by way of text.
var casts = map[[2]OID]listedCast{}

func declare(from, to *Type, context Coercion, convert converter) {
	if from != to {
		stable := from == Timestamptz || to == Timestamptz || from.Category == CategoryString && to.isReg()
		casts[[2]OID{from.OID, to.OID}] = listedCast{Cast{convert, stable}, context}
	}
}

func init() {
	declareNumberCasts()
	declareOIDCasts()
	declareStringCasts()
	declareTimeCasts()
	declareJSONCasts()
	declare(Cidr, Inet, Implicit, nil)
	declare(Inet, Cidr, Assignment, func(_ *Env, v Value) (Value, error) { return NewInet(v.Inet().Masked()), nil })
	for _, to := range []*Type{Text, Varchar, Bpchar} { // unlike its output, these always show the mask
		declare(Inet, to, Assignment, func(env *Env, v Value) (Value, error) { return to.Parse(env, NetworkText(v.Inet())) })
	}
}

// ladder has the number types in the order in which they convert implicitly.
var ladder = []*Type{Int2, Int4, Int8, Numeric, Float4, Float8}

func declareNumberCasts() {
	for i, from := range ladder {
		for j, to := range ladder {
			context := Assignment
			if i < j {
				context = Implicit
			}
			declare(from, to, context, numberConverter(from, to))
		}
	}
	declare(Bool, Int4, Explicit, nil)
	declare(Int4, Bool, Explicit, func(_ *Env, v Value) (Value, error) { return NewBool(v.n != 0), nil })
}

// ErrRange returns the error for a number that an integer type cannot hold.
func (t *Type) ErrRange() error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", t.display)
}

// CheckInt returns n as a value of an integer type.
func (t *Type) CheckInt(n int64) (Value, error) {
	if lowest, highest := t.IntRange(); n < lowest || n > highest {
		return Null, t.ErrRange()
	}
	return NewInt(n), nil
}

// CheckFloat rounds f to a float type. It is an error if that gives an infinity or a zero which is not
// allowed, because the operands did not call for one.
func (t *Type) CheckFloat(f float64, infinityOK, zeroOK bool) (Value, error) {
	if t == Float4 {
		f = float64(float32(f))
	}
	switch {
	case math.IsInf(f, 0) && !infinityOK:
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "value out of range: overflow")
	case f == 0 && !zeroOK:
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "value out of range: underflow")
	}
	return NewFloat(f), nil
}

func numberConverter(from, to *Type) converter {
	switch [2]Kind{from.Kind, to.Kind} {
	case [2]Kind{KindInt, KindInt}:
		if from.Size > to.Size {
			return func(_ *Env, v Value) (Value, error) { return to.CheckInt(v.n) }
		}
	case [2]Kind{KindInt, KindNumeric}:
		return func(_ *Env, v Value) (Value, error) {
			if short, ok := decimal.NewShort(v.n, 0); ok {
				return NewShort(short), nil
			}
			return NewNumeric(decimal.FromInt(v.n)), nil
		}
	case [2]Kind{KindInt, KindFloat}:
		if to == Float4 {
			return func(_ *Env, v Value) (Value, error) { return NewFloat(float64(float32(v.n))), nil }
		}
		return func(_ *Env, v Value) (Value, error) { return NewFloat(float64(v.n)), nil }
	case [2]Kind{KindNumeric, KindInt}:
		return func(_ *Env, v Value) (Value, error) {
			d := v.Numeric()
			n, ok := decimal.Int(d)
			if !decimal.IsFinite(d) {
				return Null, sqlerr.New(sqlerr.FeatureNotSupported, "cannot convert %s to %s", Numeric.Format(nil, v), to.display)
			} else if !ok {
				return Null, to.ErrRange()
			}
			return to.CheckInt(n)
		}
	case [2]Kind{KindNumeric, KindFloat}:
		return func(_ *Env, v Value) (Value, error) { return to.parseFloat(decimal.String(v.Numeric())) }
	case [2]Kind{KindFloat, KindInt}:
		return func(_ *Env, v Value) (Value, error) {
			if f := math.RoundToEven(v.Float()); f >= math.MinInt64 && f < math.MaxInt64 {
				return to.CheckInt(int64(f))
			}
			return Null, to.ErrRange()
		}
	case [2]Kind{KindFloat, KindNumeric}:
		digits := map[*Type]int{Float4: 6, Float8: 15}[from] // those that the type always gets right
		return func(_ *Env, v Value) (Value, error) {
			return numericResult(decimal.Parse(strconv.FormatFloat(v.Float(), 'g', digits, 64)))
		}
	case [2]Kind{KindFloat, KindFloat}:
		if to == Float4 {
			return func(_ *Env, v Value) (Value, error) {
				return to.CheckFloat(v.Float(), math.IsInf(v.Float(), 0), v.Float() == 0)
			}
		}
	}
	return nil
}

func declareOIDCasts() {
	unsigned := func(_ *Env, v Value) (Value, error) { return NewInt(int64(uint32(v.n))), nil }
	declare(Xid8, Xid, Explicit, unsigned)
	for _, t := range []*Type{Oid, RegClass, RegType, RegProc, RegProcedure, RegNamespace, RegRole} {
		declare(Int2, t, Implicit, unsigned)
		declare(Int4, t, Implicit, unsigned)
		declare(Int8, t, Implicit, func(_ *Env, v Value) (Value, error) {
			if v.n != int64(uint32(v.n)) {
				return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "OID out of range")
			}
			return v, nil
		})
		declare(t, Int4, Assignment, func(_ *Env, v Value) (Value, error) { return NewInt(int64(int32(v.n))), nil })
		declare(t, Int8, Assignment, nil)
		declare(t, Oid, Implicit, nil)
		declare(Oid, t, Implicit, nil)
	}
	declare(Text, RegClass, Implicit, reparse(RegClass))
	declare(Varchar, RegClass, Implicit, reparse(RegClass))
}

// reparse converts a value that is held as text.
func reparse(to *Type) converter {
	return func(env *Env, v Value) (Value, error) { return to.parseScalar(env, v.Str()) }
}

func declareStringCasts() {
	family := []*Type{Text, Varchar, Bpchar, Name, QChar}
	for _, from := range family {
		for _, to := range family {
			context := Implicit
			if to == QChar || (from == Name || from == QChar) && to != Text {
				context = Assignment
			}
			switch {
			case from == Bpchar && to == QChar: // which keeps a blank
				declare(from, to, context, func(env *Env, v Value) (Value, error) { return to.parseScalar(env, from.Format(env, v)) })
			case from == Bpchar:
				declare(from, to, context, func(env *Env, v Value) (Value, error) { return to.parseScalar(env, unpadded(v)) })
			case from == QChar:
				declare(from, to, context, func(env *Env, v Value) (Value, error) { return to.parseScalar(env, from.Format(env, v)) })
			case to == Text || to == Varchar:
				declare(from, to, context, nil)
			default:
				declare(from, to, context, reparse(to))
			}
		}
	}
	declare(NodeTree, Text, Implicit, nil)
	declare(QChar, Int4, Explicit, func(_ *Env, v Value) (Value, error) { return NewInt(int64(int8((v.Str() + "\x00")[0]))), nil })
	declare(Int4, QChar, Explicit, func(_ *Env, v Value) (Value, error) {
		if v.n != int64(int8(v.n)) {
			return Null, QChar.ErrRange()
		}
		return qchar(byte(v.n)), nil
	})
}

func declareTimeCasts() {
	midnight := Cast{Convert: func(_ *Env, v Value) (Value, error) { return intResult(datetime.Join(v.n, 0)) }}
	toLocal := Cast{Convert: func(env *Env, v Value) (Value, error) { return intResult(datetime.ToLocal(v.n, env.Location())) }}
	fromLocal := func(env *Env, v Value) (Value, error) { return intResult(datetime.FromLocal(v.n, env.Location())) }
	date := func(_ *Env, v Value) (Value, error) {
		if datetime.IsFinite(v.n) {
			v.n, _ = datetime.Split(v.n)
		}
		return v, nil
	}
	clock := func(_ *Env, v Value) (Value, error) {
		if !datetime.IsFinite(v.n) {
			return Null, nil
		}
		_, v.n = datetime.Split(v.n)
		return v, nil
	}
	declare(Date, Timestamp, Implicit, midnight.Convert)
	declare(Date, Timestamptz, Implicit, midnight.then(fromLocal).Convert)
	declare(Timestamp, Timestamptz, Implicit, fromLocal)
	declare(Timestamp, Date, Assignment, date)
	declare(Timestamp, Time, Assignment, clock)
	declare(Timestamptz, Timestamp, Assignment, toLocal.Convert)
	declare(Timestamptz, Date, Assignment, toLocal.then(date).Convert)
	declare(Timestamptz, Time, Assignment, toLocal.then(clock).Convert)
	declare(Time, Interval, Implicit, func(_ *Env, v Value) (Value, error) { return NewInterval(datetime.Interval{Micros: v.n}), nil })
	declare(Interval, Time, Assignment, func(env *Env, v Value) (Value, error) { return clock(env, NewInt(v.Interval().Micros%datetime.Day)) })
}

func declareJSONCasts() {
	declare(JSON, JSONB, Assignment, reparse(JSONB))
	declare(JSONB, JSON, Assignment, func(_ *Env, v Value) (Value, error) { return NewString(v.Str()), nil })
	scalar := func(want jsontext.Kind, as, to *Type) Cast {
		return Cast{Convert: func(env *Env, v Value) (Value, error) {
			if kind := jsontext.KindOf(v.Str()); kind != want {
				return Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot cast jsonb %s to type %s", kind, to.display)
			}
			return as.parseScalar(env, v.Str())
		}}
	}
	declare(JSONB, Bool, Explicit, scalar(jsontext.Boolean, Bool, Bool).Convert)
	for _, to := range ladder {
		cast := scalar(jsontext.Number, Numeric, to)
		if to != Numeric {
			cast = cast.then(numberConverter(Numeric, to))
		}
		declare(JSONB, to, Explicit, cast.Convert)
	}
}
