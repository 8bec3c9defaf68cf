package exec

import (
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// longList is the length from which the list of an IN or a NOT IN is hashed, if it is met a second time.
const longList = 8

// listSet is what a statement knows of the array of an Any that Hashes.
type listSet struct {
	array   types.Value
	isFixed bool // the array is the same throughout the statement, and need not be computed again
	keys    keySet
	hasNull bool
	// built says that keys has all the elements. Failed says that one could not be converted, which matters only to a
	// row that comes to it.
	built, failed bool
}

// varies reports whether an expression, apart from its arguments, may differ within a statement or have an effect.
func (e *Expr) varies() bool {
	return e.Op == Column || e.Op == Query || e.Op == Call && (e.Routine != nil || e.Func.Volatility == builtin.Volatile)
}

// anyElement evaluates an Any.
func (e *Expr) anyElement(c *Context) (types.Value, error) {
	array, set, err := e.arrayAndSet(c)
	if err != nil || array.IsNull() {
		return types.Null, err
	} else if set != nil {
		return set.keys.has(c, e.comparison().Args[0], set.hasNull)
	}
	result := types.NewBool(false)
	for _, c.slots[e.Slot] = range array.List() {
		if err := c.tick(); err != nil {
			return types.Null, err
		}
		if v, err := e.Args[1].Eval(c); err != nil || v.Bool() {
			return v, err
		} else if v.IsNull() {
			result = v
		}
	}
	return result, nil
}

// comparison returns the = of an IN, or the <> of a NOT IN.
func (e *Expr) comparison() *Expr {
	if test := e.Args[1]; test.Op == Not {
		return test.Args[0]
	}
	return e.Args[1]
}

// arrayAndSet returns an Any's array, and the set of its elements if there is one.
func (e *Expr) arrayAndSet(c *Context) (array types.Value, _ *listSet, err error) {
	set := c.lists[e]
	if set != nil && set.isFixed {
		array = set.array
	} else if array, err = e.Args[0].Eval(c); err != nil {
		return array, nil, err
	}
	elements := array.List()
	if !e.Hashes || len(elements) < longList {
		return array, nil, nil
	}
	if set == nil || len(set.array.List()) != len(elements) || &set.array.List()[0] != &elements[0] {
		if set != nil {
			set.keys.free(c)
		} else if c.lists == nil {
			c.lists = map[*Expr]*listSet{}
		}
		c.lists[e] = &listSet{array: array, isFixed: set == nil && !e.Args[0].Contains((*Expr).varies)}
		return array, nil, nil
	}
	if !set.built && !set.failed {
		err = set.build(c, e)
		set.built, set.failed = err == nil, err != nil
	}
	if ownFault(err) || set.failed && err == nil {
		return array, nil, nil
	}
	return array, set, err
}

func (s *listSet) build(c *Context, e *Expr) error {
	for _, c.slots[e.Slot] = range s.array.List() {
		isNull, err := s.keys.encode(c, e.comparison().Args[1:])
		if err != nil {
			return err
		}
		s.hasNull = s.hasNull || isNull
		if _, _, err := s.keys.add(c); err != nil {
			return err
		}
	}
	return nil
}

// has is IN, for a set of single values that is not empty.
func (s *keySet) has(c *Context, probe *Expr, hasNull bool) (types.Value, error) {
	isNull, err := s.encode(c, []*Expr{probe})
	_, found := s.find()
	if isNull || !found && hasNull {
		return types.Null, err
	}
	return types.NewBool(found), err
}
