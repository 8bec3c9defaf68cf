package replica

import (
	"regionfast/internal/base"
	"regionfast/internal/base/slab"
	"regionfast/internal/kv/replica/state"
)

// memory is where a shard's replicas and leaders come from. Those that have ended may stay in their slabs for long, so
// they must not keep anything large.
type memory struct {
	replicas slab.Of[replica]
	leaders  slab.Of[leader]
	stopped  []*replica // in this turn
}

func (m *memory) retire(r *replica) {
	m.replicas.Retire()
	m.stopped = append(m.stopped, r)
}

// endTurn empties the replicas that have stopped. Until now their states may still have been read.
func (m *memory) endTurn() {
	if m.stopped == nil {
		return
	}
	for _, r := range m.stopped {
		r.state.Records = state.ByTxn[state.Record]{}
		r.state.Outcomes = state.ByTxn[base.Timestamp]{}
		r.fewRecords = state.Few[state.Record]{}
		r.pending = nil
	}
	m.stopped = nil
}
