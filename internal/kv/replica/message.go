package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/wire"
)

// hears is false for a node that has been removed: see ignoresSkipped.
func (s *shard) hears(from base.Process) bool {
	removed := s.peers.Removed(from.Node) && from.Node != s.cfg.Self.Node
	return !removed
}

// dispatch is the general path, which takes any message.
func (s *shard) dispatch(from base.Process, m *wire.Message) {
	if s.repair.Unconfirmed && m.Kind != wire.Overridden && m.Kind != wire.Poll { // a poll allows for old disks
		return
	}
	if !s.hears(from) {
		return
	}
	if m.Past != 0 {
		s.cfg.Clock.NotePast(m.Past)
	}
	r := s.replicas[m.Range]
	if r != nil {
		r.raft.ApplyLate()
	}
	if r != nil && r.id < m.Receiver() { // the range has removed this replica, and added the node again
		r.destroy()
		r = nil
	}
	if r != nil && r.id != m.Receiver() && m.Receiver() != wire.AnyReplica(s.cfg.Self.Node) && m.Kind != wire.Poll {
		return
	}
	switch m.Kind {
	case wire.Announce:
		s.closing.received = append(s.closing.received, receivedAnnouncement{from, m.Announcement})
	case wire.ResendUpdates:
		s.nameAll(from.Node)
	case wire.Chunk:
		s.receiver.OnChunk(m)
	case wire.CopyRequest:
		s.onCopyRequest(m)
	case wire.ChunkDelayed:
		s.receiver.OnDelayed(m)
	case wire.Probe, wire.ProbeGreeted, wire.Probed:
		s.flows.OnProbe(from.Node, m, s.arrived)
	case wire.ChunkRefused, wire.Installed:
		s.sender.OnAnswer(m)
	case wire.Poll:
		s.repair.OnPoll(m)
	case wire.Overridden:
		s.repair.OnOverridden(m)
	case wire.InventoryRequest:
		s.repair.OnInventoryRequest(from.Node, m)
	case wire.Inventoried:
		s.repair.OnInventoried(from.Node, m)
	case wire.Salvage:
		s.repair.OnSalvage(m)
	case wire.RollCall:
		s.repair.OnRollCall(from.Node, m)
	case wire.RollCalled, wire.LearnersSeen:
		s.store.repair.OnRollCalled(m)
	case wire.Claiming:
		s.repair.OnClaiming(m)
	case wire.Release:
		s.loop.Send(from.Node, m.Answer(wire.Released))
		if r != nil {
			r.onRelease(m)
		}
	default:
		if r != nil {
			r.receive(from, m)
		} else if m.Kind == wire.Raft || m.Kind == wire.PreVote {
			s.onUnknownRange(from, m)
		} else if m.Kind == wire.RecoveryProof {
			s.repair.OnEarlyProof(m)
		}
	}
}

func (r *replica) receive(from base.Process, m *wire.Message) {
	switch m.Kind {
	case wire.Raft:
		r.onRaft(from, m)
	case wire.PreVote, wire.PreVoteGranted, wire.PreVoteRefused, wire.Withdrawn:
		r.onElection(m)
	case wire.Wanted:
		r.onWanted()
	case wire.Released:
		r.voter.OnReleased(m.Sender(), m.Term)
	case wire.RecoveryProof:
		r.shard.repair.OnRecoveryProof(r.outside(), m)
	case wire.Auditing:
		r.shard.repair.OnAuditing(r.outside(), m)
	case wire.Audited:
		r.shard.repair.OnAudited(r.outside(), m)
	case wire.Diverged:
		r.shard.repair.OnDiverged(r.outside(), m)
	case wire.MergeRequest, wire.MergeAccept, wire.MergePayload:
		if r.lead != nil {
			r.lead.shape.OnNeighbour(m)
		}
	case wire.CopyReport:
		if r.lead != nil {
			r.lead.onCopyReport(m)
		}
	case wire.SaveFrozen:
		r.saveFrozen(m)
	case wire.FrozenSaved:
		if r.lead != nil {
			r.lead.shape.OnFrozenSaved(m)
		}
	case wire.HeldLocks:
		r.onHeldLocks(m)
	case wire.Consenting:
		r.shard.repair.OnConsenting(r.outside(), m)
	case wire.Polled:
		r.shard.repair.OnPolled(r.outside(), from, m)
	case wire.Committed:
		r.takeCommit(raftlog.Position{Term: m.LogTerm, Index: m.Index})
	case wire.Stalled:
		r.onStalled(m)
	case wire.Missing, wire.RecoveryReport:
		if r.lead != nil && m.Term == r.term() {
			r.lead.onTrouble(from, m)
		} else if r.lead == nil && m.Kind == wire.Missing && (r.voter.Attempts() > 1 || r.recovering()) &&
			r.state.Descriptor.Has(m.Sender()) {
			r.onMissing(m)
		}
	}
}

// early holds messages for ranges that do not exist here yet. The right half of a split holds its
// election before the followers have heard that the split committed.
type early struct {
	fresh, old map[base.RangeID][]earlyMessage
	agedAt     time.Duration
}

type earlyMessage struct {
	from base.Process
	wire.Message
}

func (s *shard) onUnknownRange(from base.Process, m *wire.Message) {
	heartbeat := m.Kind == wire.Raft && m.Type == raftpb.MsgHeartbeat
	if heartbeat && s.repair.NeedsEarlyProof(m.Range, m.Receiver()) {
		s.loop.Send(m.Sender().Node(), m.Answer(wire.RecoveryReport))
	}
	if heartbeat || m.Resent {
		s.askForSnapshot(m, m.Start)
	}
	if e := &s.early; !heartbeat && len(e.fresh) < 4096 && len(e.fresh[m.Range]) < 2 {
		if e.fresh == nil {
			e.fresh = map[base.RangeID][]earlyMessage{}
		}
		e.fresh[m.Range] = append(e.fresh[m.Range], earlyMessage{from, *m})
	}
}

// askForSnapshot answers a message for a replica that is not here, of a range that starts at a key. If another
// range has that key, it will split or be removed first; unless it starts there too, so that one of the two has ended.
func (s *shard) askForSnapshot(m *wire.Message, start base.Key) {
	held := s.store.storage.Spans.Within(base.Point(start))
	in := s.receiver.Of(m.Range)
	if len(held) == 0 || held[0].Start == start && held[0].By != m.Range || in != nil && in.Holds && !in.Installing {
		answer := m.Answer(wire.Missing)
		log := s.cfg.Log.Group(m.Range)
		answer.Index = log.FirstIndex() - 1
		answer.LogTerm, _ = log.Term(answer.Index)
		s.loop.Send(m.Sender().Node(), answer)
	}
}

// onMissing takes a member's word that it missed the split that started this range, or has lost its rows, when
// there is no leader. Its vote or its log may be what is lacking.
func (r *replica) onMissing(m *wire.Message) {
	probe.Hit("a replica that does not lead is asked for a snapshot")
	// A snapshot must reach its log, which may have been cut at an entry that only it knew to be committed.
	r.takeCommit(raftlog.Position{Term: m.LogTerm, Index: m.Index})
	if !r.gone && r.lead == nil {
		r.offerSnapshot(m.Sender())
	}
}

// takeCommit takes the word of a replica that does not lead, that an entry is committed.
func (r *replica) takeCommit(entry raftlog.Position) {
	r.raft.Process()
	if r.gone || r.lead != nil {
		return
	}
	term, err := r.log.Term(entry.Index)
	if err == nil && term == entry.Term && entry.Index > max(r.state.Applied, r.log.State().Commit) {
		r.raft.ForceCommit(entry.Index)
	}
}

func (e *early) take(id base.RangeID) []earlyMessage {
	messages := append(e.old[id], e.fresh[id]...)
	delete(e.old, id)
	delete(e.fresh, id)
	return messages
}

func (e *early) expire(now time.Duration) {
	if now-e.agedAt > time.Second {
		e.fresh, e.old, e.agedAt = nil, e.fresh, now
	}
}
