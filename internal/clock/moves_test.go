package clock

import (
	"testing"

	"regionfast/internal/base"
)

// Random faults hardly ever appoint a rival, so the replies here are made by hand.
func TestASlotIsInheritedOnlyIfNobodyElseCanHaveKeptIt(t *testing.T) {
	const heir, rival = 9, 8
	type story struct {
		hasRun, yielded, silent bool
		witnesses               int
		between                 tenure // known to the witnesses alone
	}
	inherits := func(s story) bool {
		var moved record
		for i := range moved.holders {
			moved.holders[i] = tenure{1, base.NodeID(i + 1)}
		}
		m := newMachine(base.Process{Node: heir, Run: 1}, durable{record: moved})
		m.hasRun, moved.holders[0], moved.former[0] = s.hasRun, tenure{2, heir}, moved.holders[0]
		for j := 1; j <= s.witnesses; j++ {
			reply := message{run: 1, asked: second, isReply: true, record: moved, intact: 1 << j}
			if s.between != (tenure{}) {
				reply.record.former[0] = s.between
			}
			m.receive(second, base.Process{Node: base.NodeID(j + 1)}, &reply)
			m.views[j].speaking = !s.silent
		}
		last := message{run: 1, asked: second, isReply: true, record: moved}
		if s.yielded {
			last.yielded.add(0)
		}
		m.receive(second, base.Process{Node: 1}, &last)
		return m.intact(heir).has(0)
	}
	if !inherits(story{hasRun: true, yielded: true, witnesses: 2}) {
		t.Error("a plain move inherits nothing")
	}
	for name, s := range map[string]story{
		"an earlier run may have spoken":    {yielded: true, witnesses: 2},
		"the last holder's disk is doubted": {hasRun: true, witnesses: 2},
		"three slots may know of a rival":   {hasRun: true, yielded: true, witnesses: 1},
		"the witnesses are silent":          {hasRun: true, yielded: true, witnesses: 2, silent: true},
		"there was a rival":                 {hasRun: true, yielded: true, witnesses: 2, between: tenure{2, rival}},
	} {
		if inherits(s) {
			t.Errorf("the slot is inherited though %s", name)
		}
	}
}
