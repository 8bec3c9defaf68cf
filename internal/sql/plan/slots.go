package plan

import (
	"math/bits"
	"slices"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// slotSet is a set of slots, which never holds slot 0. Only add and remove modify one.
type slotSet []uint64

func setOf(slots ...slot) (s slotSet) {
	s.add(slots...)
	return s
}

func (s *slotSet) add(slots ...slot) {
	for _, n := range slots {
		for int(n/64) >= len(*s) {
			*s = append(*s, 0)
		}
		(*s)[n/64] |= 1 << (n % 64)
		(*s)[0] &^= 1
	}
}

func (s slotSet) remove(slots ...slot) {
	for _, n := range slots {
		if s.has(n) {
			s[n/64] &^= 1 << (n % 64)
		}
	}
}

func (s slotSet) has(n slot) bool { return int(n/64) < len(s) && s[n/64]&(1<<(n%64)) != 0 }

func (s slotSet) combine(o slotSet, op func(a, b uint64) uint64) slotSet {
	result := make(slotSet, max(len(s), len(o)))
	copy(result, s)
	for i := range result {
		var word uint64
		if i < len(o) {
			word = o[i]
		}
		result[i] = op(result[i], word)
	}
	return result
}

func (s slotSet) union(o slotSet) slotSet {
	return s.combine(o, func(a, b uint64) uint64 { return a | b })
}

func (s slotSet) within(o slotSet) slotSet {
	return s.combine(o, func(a, b uint64) uint64 { return a & b })
}

func (s slotSet) minus(o slotSet) slotSet {
	return s.combine(o, func(a, b uint64) uint64 { return a &^ b })
}

func (s slotSet) empty() bool { return !slices.ContainsFunc(s, func(w uint64) bool { return w != 0 }) }

func (s slotSet) meets(o slotSet) bool { return !s.within(o).empty() }

func (s slotSet) list() (slots []slot) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			slots = append(slots, slot(i*64+bits.TrailingZeros64(word)))
		}
	}
	return slots
}

// reads returns the slots that expressions read and do not fill themselves.
func reads(exprs ...*expr) (s slotSet) {
	var own []slot
	for _, e := range exprs {
		e.Walk(func(e *expr) bool {
			switch e.Op {
			case exec.Column:
				s.add(e.Slot)
			case exec.Let, exec.Any:
				own = append(own, e.Slot)
			case exec.Query:
				s.add(e.Sub.Free...)
				own = append(own, e.Sub.Outputs...)
			}
			return true
		})
	}
	s.remove(own...)
	return s
}

func walkTree(n node, visit func(node)) {
	visit(n)
	for _, input := range n.Parts().Inputs {
		walkTree(input, visit)
	}
}

func walkParts(n node, visit func(exec.Parts)) {
	parts := n.Parts()
	visit(parts)
	for _, input := range parts.Inputs {
		walkParts(input, visit)
	}
}

// makes returns the slots that a tree fills.
func makes(n node) (s slotSet) {
	walkParts(n, func(p exec.Parts) { s.add(p.Makes...) })
	return s
}

// ownReads returns the slots that a node reads, apart from what its inputs do.
func ownReads(p exec.Parts) slotSet {
	s := reads(p.Exprs...)
	s.add(p.Reads...)
	s.remove(p.Uses...)
	return s
}

// free returns the slots that a tree reads from outside itself.
func free(n node) (s slotSet) {
	walkParts(n, func(p exec.Parts) { s.add(ownReads(p).list()...) })
	return s.minus(makes(n))
}

// volatile reports whether evaluating an expression again may give another value. A subquery that is not
// correlated runs only once.
func volatile(e *expr) bool {
	return e.Contains(func(e *expr) bool {
		return e.Op == exec.Call && e.Func.Volatility == builtin.Volatile || e.Op == exec.Query && e.Sub.Volatile && e.Sub.Free != nil
	})
}

// withoutEffect are the volatile functions of which a call that is thrown away leaves no trace.
var withoutEffect = []string{
	"random", "gen_random_uuid", "uuid_generate_v4", "gen_random_bytes", "clock_timestamp", "timeofday",
	"txid_current", "pg_current_xact_id", "uuidv4", "uuidv7",
}

// hasEffect reports whether it may matter how often an expression is evaluated.
func hasEffect(e *expr) bool {
	return e.Contains(func(e *expr) bool {
		if e.Op == exec.Call && e.Func.Volatility == builtin.Volatile {
			return e.Routine != nil || !slices.Contains(withoutEffect, e.Func.Name)
		}
		return e.Op == exec.Query && e.Sub.Volatile
	})
}

func hasSubquery(e *expr) bool { return e.Contains(func(e *expr) bool { return e.Op == exec.Query }) }

// bare returns an expression without the casts that change nothing.
func bare(e *expr) *expr {
	for e.Op == exec.Convert && e.Cast.Convert == nil {
		e = e.Args[0]
	}
	return e
}

// substitute returns e with expressions in place of slots. It must have no subquery that reads them.
func substitute(e *expr, slots []slot, by []*expr) *expr {
	if e.Op == exec.Column {
		if i := slices.Index(slots, e.Slot); i >= 0 {
			return relabel(by[i], e.Type)
		}
	}
	if len(e.Args) == 0 {
		return e
	}
	copied := *e
	copied.Args = make([]*expr, len(e.Args))
	for i, arg := range e.Args {
		copied.Args[i] = substitute(arg, slots, by)
	}
	return &copied
}

// terms returns the operands of nested ANDs or ORs.
func terms(op exec.Op, e *expr) (list []*expr) {
	if e == nil {
		return nil
	} else if e.Op != op {
		return []*expr{e}
	}
	for _, arg := range e.Args {
		list = append(list, terms(op, arg)...)
	}
	return list
}

func conjuncts(e *expr) []*expr { return terms(exec.And, e) }

// connect joins conditions with AND or OR. It returns nil if there are none.
func connect(op exec.Op, list ...*expr) *expr {
	switch len(list) {
	case 0:
		return nil
	case 1:
		return list[0]
	}
	return boolean(op, list...)
}

func boolean(op exec.Op, args ...*expr) *expr { return &expr{Op: op, Type: types.Bool, Args: args} }

func not(e *expr) *expr { return boolean(exec.Not, e) }

func constant(t *types.Type, v types.Value) *expr { return &expr{Op: exec.Const, Type: t, Value: v} }

func slotExpr(s slot, t *types.Type) *expr { return &expr{Op: exec.Column, Slot: s, Type: t} }

// divide separates the conditions that match from the rest.
func divide(list []*expr, match func(*expr) bool) (matching, rest []*expr) {
	for _, e := range list {
		if match(e) {
			matching = append(matching, e)
		} else {
			rest = append(rest, e)
		}
	}
	return matching, rest
}
