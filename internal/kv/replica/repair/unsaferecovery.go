package repair

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// The unsafe recovery is for a range whose majority is gone for good. It gives up Raft's guarantee once, on an
// operator's word, and must still leave exactly one group:
//
//	operator --> every survivor:  "these nodes are all that is left"
//	replica  --> every survivor:  "my log ends here"      one with a better log stays silent
//	once all have consented, it commits its whole log and becomes the only voter; placement adds the others again
//
// Two claimants each need the other's consent, and consenting ends one's own claim, so at most one succeeds.
const (
	OrderTTL    = time.Minute
	BidInterval = 2 * time.Second
	// lastPingsTake is how much later than the operator's node another may notice that a node has died.
	lastPingsTake = 2 * time.Second
	// SnapshotOverdue is time enough for a stalled replica to have asked each member many times.
	SnapshotOverdue = 15 * time.Second
	// Leap is for generations and terms, and serialLeap does the same for the ids of new replicas.
	Leap, serialLeap = state.Leap, 1 << 12
)

// Order is an operator's command. It is never modified.
type Order struct {
	ID        uint64
	Number    uint64 // above any earlier one's. The generations that it makes are at least so many leaps
	Survivors []base.NodeID
	Missing   []base.NodeID // the other members of that moment
	Until     time.Duration
	waived    bool // this is not the command, but news of it: see noteWaiver
}

// Code is the binary form.
func (o *Order) Code(c *codec.Coder) {
	codec.Uint(c, &o.ID)
	codec.Uint(c, &o.Number)
	codec.Uints(c, &o.Survivors)
	codec.Uints(c, &o.Missing)
	c.Bool(&o.waived)
}

// predates reports whether a node has joined since the order.
func (o *Order) predates(node base.NodeID) bool {
	return !slices.Contains(o.Survivors, node) && !slices.Contains(o.Missing, node)
}

// recoveryBid is a replica's bid to be all that is left of its range.
type recoveryBid struct {
	askAt   time.Duration
	nonce   uint64
	waiting []base.NodeID
	newer   storage.HeldSpan // the first range within its span that has split off without its knowing
	// departed are survivors that it takes for members, and that have dropped their replicas or are barred.
	departed []base.NodeID
	// merge is the entry that it is stalled at, if no snapshot has come. It then bids for the merged keys too.
	merge *state.Command
}

// Force is the operator's word that the nodes which are not live now will not be back. For a minute, on all
// the others, ranges that cannot recover by themselves make do without them, which may lose committed data.
func (n *Node) Force(ctx context.Context) {
	h, peers := n.cfg.Host, n.cfg.Liveness.View().Peers
	o := &Order{ID: h.Random()}
	for _, node := range n.cfg.Cluster().IDs() {
		if node == n.cfg.Self.Node || peers[node].Live {
			o.Survivors = append(o.Survivors, node)
		} else {
			o.Missing = append(o.Missing, node)
		}
	}
	o.Number = n.UnsafeRecoveries() + 1
	for _, held := range n.storage.Spans.Within(base.Everything) { // after a restart, the directory may be empty
		o.Number = max(o.Number, held.Generation/Leap+1)
	}
	h.Go(func() {
		for i, s := 0, n.shards[0]; i < 10 && ctx.Err() == nil; i++ { // a message may be lost
			s.Loop.Post(func() {
				for _, node := range o.Survivors {
					s.Loop.Send(node, &wire.Message{Kind: wire.Overridden, Body: codec.Append(nil, o)})
				}
			})
			_ = host.Sleep(ctx, h, time.Second)
		}
	})
}

// UnsafeRecoveries returns the number of the last unsafe recovery that some range is known to have been through.
func (n *Node) UnsafeRecoveries() uint64 { return n.cfg.Directory.HighestGeneration() / Leap }

// Waiver implements that of kv.Cluster.
func (n *Node) Waiver() uint64 { return n.waiver.Load() }

// waiverNote is in the log, where it comes before whatever its poll leads to.
const waiverNote = "waiver"

func (n *Node) loadWaiver() {
	if note := n.cfg.Log.Note(waiverNote); note != nil {
		n.waiver.Store(binary.BigEndian.Uint64(note))
	}
}

func (n *Node) setWaiver(id uint64) {
	if n.waiver.Load() != id {
		n.cfg.Log.SetNote(waiverNote, binary.BigEndian.AppendUint64(nil, id))
		n.waiver.Store(id)
	}
}

// noteWaiver tells every survivor that a poll does without a voter on the operator's word. That voter may have the only
// copy of a commit which old disks have forgotten, and no generation will show it.
func (s *Shard) noteWaiver() {
	o := s.node.order.Load()
	s.node.setWaiver(o.ID)
	if s.Loop.Now < s.waiverNewsAt {
		return
	}
	s.waiverNewsAt = s.Loop.Now + PollAfter/2 // thousands of ranges may poll at once
	for _, node := range o.Survivors {
		s.Loop.Send(node, &wire.Message{Kind: wire.Overridden, Body: codec.Append(nil, &Order{ID: o.ID, waived: true})})
	}
}

// Contradicts reports whether an append shows that an unsafe recovery has given up an entry which a replica has applied.
// Raft would take the two for one, as both are committed. So the node removes itself, and its folder keeps what was lost.
func (s *Shard) Contradicts(m *raftpb.Message, st *state.State) bool {
	if m.Type != raftpb.MsgApp || !HasLeapt(st, m.Term) {
		return false
	}
	replaces := func(e raftpb.Entry) bool { return e.Index <= st.Applied && HasLeapt(st, e.Term) }
	if !replaces(raftpb.Entry{Term: m.LogTerm, Index: m.Index}) && !slices.ContainsFunc(m.Entries, replaces) {
		return false
	}
	s.leave()
	return true
}

// SnapshotContradicts is Contradicts for the state of a snapshot. One from further on cannot show what was given up, so
// it must replace all the replica's rows.
func (s *Shard) SnapshotContradicts(sent, st *state.State) bool {
	if !HasLeapt(st, sent.AppliedTerm) || sent.Applied > st.Applied {
		return false
	}
	s.leave()
	return true
}

// HasLeapt reports whether a term is from after an unsafe recovery that a state has not been through.
func HasLeapt(st *state.State, term uint64) bool { return term >= st.AppliedTerm+Leap/2 }

func (s *Shard) leave() {
	if self := s.Config.Self.Node; !s.Peers.Removed(self) {
		s.Config.Remove([]base.NodeID{self})
	}
}

// OnOverridden takes an operator's order, or news of a waiver.
func (s *Shard) OnOverridden(m *wire.Message) {
	o := &Order{Until: s.Loop.Now + OrderTTL}
	if codec.Decode(m.Body, o) != nil {
		return
	}
	if o.waived {
		s.node.setWaiver(o.ID)
	} else if old := s.node.order.Load(); old == nil || old.ID != o.ID {
		s.Config.Logger.Warn("on an operator's word, ranges stop waiting for all nodes but these",
			"survivors", o.Survivors)
		s.node.Obey(o)
		s.node.everyShard(func(s *Shard) {
			s.claims = nil
			s.owner.TickAll()
		})
		if len(o.Survivors) > 0 && o.Survivors[0] == s.Config.Self.Node {
			s.lookForGaps(o)
		}
	}
}

// Obey makes an order the node's last.
func (n *Node) Obey(o *Order) { n.order.Store(o) }

// writtenOff reports whether an operator has just said that a node is gone, and it has been ever since. That word covers
// neither a member that has joined since, nor one that has come back. Both may be in a sound majority by now.
func (s *Shard) writtenOff(node base.NodeID) bool {
	o := s.node.order.Load()
	if o == nil || s.Loop.Now >= o.Until || s.Peers.Live(node) || s.returned[node] == o {
		return false
	}
	return !slices.Contains(o.Survivors, node) && !(o.predates(node) && s.Peers.Cluster.Has(node))
}

// NoteReturns is called before the shard takes a new view of its peers, in which some may have fallen silent.
func (s *Shard) NoteReturns() {
	o := s.node.order.Load()
	if o == nil || s.Loop.Now >= o.Until || s.Loop.Now < o.Until-OrderTTL+lastPingsTake {
		return
	}
	for _, node := range o.Missing {
		if s.Peers.Live(node) {
			if s.returned == nil {
				s.returned = map[base.NodeID]*Order{}
			}
			s.returned[node] = o
		}
	}
}

// lost reports whether a range's majority has been written off.
func (s *Shard) lost(d *directory.Descriptor) bool {
	return !d.HasMajority(func(id directory.ReplicaID) bool { return !s.writtenOff(id.Node()) })
}

// successorIsLost reports whether an operator has just written nodes off, and still nothing serves the start of a
// range that this node has left. What came after it, by a move or a merge, was then on just those nodes.
func (s *Shard) successorIsLost(d *directory.Descriptor) bool {
	o := s.node.order.Load()
	start := base.Point(d.Span.Start)
	bidsAreOver := o != nil && s.Loop.Now < o.Until && s.Loop.Now >= o.Until-OrderTTL+InventoryAfter
	return bidsAreOver && s.abandoned(start, o) && len(s.Storage.Spans.Within(start)) == 0
}

// lostWithout reports whether the range's majority has been written off, or else is among some other nodes.
func (s *Shard) lostWithout(r Replica, departed []base.NodeID) bool {
	return !r.State().Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		return !s.writtenOff(id.Node()) && !slices.Contains(departed, id.Node())
	})
}

// TickRecoveryBid is part of the tick of a replica that does not lead.
func (s *Shard) TickRecoveryBid(r Replica) {
	o := s.node.order.Load()
	if o == nil { // every follower's tick comes here
		return
	}
	// Any replica without a leader bids, as only the answers can show that its list of members is out of date.
	id := rangeOf(r)
	if s.Loop.Now >= o.Until || r.Bound() && !s.lostWithout(r, nil) || r.Wiped() {
		delete(s.claims, id)
		return
	}
	c := s.claims[id]
	if c == nil {
		c = (&recoveryBid{askAt: s.Loop.Now + BidInterval})
		if s.claims == nil {
			s.claims = map[base.RangeID]*recoveryBid{}
		}
		s.claims[id] = c
	} else if s.Loop.Now >= c.askAt {
		// Not only the range's members are asked: this replica's idea of them may be old.
		*c = recoveryBid{
			askAt: s.Loop.Now + BidInterval, nonce: s.Config.Host.Random(),
			waiting: s.presentMembers(o),
		}
		c.merge = s.overdueMerge(r)
		for _, node := range c.waiting {
			m := r.Message(wire.Claiming, wire.AnyReplica(node))
			last := r.Log().Last()
			m.Nonce = c.nonce
			m.LogTerm = last.Term
			m.Index = last.Index
			m.Descriptor = r.State().Descriptor
			if c.merge != nil {
				m.Descriptor = c.merge.Descriptors[0]
			}
			s.send(m)
		}
	}
	r.TickIn(c.askAt - s.Loop.Now)
}

// The Index of a consent may say why its node is no help to an election.
const placeLost, neverHad = 1, 2

// OnClaiming consents, or stays silent. This node need have no replica of the range.
func (s *Shard) OnClaiming(m *wire.Message) {
	r := s.owner.Replica(m.Range)
	d, own := m.Descriptor, m.Sender().Node() == s.Config.Self.Node
	if in := s.receiver.Of(m.Range); d == nil || in != nil && in.Installing {
		return
	}
	if r != nil && !own && !r.Wiped() {
		order := r.Log().Last().Compare(raftlog.Position{Term: m.LogTerm, Index: m.Index})
		if r.Leads() || order > 0 || order == 0 && r.ID() < m.Sender() {
			return
		} else if c := s.claims[m.Range]; c != nil {
			c.waiting = nil
		}
	}
	answer := m.Answer(wire.Consenting)
	answer.Index = 0
	for _, h := range s.Storage.Spans.Within(d.Span) {
		if h.By != d.ID && h.Generation > d.Generation {
			if h.Start <= d.Span.Start {
				return // the claimant's range is no more
			}
			answer.Descriptor = &directory.Descriptor{ID: h.By, Span: h.Span}
			break
		}
	}
	if s.hasLostItsPlace(d, r) || r == nil && s.cannotTakeSnapshot(m, answer.Descriptor != nil) {
		answer.Index = placeLost
	} else if r == nil && s.Config.Log.Group(m.Range).LastIndex() == 0 {
		answer.Index = neverHad
	}
	s.Loop.Send(m.Sender().Node(), answer)
}

// cannotTakeSnapshot reports whether this node has a range's log but no replica, and can get none from a claimant. A crash
// leaves such a log amid the drop of a replica. A snapshot must reach the log's start, and have no keys of a newer range.
func (s *Shard) cannotTakeSnapshot(claim *wire.Message, holdsNewerRange bool) bool {
	log := s.Config.Log.Group(claim.Range)
	return log.LastIndex() > 0 && (holdsNewerRange || claim.Index < log.FirstIndex()-1)
}

// OnConsenting takes a survivor's consent to the replica's bid.
func (s *Shard) OnConsenting(r Replica, m *wire.Message) {
	c := s.claims[rangeOf(r)]
	if c == nil || c.nonce != m.Nonce || !slices.Contains(c.waiting, m.Sender().Node()) {
		return
	}
	if d := m.Descriptor; d != nil && (c.newer.By == 0 || d.Span.Start < c.newer.Start) {
		c.newer = storage.HeldSpan{Span: d.Span, By: d.ID}
	}
	// Only a leader could give those nodes a replica, and a barred one will not be that.
	if m.Index == placeLost || m.Index == neverHad && isBarred(r.Log()) {
		c.departed = append(c.departed, m.Sender().Node())
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(node base.NodeID) bool { return node == m.Sender().Node() })
	if len(c.waiting) == 0 && r.Raft().Running() && !r.Leads() && s.lostWithout(r, c.departed) && !r.Wiped() {
		s.BecomeSoleVoter(r, c.newer)
	}
}

// BecomeSoleVoter makes this replica the range's only member.
func (s *Shard) BecomeSoleVoter(r Replica, newer storage.HeldSpan) {
	// Any entry may have been committed, and one that was not does no harm: a leader proposed it.
	r.Raft().Process()
	if r.Gone() || r.Leads() {
		return
	}
	commit := lastHarmless(r, max(r.Log().State().Commit, r.Raft().Commit()))
	r.Raft().ForceCommit(commit)
	if r.Gone() {
		return
	}
	seized := r.State().Clone() // LeaveRows reads the replica's own
	if r.State().Applied < commit {
		seized = s.passMerge(r, newer)
	}
	if seized == nil {
		return
	}

	s.leaveMergedRows(r, commit)
	seized.CallOffMerge()

	old, next := seized.Descriptor, seized.Descriptor.Next()
	next.Generation = next.Generation + Leap
	if o := s.node.order.Load(); o != nil {
		next.Generation = max(next.Generation, o.Number*Leap+next.Generation%Leap)
	}
	next.Serial = next.Serial + serialLeap
	next.Replicas = []directory.Replica{{ID: r.ID()}}
	halves := []*directory.Descriptor{next}
	if newer.By != 0 && newer.Start < old.Span.End {
		next.Span.End = newer.Start
		next.Neighbour = newer.By
		halves = append(halves, &directory.Descriptor{Span: base.Span{Start: newer.Start, End: old.Span.End}})
	}
	s.Config.Logger.Warn("a range carries on from this replica alone; commits that only the others had are lost",
		"range", old.ID, "keys", next.Span, lostAfter(seized.CompleteThrough),
		"index", r.State().Applied, "prepared", seized.Records.Len())
	s.Count.Overrides.Add(1)
	delete(s.claims, old.ID)

	// It is a snapshot of itself, at an entry that no log has.
	seized.Split(&state.Command{Descriptors: halves})
	s.dropOvertakenWrites(seized)
	seized.Applied, seized.AppliedTerm = max(r.State().Applied, commit)+1, r.Raft().Term()+Leap
	s.receiver.InstallOwn(seized, r.Message(wire.Chunk, r.ID()))
}

// overdueMerge returns the merge that the replica has long been stalled at, or nil. A newer range holds some of its
// keys on this node: see canApply in package replica. A survivor that has applied the merge would have sent a snapshot
// by now.
func (s *Shard) overdueMerge(r Replica) *state.Command {
	if !r.Stalled() || s.Loop.Now-r.StalledSince() < SnapshotOverdue || s.receiver.Of(rangeOf(r)) != nil {
		return nil
	}
	entries, err := r.Log().Entries(r.State().Applied+1, r.State().Applied+2, consensus.MaxAppendBytes)
	assert.NoError(err, "reading the log")
	if !storage.IsKind(&entries[0], state.Merge) {
		return nil
	}
	return new(storage.CommandOf(&entries[0]))
}

// passMerge returns the state at the end of a log that is stalled at the bid's merge, or nil if this is not the time. It
// keeps as much of the merge as lies before a newer range, since nobody else may have those rows. Of the later entries it
// keeps all that they do to those keys and to its own.
//
// Of a merge in place it keeps no key. Whoever has any of those rows has them in a replica or in a leftover.
func (s *Shard) passMerge(r Replica, newer storage.HeldSpan) *state.State {
	own := r.State().Descriptor
	bid := s.claims[own.ID]
	if bid == nil || bid.merge == nil || newer.By == 0 && !bid.merge.MergePayload.InPlace() ||
		bid.merge.Descriptors[0].Generation <= own.Generation {
		return nil
	}
	kept := *own
	if !bid.merge.MergePayload.InPlace() && newer.Start > own.Span.End {
		kept = *bid.merge.Descriptors[0]
		kept.Span.End, kept.Neighbour = newer.Start, newer.By
		if !s.owner.Hold(&kept) {
			return nil
		}
	}
	states, _ := s.playLog(r, kept.Span)
	last := states[len(states)-1]
	if end := last.Descriptor.Span.End; end > kept.Span.End {
		cut := *last.Descriptor
		cut.Span.End, cut.Neighbour = kept.Span.End, kept.Neighbour
		last.Split(&state.Command{Descriptors: []*directory.Descriptor{&cut, {Span: base.Span{Start: cut.Span.End, End: end}}}})
	}
	last.Young = slices.Clone(r.State().Young) // this node has started none of the log's halves
	// The merged keys that it does not keep are left to leaveMergedRows.
	s.Rows.ClearFrom(own.ID, max(last.Descriptor.Span.End, own.Span.End))
	return last
}

// lastHarmless returns the end of the log, unless that has a merge which is not known to be committed: the other half
// may be seized without its freeze. A leader proposes no prepare after a merge until that has committed.
func lastHarmless(r Replica, committed uint64) uint64 {
	harmless := r.Log().LastIndex()
	for e := range unappliedEntries(r) {
		if e.Index > committed && storage.IsKind(e, state.Merge) {
			harmless = min(harmless, e.Index-1)
		} else if storage.IsKind(e, state.Prepare) {
			harmless = r.Log().LastIndex()
		}
	}
	return harmless
}

// lostAfter tells an operator which commits some keys may lack: those after an LSN, which is 0/0 if that is not known.
func lostAfter(completeThrough base.Timestamp) slog.Attr {
	return slog.String("may_lack_commits_after_lsn", fmt.Sprintf("%X/%X", completeThrough>>32, uint32(completeThrough)))
}
