package builtin

import (
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func window(name string, args []*types.Type, result *types.Type, compute func(*WindowRow) (value, error)) {
	declare(name, Func{Args: args, Result: result, Window: compute, CalledOnNull: true})
}

func init() {
	window("row_number", nil, types.Int8, func(w *WindowRow) (value, error) { return int8.put(int64(w.Index + 1)) })
	window("rank", nil, types.Int8, func(w *WindowRow) (value, error) { return int8.put(int64(w.PeerStart + 1)) })
	window("dense_rank", nil, types.Int8, func(w *WindowRow) (value, error) { return int8.put(int64(w.PeerGroup + 1)) })
	window("percent_rank", nil, types.Float8, func(w *WindowRow) (value, error) {
		return float8.put(float64(w.PeerStart) / float64(max(w.Rows-1, 1)))
	})
	window("cume_dist", nil, types.Float8, func(w *WindowRow) (value, error) { return float8.put(float64(w.PeerEnd) / float64(w.Rows)) })
	window("ntile", of(types.Int4), types.Int4, ntile)
	for name, direction := range map[string]int{"lag": -1, "lead": 1} {
		window(name, of(types.AnyElement), types.AnyElement, func(w *WindowRow) (value, error) {
			return w.valueAt(w.Index+direction, 0, w.Rows)
		})
		window(name, of(types.AnyElement, types.Int4), types.AnyElement, neighbour(direction, false))
		window(name, of(types.AnyCompatible, types.Int4, types.AnyCompatible), types.AnyCompatible, neighbour(direction, true))
	}
	window("first_value", of(types.AnyElement), types.AnyElement, func(w *WindowRow) (value, error) {
		return w.valueAt(w.FrameStart, w.FrameStart, w.FrameEnd)
	})
	window("last_value", of(types.AnyElement), types.AnyElement, func(w *WindowRow) (value, error) {
		return w.valueAt(w.FrameEnd-1, w.FrameStart, w.FrameEnd)
	})
	window("nth_value", of(types.AnyElement, types.Int4), types.AnyElement, func(w *WindowRow) (value, error) {
		n, err := w.Arg(w.Index, 1)
		if err != nil || n.IsNull() {
			return null, err
		}
		if n.Int() <= 0 {
			return null, sqlerr.New(sqlerr.InvalidArgumentForNthValue, "argument of nth_value must be greater than zero")
		}
		return w.valueAt(w.FrameStart+int(n.Int())-1, w.FrameStart, w.FrameEnd)
	})
}

// valueAt returns the first argument at a row, or NULL if the row is not in [start, end).
func (w *WindowRow) valueAt(row, start, end int) (value, error) {
	if row < start || row >= end {
		return null, nil
	}
	return w.Arg(row, 0)
}

func neighbour(direction int, hasDefault bool) func(*WindowRow) (value, error) {
	return func(w *WindowRow) (value, error) {
		distance, err := w.Arg(w.Index, 1)
		if err != nil || distance.IsNull() {
			return null, err
		}
		row := w.Index + direction*int(distance.Int())
		if hasDefault && (row < 0 || row >= w.Rows) {
			return w.Arg(w.Index, 2)
		}
		return w.valueAt(row, 0, w.Rows)
	}
}

// ntile deals the rows into buckets, of which the first few take one row more.
func ntile(w *WindowRow) (value, error) {
	buckets, err := w.Arg(0, 0)
	if err != nil {
		return null, err
	}
	if buckets.IsNull() {
		// PostgreSQL begins to deal at the first row whose argument is not NULL, as if all rows were still to come.
		if own, err := w.Arg(w.Index, 0); err != nil || own.IsNull() {
			return null, err
		}
		return null, sqlerr.Unsupported("an argument of ntile that is NULL in a partition's first row, and not in all,")
	}
	if buckets.Int() <= 0 {
		return null, sqlerr.New(sqlerr.InvalidArgumentForNtile, "argument of ntile must be greater than zero")
	}
	size := w.Rows / int(buckets.Int())
	larger := w.Rows % int(buckets.Int())
	if w.Index < larger*(size+1) {
		return int4.put(int64(w.Index/(size+1) + 1))
	}
	return int4.put(int64((w.Index-larger)/size + 1))
}
