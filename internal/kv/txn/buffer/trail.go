package buffer

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// This file gives a commit's writes their trails (see kv.Trail). The undo log already has every write that a later one
// has replaced, so a transaction keeps nothing more for them than each write's step.

// NextStep is as in kv.WriteBuffer.
func (s *Set) NextStep(closing ...base.Key) kv.Step {
	if len(closing) > 0 {
		s.moveToEnd(closing)
	}
	s.step++
	return s.step
}

// moveToEnd makes the last writes of some distinct keys the latest of all, in the order given. The writes of each key
// keep their order, so the undo log still leads back to the same rows.
func (s *Set) moveToEnd(keys []base.Key) {
	moved := make([]undo, 0, len(keys))
	first := len(s.undo)
	for _, key := range keys {
		e := s.Entry(key)
		i := int(e.after-s.returnedAt) - 1
		assert.That(e.isWrite() && s.undo[i].entry == e, "a key that closes a step has no write of its own")
		moved = append(moved, s.undo[i])
		s.undo[i].entry = nil
		first = min(first, i)
		e.Step = s.step
	}
	stayed := slices.DeleteFunc(s.undo[first:], func(u undo) bool { return u.entry == nil })
	s.undo = append(s.undo[:first+len(stayed)], moved...)

	// The write that a record stands for is in the key's next record, or else in its entry.
	next := map[*Entry]*Write{}
	for i := len(s.undo) - 1; i >= first; i-- {
		u := &s.undo[i]
		cmp.Or(next[u.entry], &u.entry.Write).after = s.returnedAt + kv.Savepoint(i+1)
		next[u.entry] = &u.Write
	}
}

// DivideStatements is called when a statement begins or ends, even inside another.
func (s *Set) DivideStatements() {
	if !s.between {
		s.between = true
		s.step++
	}
}

// HasOrder reports whether a feed must send the last writes of the traced keys in another order than that of the keys.
func (s *Set) HasOrder(traced func(base.Key) bool) bool {
	return s.spansSteps(traced) || s.isOutOfOrder(traced)
}

// spansSteps reports whether the last writes of the traced keys are of several steps.
func (s *Set) spansSteps(traced func(base.Key) bool) bool {
	if traced == nil {
		return false
	}
	var first *Entry
	for _, u := range s.undo {
		if e := u.entry; (first == nil || e.Step != first.Step) && traced(e.Key) {
			if first != nil {
				return true
			}
			first = e
		}
	}
	return false
}

// isOutOfOrder is false only if each step has written its traced keys in their order.
func (s *Set) isOutOfOrder(traced func(base.Key) bool) bool {
	if traced == nil {
		return false
	}
	var last *Entry
	var descends, rewrites bool // an entry has only the step of its last write
	for _, u := range s.undo {
		if e := u.entry; traced(e.Key) {
			isBelow := last != nil && e.Key < last.Key
			if isBelow && e.Step == last.Step {
				return true
			}
			descends = descends || isBelow
			rewrites = rewrites || u.isWrite()
			last = e
		}
	}
	return descends && rewrites
}

// Overwrites is false only if the transaction has written no key of a table twice.
func (s *Set) Overwrites() bool { return s.overwrites }

// eachWrite visits the writes of the traced keys. Those of one key come in their order.
func (s *Set) eachWrite(traced func(base.Key) bool, visit func(key base.Key, w Write)) {
	if traced == nil {
		return
	}
	for _, u := range s.undo {
		if u.isWrite() && traced(u.entry.Key) {
			visit(u.entry.Key, u.Write)
		}
	}
	s.entries.Scan(func(key base.Key, e *Entry) bool {
		if e.isWrite() && traced(key) {
			visit(key, e.Write)
		}
		return true
	})
}

// stepWrites is what some steps have written to one key. Of one step's writes only the last counts.
type stepWrites []kv.StepWrite

func (list stepWrites) with(w Write, placed bool) stepWrites {
	if n := len(list); n > 0 && list[n-1].Step == w.Step {
		list = list[:n-1]
	}
	next := kv.StepWrite{Step: w.Step, Row: w.Row}
	if placed {
		next.Place = uint32(w.after)
	}
	if w.Delta != nil {
		next.Delta = &row.Delta{Adds: w.Delta.Adds, Sets: w.Delta.Sets}
	}
	return append(list, next)
}

// trail takes the last write for the version, and the commit's last step.
func (list stepWrites) trail(lastStep kv.Step) kv.Trail {
	last := len(list) - 1
	if list[last].Step == lastStep {
		return kv.NewTrail(list[:last], kv.LastStep, list[last].Place)
	}
	return kv.NewTrail(list[:last], list[last].Step, list[last].Place)
}

// AddTrails is for the items of a transaction that commits alone. It needs no trails unless it has overwritten a
// traced key, or has written those in several steps or out of order.
func (s *Set) AddTrails(items []rpc.Item, traced func(base.Key) bool) {
	if traced == nil {
		return
	}
	placed := s.isOutOfOrder(traced)
	replaced := map[base.Key]stepWrites{}
	var lastStep kv.Step
	for _, u := range s.undo {
		if e := u.entry; traced(e.Key) {
			lastStep = max(lastStep, e.Step)
			if u.isWrite() && u.Step != e.Step {
				replaced[e.Key] = replaced[e.Key].with(u.Write, placed)
			}
		}
	}
	if len(replaced) == 0 && !placed && !s.spansSteps(traced) {
		return
	}
	for i := range items {
		if it := &items[i]; it.Writes() && traced(it.Key) {
			it.Trail = string(replaced[it.Key].with(s.Entry(it.Key).Write, placed).trail(lastStep))
		}
	}
}

// AddJointTrails is for the items of a group, whose steps are those of one member after another. They keep the members'
// order too, so they are needed as soon as two have written traced keys. member returns the set of each of so many
// members, and which keys it traces.
func AddJointTrails(items []rpc.Item, members int, member func(i int) (*Set, func(base.Key) bool)) {
	writes := map[base.Key]stepWrites{}
	var firstStep, lastStep kv.Step
	needed := false
	for i := range members {
		set, traced := member(i)
		followsWriter := len(writes) > 0
		placed := set.isOutOfOrder(traced)
		needed = needed || placed || set.spansSteps(traced)
		set.eachWrite(traced, func(key base.Key, w Write) {
			w.Step += firstStep
			lastStep = max(lastStep, w.Step)
			writes[key] = writes[key].with(w, placed)
			needed = needed || followsWriter || len(writes[key]) > 1
		})
		firstStep += set.step + 1
	}
	if !needed {
		return
	}
	for i := range items {
		if list := writes[items[i].Key]; list != nil {
			items[i].Trail = string(list.trail(lastStep))
		}
	}
}
