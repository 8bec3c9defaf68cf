package exec

import (
	"math"
	"slices"
	"sync"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// Regenerate is the root of a plan that computes generated columns again, in some rows that were read beforehand. It
// locks and writes only those whose values change, and emits nothing.
type Regenerate struct {
	Target *Target
	Rows   []kv.Pair
	Old    []Slot // for a row as it is stored
	// These are positions of columns. Those that are Renewed get new values, and those that are Compared keep theirs.
	Renewed, Compared, Skipped []int
	// Keep is told of each value that stays although its expression gives another. Whoever runs the plan sets it.
	Keep func(position int)
}

// Parts implements Node.
func (r *Regenerate) Parts() Parts { return Parts{} }

// Run implements Node.
func (r *Regenerate) Run(c *Context, _ func() error) error {
	t := r.Target
	var ops []kv.Op
	for _, pair := range r.Rows {
		set, err := r.compare(c, pair)
		if err != nil {
			return err
		} else if set != nil {
			ops = append(ops, kv.Op{Kind: kv.Lock, Key: pair.Key})
		}
	}
	if ops == nil {
		return nil
	} else if err := c.do(ops); err != nil {
		return err
	}
	for _, op := range ops {
		if op.Row == nil { // it has been deleted since
			continue
		}
		if c.writes.touched(op.Key) { // an earlier row wants this one's key
			return t.duplicate(c, t.Primary, op.Key, op.Row)
		}
		set, err := r.compare(c, kv.Pair{Key: op.Key, Row: op.Row})
		if err != nil {
			return err
		} else if set == nil {
			continue
		}
		if err := t.Table.Decode(op.Key, op.Row, r.Old, c.slots); err != nil {
			return err
		}
		if err := t.change(c, oldRow{op.Key, c.slots[r.Old[0]:][:len(r.Old)]}, set); err != nil {
			return err
		}
	}
	return nil
}

// compare returns nil unless a row must be written, and otherwise a NULL for each column that is to be computed again.
func (r *Regenerate) compare(c *Context, pair kv.Pair) (set []*Expr, _ error) {
	t := r.Target
	if err := t.Table.Decode(pair.Key, pair.Row, t.Row, c.slots); err != nil {
		return nil, err
	}
	for _, i := range r.Compared {
		if now, err := t.Generated[i].Eval(c); err != nil || !identical(t.Table.Columns[i], t.values(c)[i], now) {
			r.Keep(i)
		}
	}
	for _, i := range r.Renewed {
		column, was := t.Table.Columns[i], t.values(c)[i]
		switch now, err := t.Generated[i].Eval(c); {
		case err != nil:
			return nil, err
		case identical(column, was, now):
		case mayBeOfEarlierType(c.Env, column.Type, was, now):
			r.Keep(i)
		default:
			if set == nil {
				set = make([]*Expr, len(t.Row))
			}
			set[i] = &Expr{Op: Const, Type: column.Type, Value: types.Null}
		}
	}
	return set, c.Env.Interrupted()
}

// OutdatedColumn is a generated column that is computed again when its row's key changes, since Regenerate might miss it.
type OutdatedColumn struct {
	Position int
	Reads    []int // the positions of the columns that its expression reads
	IsUnique bool  // it is part of a unique key
}

// mayMissDuplicate reports whether a generated column, which has just been computed, is unique and had another value by
// the former rules. A row with the same inputs may still have that value, so the write must wait for Regenerate.
func (t *Target) mayMissDuplicate(c *Context, position int) bool {
	isIt := func(column OutdatedColumn) bool { return column.Position == position && column.IsUnique }
	if !exprversion.HasChanged() || !slices.ContainsFunc(t.Outdated, isIt) {
		return false
	}
	defer c.Env.PinRules(exprversion.Former)()
	was, err := t.Generated[position].Eval(c)
	return err == nil && !identical(t.Table.Columns[position], was, t.values(c)[position])
}

// keepRounded gives such columns back the values that Regenerate would have kept, unless an update has another reason to
// compute them.
func (t *Target) keepRounded(c *Context, old oldRow, set []*Expr) {
	assigned := func(position int) bool { return set[position] != nil }
	for _, column := range t.Outdated {
		i := column.Position
		isDue := assigned(i) || slices.ContainsFunc(column.Reads, assigned) ||
			slices.ContainsFunc(t.Triggers, (*Trigger).mayChangeUpdate)
		if !isDue && mayBeOfEarlierType(c.Env, t.Table.Columns[i].Type, old.values[i], t.values(c)[i]) {
			t.values(c)[i] = old.values[i]
		}
	}
}

// mayBeOfEarlierType reports whether a stored value is what a narrower type would have made of a new one. A column keeps
// its values when its type is widened, and nothing records that.
func mayBeOfEarlierType(env *types.Env, t *types.Type, was, now types.Value) bool {
	return !was.IsNull() && !now.IsNull() && slices.ContainsFunc(roundingTypes(), func(earlier *types.Type) bool {
		if t.Elem != nil {
			earlier = earlier.Array()
		}
		there, canGo := types.FindCast(t, earlier, types.Explicit)
		back, canReturn := types.FindCast(earlier, t, types.Assignment)
		if !canGo || !canReturn {
			return false
		}
		rounded, err := there.Apply(env, now)
		if err == nil {
			rounded, err = back.Apply(env, rounded)
		}
		return err == nil && (t.Format(env, rounded) == t.Format(env, was) || t.Comparable() && types.Compare(rounded, was) == 0)
	})
}

// roundingTypes returns the types that drop a part of what is assigned to them, with no error.
var roundingTypes = sync.OnceValue(func() []*types.Type {
	const mostDecimals = 20 // which a quotient has; a time has at most 6
	list := []*types.Type{types.Int8, types.Float4, types.Float8, types.Date, types.Bpchar, types.Name, types.JSONB}
	add := func(t *types.Type, modifiers ...int32) {
		limited, _ := t.WithModifiers(modifiers) // these are all valid
		list = append(list, limited)
	}
	for decimals := range int32(mostDecimals + 1) {
		add(types.Numeric, 1000, decimals)
	}
	for decimals := range int32(6) {
		add(types.Time, decimals)
		add(types.Timestamp, decimals)
		add(types.Timestamptz, decimals)
		add(types.Interval, math.MaxInt16, decimals) // with all its fields
	}
	return list
})
