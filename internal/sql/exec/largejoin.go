package exec

import (
	"cmp"
	"errors"
	"slices"

	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// A join whose right side does not fit in memory sorts both sides by their keys, and merges them. It then sorts the result
// back into the order that a hash join gives, on which the plan may rely.

// errTableTooLarge ends a sweep whose workers cannot share a join's right side, or their groups. It has emitted no row yet.
var errTableTooLarge = errors.New("a sweep's hash table does not fit in memory")

// byKeyAndNumber is the order of each side. The result is in order of its left row's number, and then its right row's.
var byKeyAndNumber = make([]SortKey, 2)

// largeJoin is one run of such a join.
type largeJoin struct {
	*Join
	left, right, result largeSorter
	rightRows           int

	matches  hashTable // the right rows that have the present key
	numbers  []types.Value
	used     []bool        // for each of those, and in a full join for each of the surplus too
	surplus  *spill.Run    // the rest of them, if they do not all fit in memory
	file     *spill.File   // of the surplus
	upcoming []types.Value // the right row after those, or nil
}

func newLargeJoin(j *Join) *largeJoin {
	l := &largeJoin{Join: j}
	l.left.keys, l.right.keys, l.result.keys = byKeyAndNumber, byKeyAndNumber, byKeyAndNumber
	return l
}

func (l *largeJoin) release(c *Context) {
	l.left.release(c)
	l.right.release(c)
	l.result.release(c)
	l.dropMatches(c)
}

func (l *largeJoin) dropMatches(c *Context) {
	l.matches.release(c)
	l.matches = hashTable{buckets: make([][]int32, 1)}
	l.numbers, l.used = l.numbers[:0], l.used[:0]
	if l.file != nil {
		l.file.Close()
	}
	l.file, l.surplus = nil, nil
}

// addSide adds the row in the slots to one side. Rows with a NULL among their keys get one that no other row has.
func (l *largeJoin) addSide(c *Context, side *largeSorter, keys []*Expr, carry []Slot, number int) error {
	scratch := &l.matches.keys
	hasNull, err := scratch.encode(c, keys)
	if hasNull && side == &l.right && err == nil {
		err = scratch.extend(c, types.NewInt(int64(number)))
	}
	if err != nil {
		return err
	}
	return side.addKeyed(c, []types.Value{types.NewString(string(scratch.key)), types.NewInt(int64(number))}, carry)
}

func (l *largeJoin) addRight(c *Context) error {
	l.rightRows++
	return l.addSide(c, &l.right, l.RightKeys, l.RightCarry, l.rightRows)
}

// finish follows the last left row, and emits the result.
func (l *largeJoin) finish(c *Context, emit func() error) (err error) {
	carry := slices.Concat(l.LeftCarry, l.RightCarry)
	if err := l.right.finish(c); err != nil {
		return err
	}
	if l.upcoming, err = l.right.next(c); err != nil {
		return err
	}
	present := types.Null
	err = l.left.each(c, l.LeftCarry, func(keys []types.Value) error {
		if types.Compare(keys[0], present) != 0 {
			present = keys[0]
			if err := l.seek(c, present); err != nil {
				return err
			}
		}
		keep := func() error { return l.result.addKeyed(c, []types.Value{keys[1], types.Null}, carry) }
		return l.joinLeftRow(c, keep)
	})
	if err == nil && l.Kind == FullOuter {
		err = l.seek(c, types.Null) // which is above every key
	}
	if err != nil {
		return err
	}
	l.left.release(c)
	l.right.release(c)
	return l.result.each(c, carry, func([]types.Value) error { return emit() })
}

// seek makes the right rows of a key the matches, and deals with all those before them.
func (l *largeJoin) seek(c *Context, key types.Value) (err error) {
	for i := 0; i < l.matches.rows && err == nil; i++ {
		if !l.used[i] {
			err = l.keepUnmatched(c, l.numbers[i], l.matches.row(i, len(l.RightCarry)))
		}
	}
	if err == nil && l.Kind == FullOuter {
		err = l.eachOfSurplus(c, func(i int, row []types.Value) (bool, error) {
			if l.used[i] {
				return false, nil
			}
			return false, l.keepUnmatched(c, row[0], row[1:])
		})
	}
	l.dropMatches(c)
	for err == nil && l.upcoming != nil && types.Compare(l.upcoming[0], key) <= 0 {
		number, values := l.upcoming[1], l.upcoming[2:]
		if types.Compare(l.upcoming[0], key) < 0 {
			err = l.keepUnmatched(c, number, values)
		} else if c.sortMustSpill(l.matches.bytes) {
			return l.spillMatches(c, key)
		} else {
			c.load(l.RightCarry, values)
			l.matches.buckets[0] = append(l.matches.buckets[0], int32(l.matches.rows))
			l.numbers, l.used = append(l.numbers, number), append(l.used, false)
			err = l.matches.add(c, l.RightCarry)
		}
		var readErr error
		l.upcoming, readErr = l.right.next(c)
		err = cmp.Or(err, readErr)
	}
	return err
}

// spillMatches makes the remaining right rows of a key the surplus.
func (l *largeJoin) spillMatches(c *Context, key types.Value) (err error) {
	if l.file, err = c.createFile(); err != nil {
		return err
	}
	l.surplus, err = l.file.Write(func() (row []types.Value, err error) {
		if l.upcoming == nil || types.Compare(l.upcoming[0], key) != 0 {
			return nil, nil
		}
		if l.Kind == FullOuter {
			l.used = append(l.used, false)
		}
		row = l.upcoming[1:]
		l.upcoming, err = l.right.next(c)
		return row, err
	})
	return err
}

// eachOfSurplus gives visit each row of the surplus, which begins with its number, and its place in l.used.
func (l *largeJoin) eachOfSurplus(c *Context, visit func(i int, row []types.Value) (enough bool, _ error)) error {
	if l.surplus == nil {
		return nil
	}
	buffer := l.surplus.Open(runBuffer(c, 1))
	defer c.Grow(-buffer)
	if err := c.Grow(buffer); err != nil {
		return err
	}
	for i := l.matches.rows; ; i++ {
		row, err := l.surplus.Next()
		if err := cmp.Or(err, c.tick()); row == nil || err != nil {
			return err
		}
		if enough, err := visit(i, row); enough || err != nil {
			return err
		}
	}
}

// joinLeftRow pairs the left row that is in the slots with the right rows of the present key.
func (l *largeJoin) joinLeftRow(c *Context, keep func() error) error {
	matched, err := l.match(c, &l.matches, 0, l.used, keep)
	if err == nil && (!matched || l.Kind < Semi) {
		err = l.eachOfSurplus(c, func(i int, row []types.Value) (bool, error) {
			c.load(l.RightCarry, row[1:])
			ok, err := l.pair(c, keep)
			matched = matched || ok
			if ok && l.Kind == FullOuter {
				l.used[i] = true
			}
			return matched && l.Kind >= Semi, err
		})
	}
	if err != nil {
		return err
	}
	return l.conclude(c, matched, keep)
}

// keepUnmatched adds a right row to the end of a full join's result.
func (l *largeJoin) keepUnmatched(c *Context, number types.Value, right []types.Value) error {
	if l.Kind != FullOuter {
		return nil
	}
	row := make([]types.Value, 2+len(l.LeftCarry))
	row[1] = number
	return l.result.addKeyed(c, append(row, right...), nil)
}
