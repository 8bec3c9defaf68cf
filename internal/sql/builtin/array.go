package builtin

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func init() {
	defineArrayShape()
	defineArrayEdits()
	defineArraySearches()
	defineArrayText()
	set("unnest", of(types.AnyArray), types.AnyElement, func(_ *env, a []value) (Next, error) { return each(a[0].List(), 1), nil })
	set("generate_subscripts", of(types.AnyArray, types.Int4, types.Bool), types.Int4, func(_ *env, a []value) (Next, error) {
		switch first, last := bounds(a[0]); {
		case a[1].Int() != 1:
			return each(nil, 1), nil
		case a[2].Bool():
			return integerSeries(last, first, -1)
		default:
			return integerSeries(first, last, 1)
		}
	}).withDefaults(types.NewBool(false))
}

func bounds(array value) (first, last int64) {
	return array.LowerBound(), array.LowerBound() + int64(len(array.List())) - 1
}

// like returns an array that is numbered as another is.
func like(model value, elements []value) (value, error) {
	array, err := textArray.put(elements)
	return array.WithLowerBound(int32(model.LowerBound())), err
}

func defineArrayShape() {
	// An empty array has no dimension, so it has no bounds or length either.
	measure := func(name string, args []*types.Type, result *types.Type, compute func(first, last int64) value) {
		define(name, args, result, func(_ *env, a []value) (value, error) {
			if len(a[0].List()) == 0 || len(a) > 1 && a[1].Int() != 1 {
				return null, nil
			}
			return compute(bounds(a[0])), nil
		})
	}
	whole := of(types.AnyArray)
	dimension := of(types.AnyArray, types.Int4)
	measure("array_length", dimension, types.Int4, func(first, last int64) value { return types.NewInt(last - first + 1) })
	measure("array_lower", dimension, types.Int4, func(first, _ int64) value { return types.NewInt(first) })
	measure("array_upper", dimension, types.Int4, func(_, last int64) value { return types.NewInt(last) })
	measure("array_ndims", whole, types.Int4, func(_, _ int64) value { return types.NewInt(1) })
	measure("array_dims", whole, types.Text, func(first, last int64) value { return types.NewString(fmt.Sprintf("[%d:%d]", first, last)) })
	pure1("cardinality", listType(types.AnyArray), int4, func(list []value) int64 { return int64(len(list)) })
}

// sameAs returns a test for a value. One comparison may take long, so once the statement has been interrupted it says no
// at once, and the caller must then fail.
func sameAs(env *env, v value) func(value) bool {
	return func(e value) bool { return env.Interrupted() == nil && types.Compare(e, v) == 0 }
}

func defineArrayEdits() {
	array := types.AnyCompatibleArray
	element := types.AnyCompatible
	define("|| array_append", of(array, element), array, func(_ *env, a []value) (value, error) {
		return a[0].Appended(a[1])
	}).onNull()
	define("|| array_prepend", of(element, array), array, func(_ *env, a []value) (value, error) {
		return like(a[1], slices.Concat(a[:1], a[1].List()))
	}).onNull()
	define("|| array_cat", of(array, array), array, func(_ *env, a []value) (value, error) {
		if len(a[0].List()) == 0 && !a[1].IsNull() || a[0].IsNull() {
			return a[1], nil
		}
		return a[0].Appended(a[1].List()...)
	}).onNull()
	define("array_remove", of(array, element), array, func(env *env, a []value) (value, error) {
		if a[0].IsNull() {
			return null, nil
		}
		kept := slices.DeleteFunc(slices.Clone(a[0].List()), sameAs(env, a[1]))
		if err := env.Interrupted(); err != nil {
			return null, err
		}
		return like(a[0], kept)
	}).onNull().comparing()
	define("array_replace", of(array, element, element), array, func(env *env, a []value) (value, error) {
		if a[0].IsNull() {
			return null, nil
		}
		elements := slices.Clone(a[0].List())
		for i, e := range elements {
			if err := env.Interrupted(); err != nil {
				return null, err
			} else if types.Compare(e, a[1]) == 0 {
				elements[i] = a[2]
			}
		}
		return like(a[0], elements)
	}).onNull().comparing()
	try2("trim_array", listType(types.AnyArray), int4, listType(types.AnyArray), func(list []value, n int64) ([]value, error) {
		if n < 0 || n > int64(len(list)) {
			return nil, sqlerr.New(sqlerr.ArraySubscriptError, "number of elements to trim must be between 0 and %d", len(list))
		}
		return list[:len(list)-int(n)], nil
	})
	define("array_fill", of(types.AnyElement, types.Int4.Array()), types.AnyArray, func(_ *env, a []value) (value, error) {
		count := a[1].Element(a[1].LowerBound())
		switch {
		case len(a[1].List()) > 1:
			return null, types.ErrDimensions()
		case a[1].IsNull() || len(a[1].List()) == 1 && count.IsNull():
			return null, sqlerr.New(sqlerr.NullValueNotAllowed, "dimension values cannot be null")
		case count.Int() < 0 || checkSize(int(count.Int())*a[0].Size()) != nil:
			return null, types.ErrTooLarge()
		}
		return types.NewList(slices.Repeat(a[:1], int(count.Int()))), nil
	}).onNull().needs(func(a []value) int { return ifAllowed(int(a[1].Element(a[1].LowerBound()).Int()) * null.Size()) })
}

func defineArraySearches() {
	define("width_bucket", of(types.AnyCompatible, types.AnyCompatibleArray), types.Int4,
		func(_ *env, a []value) (value, error) {
			bounds := a[1].List()
			if slices.ContainsFunc(bounds, value.IsNull) {
				return null, sqlerr.New(sqlerr.NullValueNotAllowed, "thresholds array must not contain NULLs")
			}
			bucket := sort.Search(len(bounds), func(i int) bool { return types.Compare(a[0], bounds[i]) < 0 })
			return types.NewInt(int64(bucket)), nil
		}).comparing()
	positions := func(env *env, array, sought value) (found []value, _ error) {
		matches := sameAs(env, sought)
		for i, e := range array.List() {
			if matches(e) {
				found = append(found, types.NewInt(array.LowerBound()+int64(i)))
			}
		}
		return found, env.Interrupted()
	}
	args := of(types.AnyCompatibleArray, types.AnyCompatible, types.Int4)
	position := func(env *env, a []value) (value, error) {
		if len(a) > 2 && a[2].IsNull() && len(a[0].List()) > 0 {
			return null, sqlerr.New(sqlerr.NullValueNotAllowed, "initial position must not be null")
		}
		found, err := positions(env, a[0], a[1])
		if err != nil {
			return null, err
		}
		for _, at := range found {
			if len(a) == 2 || at.Int() >= a[2].Int() {
				return at, nil
			}
		}
		return null, nil
	}
	define("array_position", args[:2], types.Int4, position).onNull().comparing()
	define("array_position", args, types.Int4, position).onNull().comparing()
	define("array_positions", args[:2], types.Int4.Array(), func(env *env, a []value) (value, error) {
		if a[0].IsNull() {
			return null, nil
		}
		found, err := positions(env, a[0], a[1])
		return types.NewList(found), err
	}).onNull().comparing()

	list := listType(types.AnyArray)
	overlap := func(name string, outer int, enough func(found, sought int) bool) {
		define(name, of(list.Type, list.Type), types.Bool, func(env *env, a []value) (value, error) {
			sought := a[1-outer].List()
			found := countIn(env, a[outer].List(), sought)
			return boolean.result(enough(found, len(sought)), env.Interrupted())
		}).comparing()
	}
	overlap("@>", 0, func(found, sought int) bool { return found == sought })
	overlap("<@", 1, func(found, sought int) bool { return found == sought })
	overlap("&&", 0, func(found, _ int) bool { return found > 0 })
}

// countIn returns how many of the sought elements are in the list. NULL never is. If the statement is interrupted, it
// returns soon, with any count.
func countIn(env *env, list, sought []value) (count int) {
	compare := func(a, b value) int {
		if env.Interrupted() != nil {
			return 0
		}
		return types.Compare(a, b)
	}
	sorted := slices.Clone(list)
	slices.SortFunc(sorted, compare)
	for _, v := range sought {
		if _, found := slices.BinarySearchFunc(sorted, v, compare); found && !v.IsNull() {
			count++
		}
	}
	return count
}

func defineArrayText() {
	joined := func(env *env, t []*types.Type, a []value) (value, error) {
		if a[0].IsNull() || a[1].IsNull() {
			return null, nil
		}
		out := builder{env: env}
		before := ""
		for _, e := range a[0].List() {
			if out.err != nil {
				break
			} else if !e.IsNull() {
				out.add(before)
				out.addValue(t[0].Elem, e)
			} else if len(a) > 2 && !a[2].IsNull() {
				out.add(before, a[2].Str())
			} else {
				continue
			}
			before = a[1].Str()
		}
		return text.result(out.finish())
	}
	typed("array_to_string", of(types.AnyArray, types.Text), types.Text, joined).stable()
	typed("array_to_string", of(types.AnyArray, types.Text, types.Text), types.Text, joined).onNull().stable()
	parts := func(a []value) int { return 2 * null.Size() * strings.Count(a[0].Str(), a[1].Str()) }
	three := of(types.Text, types.Text, types.Text)
	define("string_to_array", three, textArray.Type, func(_ *env, a []value) (value, error) {
		if a[0].IsNull() {
			return null, nil
		}
		return textArray.result(split(a[0].Str(), a[1], a[2]))
	}).onNull().needs(parts).withDefaults(null)
	set("string_to_table", three, types.Text, func(_ *env, a []value) (Next, error) {
		parts, err := split(a[0].Str(), a[1], a[2])
		return each(parts, 1), err
	}).onNull().needs(parts).withDefaults(null)
}

// split cuts s at a separator, or into characters if that is NULL. A part that equals nullText is NULL.
func split(s string, separator, nullText value) ([]value, error) {
	if s == "" {
		return nil, nil
	}
	pieces := slices.Values([]string{s})
	if separator.IsNull() || separator.Str() != "" {
		pieces = strings.SplitSeq(s, separator.Str())
	}
	var parts []value
	for piece := range pieces {
		part := types.NewString(piece)
		if types.Compare(part, nullText) == 0 {
			part = null
		}
		parts = append(parts, part)
		if checkSize(len(parts)*null.Size()) != nil {
			return nil, types.ErrTooLarge()
		}
	}
	return parts, nil
}
