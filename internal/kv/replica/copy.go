package replica

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// A follower whose log is no longer kept still has nearly all of its rows. So its leader asks what it has, and sends a
// snapshot of only the versions since then:
//
//	CopyRequest --> CopyReport: complete through 100 --> chunks with the versions after 100 --> the state
//
// The report is only advice. The receiver checks each chunk against the copy that it has by then.

// noteCompleteness raises State.CompleteThrough as far as the closed timestamp allows. A transaction commits no earlier
// than its record, and every record at or below a closed timestamp is known.
func (r *replica) noteCompleteness() {
	through := r.closedAt()
	if l := r.lead; l != nil {
		through, _ = r.outside().Settled()
	}
	for _, record := range r.state.Records.All() {
		through = min(through, record.Time()-1)
	}
	r.state.CompleteThrough = max(r.state.CompleteThrough, through)
}

// copyOf returns what this node has of a range that starts at a key. If the range has split off while the node was away,
// that is a leftover of the replica that it split from.
func (s *shard) copyOf(id base.RangeID, start base.Key) state.Copy {
	r := s.replicas[id]
	if r == nil {
		return s.store.storage.Spans.LeftWithin(base.Point(start)).Copy()
	} else if r.wiped() {
		return state.Copy{}
	}
	r.noteCompleteness()
	return r.state.Copy()
}

// awaitsCopy reports whether a follower must be asked what it has, before it is sent a snapshot. A learner that has no
// state is new.
func (l *leader) awaitsCopy(f *follower) bool {
	member, _ := l.state.Descriptor.On(f.id.Node())
	return f.copy == nil && (!f.missing || member.Role != directory.Learner)
}

func (l *leader) askForCopy(f *follower) {
	m := l.r.message(wire.CopyRequest, f.id)
	m.Body = []byte(l.state.Descriptor.Span.Start)
	l.r.send(m)
	f.answerBy = l.shard.loop.Now + nudgeAfter
}

func (s *shard) onCopyRequest(m *wire.Message) {
	answer := m.Answer(wire.CopyReport)
	answer.Body = codec.Append(nil, new(s.copyOf(m.Range, base.Key(m.Body))))
	s.loop.Send(m.Sender().Node(), answer)
}

func (l *leader) onCopyReport(m *wire.Message) {
	f := l.follower(m.Sender())
	old := new(state.Copy)
	if f == nil || !f.lagging || f.snapshot != nil || codec.Decode(m.Body, old) != nil {
		return
	}
	f.copy = old
	f.answerBy = 0
	l.r.tickIn(0)
}

// leastChanges is about what a snapshot takes that has only a state.
const leastChanges = 1 << 10

// snapshotBytesFor returns about how large a snapshot for a follower is.
func (l *leader) snapshotBytesFor(f *follower) int64 {
	whole := l.shape.Bytes()
	if f.copy == nil || !f.copy.LeadsTo(l.state) {
		return whole
	}
	return min(whole, max(l.state.Written-f.copy.Written, leastChanges))
}

// tinyRange is a quarter of a second's worth at 1 MiB/s.
const tinyRange = 256 << 10

var _ catchup.Sized = laggard{}

// IsTiny implements catchup.Sized.
func (w laggard) IsTiny() bool { return w.leader.shape.Bytes() <= tinyRange }
