package exec

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// stateBytes is about what one accumulator takes.
const stateBytes = 96

// groupTable is some groups of an Aggregate.
type groupTable struct {
	keys   keySet
	firsts buffer         // the first row of each
	states []accumulation // each group's, one after another
	kept   int            // bytes of those
	places []place        // in a sweep, where each group's first row is

	// A table that mayFill isFull once it has had its share of memory.
	mayFill, isFull bool
}

// place is a row's position in a sweep.
type place struct{ piece, row int }

func (p place) compare(other place) int {
	if p.piece != other.piece {
		return p.piece - other.piece
	}
	return p.row - other.row
}

func (g *groupTable) bytes() int { return g.keys.bytes + g.firsts.bytes + g.kept }

// open adds a group whose first row is in the slots.
func (g *groupTable) open(c *Context, a *Aggregate) error {
	for _, call := range a.Calls {
		g.states = append(g.states, call.start(c))
	}
	g.kept += stateBytes * len(a.Calls)
	c.used += int64(stateBytes * len(a.Calls))
	return g.firsts.add(c, a.Carry)
}

// find returns the group of the present key, which it opens if need be.
func (g *groupTable) find(c *Context, a *Aggregate) (int, error) {
	if len(a.Keys) == 0 && g.firsts.rows > 0 {
		return 0, nil
	}
	group, added, err := g.keys.add(c)
	if added && err == nil {
		err = g.open(c, a)
		g.isFull = g.mayFill && c.tableMustSpill(g.bytes())
	}
	return group, err
}

// current returns the group that the row in the slots is in, unless that is new and the table is full.
func (g *groupTable) current(c *Context, a *Aggregate) (group int, hasRoom bool, err error) {
	if _, err := g.keys.encode(c, a.Keys); err != nil {
		return 0, false, err
	}
	if g.isFull {
		group, hasRoom = g.keys.find()
		return group, hasRoom, nil
	}
	group, err = g.find(c, a)
	return group, true, err
}

// merge adds what a range has counted to a group.
func (g *groupTable) merge(c *Context, a *Aggregate, group int, totals []row.Total) error {
	for i, call := range a.Calls {
		if err := call.merge(c, g.states[group*len(a.Calls)+i], &totals[i]); err != nil {
			return err
		}
	}
	return nil
}

// accumulate adds the row in the slots to a group.
func (g *groupTable) accumulate(c *Context, a *Aggregate, group int) error {
	for i, call := range a.Calls {
		size, err := call.add(c, g.states[group*len(a.Calls)+i])
		g.kept += size
		if err != nil {
			return err
		}
	}
	return nil
}

// emit emits a group's row.
func (g *groupTable) emit(c *Context, a *Aggregate, group int, emit func() error) (err error) {
	g.firsts.load(c, a.Carry, group)
	for i, call := range a.Calls {
		if err := c.tick(); err != nil {
			return err
		}
		if c.slots[call.Slot], err = call.finish(c, g.states[group*len(a.Calls)+i]); err != nil {
			return err
		}
	}
	if err := c.tick(); err != nil {
		return err
	}
	return emit()
}

// findAt is find for a row that may come before those that the table has been given.
func (g *groupTable) findAt(c *Context, a *Aggregate, at place) (int, error) {
	group, err := g.find(c, a)
	switch {
	case err != nil:
	case group == len(g.places):
		g.places = append(g.places, at)
	case at.compare(g.places[group]) < 0:
		g.places[group] = at
		first := g.firsts.row(group, len(a.Carry))
		for i, slot := range a.Carry {
			first[i] = c.slots[slot]
		}
	}
	return group, err
}

// In a sweep each worker keeps the first groups that it meets to itself, which in most reports is all of them. Further
// groups are shared, so that their memory does not grow with the number of workers.
const ownGroups, groupShards = 2048, 256

// sharedGroups is the groups of a sweep that no one worker keeps.
type sharedGroups struct {
	shards [groupShards]struct {
		sync.Mutex
		groupTable
		err error // that has left the table unfit for use
	}
}

// sharedSeen is the arguments that the DISTINCT calls of a sweep's groups have had.
type sharedSeen [groupShards]struct {
	sync.Mutex
	keySet
}

// isNewInGroup reports whether no worker has yet given a call some arguments, in the group of this one's present key.
func (w *worker) isNewInGroup(call *AggregateCall, args []types.Value) (_ bool, err error) {
	c, own := &w.Context, &w.seenFirst
	own.key = append(binary.AppendUvarint(own.key[:0], uint64(call.Slot)), w.groups.keys.key...)
	for i := 0; i < len(args) && err == nil; i++ {
		err = own.extend(c, args[i])
	}
	word := wordOf(own.key)
	if _, found := own.numberOf(word, own.key); found || err != nil {
		return false, err
	}
	if own.len() < ownGroups { // so that the workers do not queue for the few values that most rows have
		if _, _, err := own.addKey(c, word, own.key); err != nil {
			return false, err
		}
	}
	shard := &w.seen[word.part(groupShards)]
	shard.Lock()
	defer shard.Unlock()
	_, added, err := shard.addKey(c, word, own.key)
	return added, err
}

// with calls do with the group of a key, whose row is in the slots.
func (s *sharedGroups) with(c *Context, a *Aggregate, key []byte, at place, do func(*groupTable, int) error) error {
	shard := &s.shards[wordOf(key).part(groupShards)]
	shard.Lock()
	defer shard.Unlock()
	group := 0
	if shard.err == nil {
		shard.keys.key = key
		group, shard.err = shard.findAt(c, a, at)
	}
	if shard.err != nil {
		return shard.err
	}
	return do(&shard.groupTable, group)
}

// absorb takes in a worker's own groups.
func (s *sharedGroups) absorb(c *Context, a *Aggregate, own *groupTable) error {
	for from := range own.keys.len() {
		own.firsts.load(c, a.Carry, from)
		err := s.with(c, a, own.keys.at(from), own.places[from], func(g *groupTable, into int) (err error) {
			for i := 0; i < len(a.Calls) && err == nil; i++ {
				state := g.states[into*len(a.Calls)+i].Accumulator.(builtin.Combiner)
				err = state.Combine(own.states[from*len(a.Calls)+i].Accumulator)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sharedGroups) bytes() (sum int) {
	for i := range s.shards {
		sum += s.shards[i].bytes()
	}
	return sum
}

// emit emits the groups in the order of their first rows, as a run on one core would.
func (s *sharedGroups) emit(c *Context, a *Aggregate, emit func() error) (groups int, _ error) {
	var order []rank
	for shard := range s.shards {
		for group, at := range s.shards[shard].places {
			words := [rankWords]uint64{uint64(at.piece), uint64(at.row), uint64(shard)}
			order = append(order, rank{words: words, number: int32(group), exact: rankWords})
		}
	}
	err := new(ranking).sort(c, order)
	for i := 0; i < len(order) && err == nil; i++ {
		err = s.shards[order[i].words[2]].emit(c, a, int(order[i].number), emit)
	}
	return len(order), err
}

// suitsWorkers reports whether the groups come out the same, in whatever order their rows are added.
func (a *Aggregate) suitsWorkers() bool {
	return suitWorkers(a.Parts().Exprs) && !slices.ContainsFunc(a.Calls, func(call *AggregateCall) bool {
		keepsOne := call.Func.Picks || call.Distinct && call.Func.Name != "count"
		showsTies := keepsOne && !call.Args[0].Type.EqualMeansIdentical()
		return !call.Func.Combines || call.Fold != nil || call.Order != nil || showsTies
	})
}

// combines reports whether the call's accumulators are builtin.Combiners, and are all of its state.
func (a *AggregateCall) combines() bool {
	return a.Func.Combines && a.Fold == nil && !a.Distinct && a.Order == nil
}

// sweep is Run, on the workers of a sweep of the input.
func (a *Aggregate) sweep(s *sweep, emit func() error) error {
	c := s.c
	shared := new(sharedGroups)
	seen := new(sharedSeen)
	owns := make([]*groupTable, s.workers)
	var held atomic.Int64
	gauge, maySpill := c.gauge(), c.maySpill()
	gauge.unused = 0 // the workers cannot use that
	work := func(w *worker) error {
		owns[w.number] = &w.groups
		w.seen = seen
		before := w.used
		err := a.addPiece(w, shared)
		if gauge.tableIsFull(int(held.Add(w.used-before))) && maySpill && err == nil {
			return errTableTooLarge
		}
		return err
	}
	if err := s.run(work, nil); err != nil {
		if err == errTableTooLarge && s.tooLarge == nil {
			s.tooLarge = a
		}
		return err
	}
	defer func() { c.used -= int64(shared.bytes()) }()
	err := c.Grow(shared.bytes()) // the workers have counted them so far
	for _, own := range owns {
		if own != nil && err == nil {
			err = cmp.Or(shared.absorb(c, a, own), c.tick())
		}
	}
	if err != nil {
		return err
	}
	if groups, err := shared.emit(c, a, emit); groups > 0 || err != nil {
		return err
	}
	return a.emitOfNoRows(c, emit)
}

// addPiece adds the rows of a worker's piece to their groups.
func (a *Aggregate) addPiece(w *worker, shared *sharedGroups) error {
	c, own := &w.Context, &w.groups
	at := place{piece: w.job.number}
	accumulate := func(g *groupTable, group int) error { return g.accumulate(c, a, group) }
	return c.metered(a.Input).Run(c, func() (err error) {
		at.row++
		group, found := 0, own.firsts.rows > 0
		if len(a.Keys) > 0 {
			if _, err := own.keys.encode(c, a.Keys); err != nil {
				return err
			}
			group, found = own.keys.find()
		}
		if !found && own.firsts.rows >= ownGroups {
			return shared.with(c, a, own.keys.key, at, accumulate)
		} else if !found {
			group, err = own.findAt(c, a, at)
		}
		if err != nil {
			return err
		}
		return own.accumulate(c, a, group)
	})
}
