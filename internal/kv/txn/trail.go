package txn

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// This file gives a commit's writes their trails (see kv.Trail). The undo log already has every write that a later one
// has replaced, so a transaction keeps nothing more for them than each write's step.

// NextStep is as in kv.Txn.
func (t *Txn) NextStep() kv.Step {
	t.step++
	return t.step
}

// Overwrites is as in kv.Txn.
func (t *Txn) Overwrites() bool { return t.overwrites }

func (w *write) isWrite() bool { return w.put || w.delta != nil }

// eachWrite visits the writes of the traced keys. Those of one key come in their order.
func (t *Txn) eachWrite(visit func(key base.Key, w write)) {
	traced := t.window.Traced
	if traced == nil {
		return
	}
	for _, u := range t.undo {
		if u.isWrite() && traced(u.entry.key) {
			visit(u.entry.key, u.write)
		}
	}
	t.entries.Scan(func(key base.Key, e *entry) bool {
		if e.isWrite() && traced(key) {
			visit(key, e.write)
		}
		return true
	})
}

// stepWrites is what some steps have written to one key. Of one step's writes only the last counts.
type stepWrites []kv.StepWrite

func (list stepWrites) with(w write) stepWrites {
	if n := len(list); n > 0 && list[n-1].Step == w.step {
		list = list[:n-1]
	}
	next := kv.StepWrite{Step: w.step, Row: w.row}
	if w.delta != nil {
		next.Delta = &row.Delta{Adds: w.delta.Adds, Sets: w.delta.Sets}
	}
	return append(list, next)
}

// trail takes the last write for the version, and the commit's last step.
func (list stepWrites) trail(lastStep kv.Step) kv.Trail {
	last := len(list) - 1
	if list[last].Step == lastStep {
		return kv.NewTrail(list[:last], kv.LastStep)
	}
	return kv.NewTrail(list[:last], list[last].Step)
}

// addTrails is for the items of a transaction that commits alone. It needs no trails unless it has overwritten a
// traced key.
func (t *Txn) addTrails(items []rpc.Item) {
	traced := t.window.Traced
	if traced == nil {
		return
	}
	replaced := map[base.Key]stepWrites{}
	var lastStep kv.Step
	for _, u := range t.undo {
		if e := u.entry; traced(e.key) {
			lastStep = max(lastStep, e.step)
			if u.isWrite() && u.step != e.step {
				replaced[e.key] = replaced[e.key].with(u.write)
			}
		}
	}
	if len(replaced) == 0 {
		return
	}
	for i := range items {
		if it := &items[i]; it.Writes() && traced(it.Key) {
			it.Trail = string(replaced[it.Key].with(t.entry(it.Key).write).trail(lastStep))
		}
	}
}

// addTrails is for the items of a group, whose steps are those of one member after another. They keep the members'
// order too, so they are needed as soon as two have written traced keys.
func (g *group) addTrails(items []rpc.Item) {
	writes := map[base.Key]stepWrites{}
	var firstStep, lastStep kv.Step
	needed := false
	for _, run := range g.runs {
		followsWriter := len(writes) > 0
		run.eachWrite(func(key base.Key, w write) {
			w.step += firstStep
			lastStep = max(lastStep, w.step)
			writes[key] = writes[key].with(w)
			needed = needed || followsWriter || len(writes[key]) > 1
		})
		firstStep += run.step + 1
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
