package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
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
	unsafeRecoveryTTL   = time.Minute
	recoveryBidInterval = 2 * time.Second
	// snapshotOverdue is time enough for a stalled replica to have asked each member many times.
	snapshotOverdue = 15 * time.Second
	// leap puts a recovered range's generation and term above any that the lost nodes reached. Whoever has the old
	// range then takes itself for removed. serialLeap does the same for the ids of new replicas.
	leap, serialLeap = 1 << 24, 1 << 12
)

// unsafeRecovery is an operator's command. It is never modified.
type unsafeRecovery struct {
	id        uint64
	number    uint64 // above any earlier one's. The generations that it makes are at least so many leaps
	survivors []base.NodeID
	until     time.Duration
	waived    bool // this is not the command, but news of it: see noteWaiver
}

func (o *unsafeRecovery) Code(c *codec.Coder) {
	codec.Uint(c, &o.id)
	codec.Uint(c, &o.number)
	codec.Uints(c, &o.survivors)
	c.Bool(&o.waived)
}

// recoveryBid is a replica's bid to be all that is left of its range.
type recoveryBid struct {
	askAt   time.Duration
	nonce   uint64
	waiting []base.NodeID
	newer   storage.HeldSpan // the first range within its span that has split off without its knowing
	// departed are survivors that it takes for members, and that have dropped their replicas.
	departed []base.NodeID
	// merge is the entry that it is stalled at, if no snapshot has come. It then bids for the merged keys too.
	merge *state.Command
}

// Force is the operator's word that the nodes which are not live now will not be back. For a minute, on all
// the others, ranges that cannot recover by themselves make do without them, which may lose committed data.
func (st *Store) Force(ctx context.Context) {
	h, peers := st.cfg.Host, st.cfg.Liveness.View().Peers
	o := &unsafeRecovery{id: h.Random(), survivors: slices.DeleteFunc(st.cfg.Cluster().IDs(), func(node base.NodeID) bool {
		return node != st.cfg.Self.Node && !peers[node].Live
	})}
	o.number = st.UnsafeRecoveries() + 1
	for _, held := range st.storage.Spans.Within(base.Everything) { // after a restart, the directory may be empty
		o.number = max(o.number, held.Generation/leap+1)
	}
	h.Go(func() {
		for i, s := 0, st.shards[0]; i < 10 && ctx.Err() == nil; i++ { // a message may be lost
			s.loop.Post(func() {
				for _, node := range o.survivors {
					s.loop.Send(node, &wire.Message{Kind: wire.Overridden, Body: codec.Append(nil, o)})
				}
			})
			_ = host.Sleep(ctx, h, time.Second)
		}
	})
}

// UnsafeRecoveries returns the number of the last unsafe recovery that some range is known to have been through.
func (st *Store) UnsafeRecoveries() uint64 { return st.cfg.Directory.HighestGeneration() / leap }

// Waiver implements that of kv.Cluster.
func (st *Store) Waiver() uint64 { return st.waiver.Load() }

// waiverNote is in the log, where it comes before whatever its poll leads to.
const waiverNote = "waiver"

func (st *Store) loadWaiver() {
	if note := st.cfg.Log.Note(waiverNote); note != nil {
		st.waiver.Store(binary.BigEndian.Uint64(note))
	}
}

func (st *Store) setWaiver(id uint64) {
	if st.waiver.Load() != id {
		st.cfg.Log.SetNote(waiverNote, binary.BigEndian.AppendUint64(nil, id))
		st.waiver.Store(id)
	}
}

// noteWaiver tells every survivor that a poll does without a voter on the operator's word. That voter may have the only
// copy of a commit which old disks have forgotten, and no generation will show it.
func (s *shard) noteWaiver() {
	o := s.store.unsafeRecovery.Load()
	s.store.setWaiver(o.id)
	if s.loop.Now < s.waiverNewsAt {
		return
	}
	s.waiverNewsAt = s.loop.Now + pollAfter/2 // thousands of ranges may poll at once
	for _, node := range o.survivors {
		s.loop.Send(node, &wire.Message{Kind: wire.Overridden, Body: codec.Append(nil, &unsafeRecovery{id: o.id, waived: true})})
	}
}

func (s *shard) onOverridden(m *wire.Message) {
	o := &unsafeRecovery{until: s.loop.Now + unsafeRecoveryTTL}
	if codec.Decode(m.Body, o) != nil {
		return
	}
	if o.waived {
		s.store.setWaiver(o.id)
	} else if old := s.store.unsafeRecovery.Load(); old == nil || old.id != o.id {
		s.cfg.Logger.Warn("on an operator's word, ranges stop waiting for all nodes but these", "survivors", o.survivors)
		s.store.unsafeRecovery.Store(o)
		s.store.everyShard(func(s *shard) {
			s.claims = nil
			s.tickAll()
		})
		if len(o.survivors) > 0 && o.survivors[0] == s.cfg.Self.Node {
			s.lookForGaps(o)
		}
	}
}

// writtenOff reports whether an operator has just said that a node is gone, and it still is.
func (s *shard) writtenOff(node base.NodeID) bool {
	o := s.store.unsafeRecovery.Load()
	return o != nil && s.loop.Now < o.until && !slices.Contains(o.survivors, node) && !s.peers.Live(node)
}

// lost reports whether a range's majority has been written off.
func (s *shard) lost(d *directory.Descriptor) bool {
	return !d.HasMajority(func(id directory.ReplicaID) bool { return !s.writtenOff(id.Node()) })
}

// successorIsLost reports whether an operator has just written nodes off, and still nothing serves the start of a
// range that this node has left. What came after it, by a move or a merge, was then on just those nodes.
func (s *shard) successorIsLost(d *directory.Descriptor) bool {
	o := s.store.unsafeRecovery.Load()
	start := base.Point(d.Span.Start)
	bidsAreOver := o != nil && s.loop.Now < o.until && s.loop.Now >= o.until-unsafeRecoveryTTL+inventoryAfter
	return bidsAreOver && s.abandoned(start, o) && len(s.store.storage.Spans.Within(start)) == 0
}

// lostWithout reports whether the range's majority has been written off, or else is among some other nodes.
func (r *replica) lostWithout(departed []base.NodeID) bool {
	return !r.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		return !r.shard.writtenOff(id.Node()) && !slices.Contains(departed, id.Node())
	})
}

func (r *replica) tickRecoveryBid() {
	s := r.shard
	id := r.state.Descriptor.ID
	// Any replica without a leader bids, as only the answers can show that its list of members is out of date.
	o := s.store.unsafeRecovery.Load()
	if o == nil || s.loop.Now >= o.until || r.bound() && !r.lostWithout(nil) || r.wiped() {
		delete(s.claims, id)
		return
	}
	c := s.claims[id]
	if c == nil {
		c = (&recoveryBid{askAt: s.loop.Now + recoveryBidInterval})
		if s.claims == nil {
			s.claims = map[base.RangeID]*recoveryBid{}
		}
		s.claims[id] = c
	} else if s.loop.Now >= c.askAt {
		// Not only the members are asked: this replica's idea of them may be old.
		*c = recoveryBid{askAt: s.loop.Now + recoveryBidInterval, nonce: s.cfg.Host.Random(), waiting: slices.Clone(s.store.unsafeRecovery.Load().survivors)}
		c.merge = r.overdueMerge()
		for _, node := range c.waiting {
			m := r.message(wire.Claiming, wire.AnyReplica(node))
			last := r.log.Last()
			m.Nonce = c.nonce
			m.LogTerm = last.Term
			m.Index = last.Index
			m.Descriptor = r.state.Descriptor
			if c.merge != nil {
				m.Descriptor = c.merge.Descriptors[0]
			}
			r.send(m)
		}
	}
	r.tickIn(c.askAt - s.loop.Now)
}

// onClaiming consents, or stays silent. r is nil if this node has no replica of the range.
func (s *shard) onClaiming(r *replica, m *wire.Message) {
	d, own := m.Descriptor, m.Sender().Node() == s.cfg.Self.Node
	if in := s.receiver.Of(m.Range); d == nil || in != nil && in.Installing {
		return
	}
	if r != nil && !own && !r.wiped() {
		order := r.log.Last().Compare(raftlog.Position{Term: m.LogTerm, Index: m.Index})
		if r.lead != nil || order > 0 || order == 0 && r.id < m.Sender() {
			return
		} else if c := s.claims[m.Range]; c != nil {
			c.waiting = nil
		}
	}
	answer := m.Answer(wire.Consenting)
	answer.Index = 0
	member, named := d.On(s.cfg.Self.Node)
	if hard := s.cfg.Log.Group(m.Range).State(); named && r == nil && hard.Destroyed && hard.Replica >= uint64(member.ID) {
		answer.Index = 1
	}
	for _, h := range s.store.storage.Spans.Within(d.Span) {
		if h.By != d.ID && h.Generation > d.Generation {
			if h.Start <= d.Span.Start {
				return // the claimant's range is no more
			}
			answer.Descriptor = &directory.Descriptor{ID: h.By, Span: h.Span}
			break
		}
	}
	s.loop.Send(m.Sender().Node(), answer)
}

func (r *replica) onConsenting(m *wire.Message) {
	c := r.shard.claims[r.state.Descriptor.ID]
	if c == nil || c.nonce != m.Nonce || !slices.Contains(c.waiting, m.Sender().Node()) {
		return
	}
	if d := m.Descriptor; d != nil && (c.newer.By == 0 || d.Span.Start < c.newer.Start) {
		c.newer = storage.HeldSpan{Span: d.Span, By: d.ID}
	}
	if m.Index != 0 {
		c.departed = append(c.departed, m.Sender().Node())
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(node base.NodeID) bool { return node == m.Sender().Node() })
	if len(c.waiting) == 0 && r.raft.Running() && r.lead == nil && r.lostWithout(c.departed) && !r.wiped() {
		r.becomeSoleVoter(c.newer)
	}
}

// becomeSoleVoter makes this replica the range's only member.
func (r *replica) becomeSoleVoter(newer storage.HeldSpan) {
	s := r.shard
	// Any entry may have been committed, and one that was not does no harm: a leader proposed it.
	r.raft.Process()
	if r.gone || r.lead != nil {
		return
	}
	commit := r.lastHarmless(max(r.log.State().Commit, r.raft.Commit()))
	r.raft.ForceCommit(commit)
	if r.gone {
		return
	}
	seized := *r.state
	if r.state.Applied < commit && !r.passMerge(&seized, newer) {
		return
	}

	r.leaveMergedRows()
	seized.CallOffMerge()

	old, next := seized.Descriptor, seized.Descriptor.Next()
	next.Generation = next.Generation + leap
	if o := s.store.unsafeRecovery.Load(); o != nil {
		next.Generation = max(next.Generation, o.number*leap+next.Generation%leap)
	}
	next.Serial = next.Serial + serialLeap
	next.Replicas = []directory.Replica{{ID: r.id}}
	halves := []*directory.Descriptor{next}
	if newer.By != 0 && newer.Start < old.Span.End {
		next.Span.End = newer.Start
		next.Neighbour = newer.By
		halves = append(halves, &directory.Descriptor{Span: base.Span{Start: newer.Start, End: old.Span.End}})
	}
	s.cfg.Logger.Warn("a range carries on from this replica alone; commits that only the others had are lost",
		"range", old.ID, "index", r.state.Applied, "prepared", r.state.Records.Len())
	s.count.overrides.Add(1)
	delete(s.claims, old.ID)

	// It is a snapshot of itself, at an entry that no log has.
	seized.Split(&state.Command{Descriptors: halves})
	seized.Applied, seized.AppliedTerm = max(r.state.Applied, commit)+1, r.term()+leap
	s.receiver.InstallOwn(&seized, r.message(wire.Chunk, r.id))
}

// overdueMerge returns the merge that the replica has long been stalled at, or nil. A newer range holds some of its keys
// on this node: see canApply. A survivor that has applied the merge would have sent a snapshot by now.
func (r *replica) overdueMerge() *state.Command {
	s := r.shard
	if r.stall == nil || s.loop.Now-r.stall.since < snapshotOverdue || s.receiver.Of(r.of) != nil {
		return nil
	}
	entries, err := r.log.Entries(r.state.Applied+1, r.state.Applied+2, consensus.MaxAppendBytes)
	assert.NoError(err, "reading the log")
	if !storage.IsKind(&entries[0], state.Merge) {
		return nil
	}
	return new(storage.CommandOf(&entries[0]))
}

// passMerge does as much of the bid's merge as lies before a newer range, since nobody else may have those rows. It gives
// up the entries after it, which would write old rows over that range. It returns false if this is not the time.
func (r *replica) passMerge(seized *state.State, newer storage.HeldSpan) bool {
	s := r.shard
	bid := s.claims[r.of]
	if bid == nil || bid.merge == nil || newer.By == 0 || bid.merge.Descriptors[0].Generation <= seized.Descriptor.Generation {
		return false
	}
	if right := bid.merge.MergePayload; newer.Start > right.Descriptor.Span.Start {
		kept := *bid.merge.Descriptors[0]
		kept.Span.End = newer.Start
		if !s.hold(&kept) {
			return false
		}
		rows, err := mvcc.CutChunk(right.Rows, right.Descriptor.Span, newer.Start)
		assert.NoError(err, "cutting a merge's rows")
		s.rows.ImportMerged(right, rows)
		seized.Merge(bid.merge)
	}
	s.cfg.Logger.Warn("a range cannot apply a merge without the lost nodes; its commits since that merge are lost",
		"range", r.of)
	return true
}

// recovered reports whether the range, or one that it came from, has been through an unsafe recovery.
func (r *replica) recovered() bool { return r.state.Descriptor.Generation >= leap }

// lastHarmless returns the end of the log, unless a merge that is not known to be committed comes first: the
// other half may be seized without its freeze. A leader proposes nothing after a merge until that has committed.
func (r *replica) lastHarmless(committed uint64) uint64 {
	for next := max(committed, r.state.Applied) + 1; next <= r.log.LastIndex(); {
		entries, err := r.log.Entries(next, r.log.LastIndex()+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		for i := range entries {
			if storage.CommandOf(&entries[i]).Kind == state.Merge {
				return entries[i].Index - 1
			}
		}
		next += uint64(len(entries))
	}
	return r.log.LastIndex()
}
