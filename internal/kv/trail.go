package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
)

// A commit stores one version of each key that it writes. But a change feed must also send what the commit has
// overwritten on the way, such as an outbox's row that was deleted again. So a commit is made of steps, which are about
// its statements, and a version can have a trail that says what each step wrote:
//
//	step      0          1          2 (the last)
//	key a     row 1      row 2      nil              version: nil      trail: 0: row 1, 1: row 2, the version is step 2's
//	key b                row 3                       version: row 3    trail: the version is step 1's
//	key c                           row 4            version: row 4    no trail
//
// Only the keys that Window.Traced picks have trails, and only if one of them is written in several steps, if several
// statements write them, if a step writes them out of the keys' order, or if the commit is a group's.
// Ranges store a trail beside its version without reading it, and collect it with the old versions.

// Step numbers the parts of a commit in their order. Some numbers may be left out.
type Step uint32

// LastStep is the step of a version that has no trail.
const LastStep Step = math.MaxUint32

// Trail is how a commit came to a version, in binary form. It is empty if there is none.
type Trail string

// StepWrite is a write that a later step has replaced.
type StepWrite struct {
	Step Step
	// Place orders the writes of one step. It is zero if they were made in the order of their keys.
	Place uint32
	Row   []byte // nil for a deletion
	// Delta, if not nil, makes the row from the one that the commit found.
	Delta *row.Delta
}

type trail struct {
	earlier []StepWrite
	last    Step
	place   uint32 // of the last
}

func (t *trail) Code(c *codec.Coder) {
	codec.Slice(c, &t.earlier, func(w *StepWrite, c *codec.Coder) {
		codec.Uint(c, &w.Step)
		c.Bytes(&w.Row)
		codec.Optional(c, &w.Delta, (*row.Delta).Code)
	})
	codec.Uint(c, &t.last)
	hasPlace := func(w StepWrite) bool { return w.Place != 0 }
	if c.Reading() && c.More() || t.place != 0 || slices.ContainsFunc(t.earlier, hasPlace) { // 5e2a1ea6 has stored no places
		codec.Uint(c, &t.place)
		for i := range t.earlier {
			codec.Uint(c, &t.earlier[i].Place)
		}
	}
}

// NewTrail returns the trail of a version that one step has written, after some earlier ones.
func NewTrail(earlier []StepWrite, last Step, place uint32) Trail {
	if len(earlier) == 0 && last == LastStep && place == 0 {
		return ""
	}
	return Trail(codec.Append(nil, &trail{earlier, last, place}))
}

// StepChanges are the changes of one step, in order of key, as if that had been a commit of its own.
type StepChanges struct {
	Step    Step
	Changes []Change
}

// An addition takes a few bytes of a trail, however wide its row is. So the rows of all of a commit's steps need not fit
// in memory, and those that are wider than narrowRow are made only when they are asked for.
const narrowRow = 512

// stepDeltas are still to be applied to a change's rows. Either may be nil.
type stepDeltas struct{ row, previous *row.Delta }

// Place is StepWrite.Place, for a change from InSteps.
func (c *Change) Place() uint32 { return c.place }

// Deferred reports whether Applied has to make the change's rows.
func (c *Change) Deferred() bool { return c.unapplied != nil }

// Applied returns a change from InSteps with its own rows.
func (c *Change) Applied() Change {
	applied := *c
	applied.unapplied = nil
	if c.Deferred() && c.unapplied.row != nil {
		applied.Row = c.unapplied.row.Apply(c.Row)
	}
	if c.Deferred() && c.unapplied.previous != nil {
		applied.Previous = c.unapplied.previous.Apply(c.Previous)
	}
	return applied
}

// InSteps divides the changes of one commit, which are in order of key and have their Previous. Call Applied for the
// rows of the changes that it returns.
func InSteps(commit []Change) (steps []StepChanges, _ error) {
	if !slices.ContainsFunc(commit, func(c Change) bool { return c.Trail != "" }) {
		return []StepChanges{{LastStep, commit}}, nil
	}
	places := map[Step]int{}
	add := func(step Step, change Change) {
		i, known := places[step]
		if !known {
			i = len(steps)
			places[step] = i
			steps = append(steps, StepChanges{Step: step})
		}
		steps[i].Changes = append(steps[i].Changes, change)
	}
	for _, change := range commit {
		t := trail{last: LastStep}
		if change.Trail != "" {
			if err := codec.Decode([]byte(change.Trail), &t); err != nil {
				return nil, fmt.Errorf("reading the trail of %q: %w", change.Key, err)
			}
		}
		previous := StepWrite{Row: change.Previous}
		for _, w := range append(t.earlier, StepWrite{Step: t.last, Place: t.place, Row: change.Row}) {
			if w.Delta != nil && len(change.Previous) <= narrowRow {
				w = StepWrite{Step: w.Step, Place: w.Place, Row: w.Delta.Apply(change.Previous)}
			} else if w.Delta != nil {
				w.Row = change.Previous
			}
			next := Change{Key: change.Key, Version: change.Version, Row: w.Row, Previous: previous.Row, place: w.Place}
			if w.Delta != nil || previous.Delta != nil {
				next.unapplied = &stepDeltas{w.Delta, previous.Delta}
			}
			add(w.Step, next)
			previous = w
		}
	}
	slices.SortFunc(steps, func(a, b StepChanges) int { return cmp.Compare(a.Step, b.Step) })
	return steps, nil
}
