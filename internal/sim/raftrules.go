package sim

// This file checks Raft's rules, each at the moment that it applies.

import (
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// group is all that has happened in one range's Raft group.
type group struct {
	members   *directory.Descriptor // the newest that any replica has applied
	terms     map[uint64]*term
	leaders   []*term        // the terms that have had one
	committed *term          // that which has committed the highest index, or nil
	applied   []appliedEntry // by index
	decoded   reach          // the entries that have been searched for prepares
}

// term is one term of a group.
type term struct {
	number      uint64
	candidates  map[directory.ReplicaID]raftlog.Position // where their logs ended
	votes       map[directory.ReplicaID]directory.ReplicaID
	forgottenBy []base.NodeID // whose disks have been put back to before it

	leader    directory.ReplicaID // or zero
	inherited reach               // its log, when it was elected
	compacted uint64              // ... which began after this index
	commit    raftlog.Position    // the last entry that it has committed
	tenure    *tenure             // its present lease, or nil
}

// appliedEntry is what every replica must find at one index.
type appliedEntry struct {
	Term     uint64
	Checksum uint32
	// Of the state that results.
	Records int
	Written int64
}

func (c *cluster) group(id base.RangeID) *group {
	g := c.groups[id]
	if g == nil {
		g = &group{terms: map[uint64]*term{}}
		c.groups[id] = g
	}
	return g
}

// termOf returns the term in which a step is taken.
func (c *cluster) termOf(r observe.Replica) (*group, *term) {
	g := c.group(r.Range.ID)
	if g.members == nil || r.Range.Generation > g.members.Generation {
		g.members = r.Range
	}
	t := g.terms[r.Term]
	if t == nil {
		t = &term{
			number:     r.Term,
			candidates: map[directory.ReplicaID]raftlog.Position{}, votes: map[directory.ReplicaID]directory.ReplicaID{},
		}
		g.terms[r.Term] = t
	}
	return g, t
}

// has reports whether an entry is in the log of the term's leader. What it had compacted was committed.
func (t *term) has(entry raftlog.Position) bool {
	return entry.Index < t.compacted || t.entryAt(entry.Index) == entry
}

// entryAt returns the entry that the term's leader has, or will have, at an index that it has not compacted.
func (t *term) entryAt(index uint64) raftlog.Position {
	for _, last := range t.inherited {
		if index <= last.Index {
			return raftlog.Position{Term: last.Term, Index: index}
		}
	}
	return raftlog.Position{Term: t.number, Index: index}
}

// Votes demands that a vote is synced, is the voter's only one in its term, and is not for a shorter log.
func (w *witness) Votes(r observe.Replica, candidate directory.ReplicaID) {
	c := w.c
	w.checkVoteIsSynced(r, candidate)
	if c.forced {
		return
	}
	g, t := c.termOf(r)
	if earlier, voted := t.votes[r.ID]; voted && earlier != candidate && !c.isVoid(t, r.ID, earlier) {
		c.fail("%v votes for n%d in term %d of r%d, and has voted for n%d", w.n, candidate.Node(), r.Term, r.Range.ID, earlier.Node())
	}
	t.votes[r.ID] = candidate
	if slices.ContainsFunc(g.leaders, func(led *term) bool { return led.number >= r.Term }) {
		return // that leader may have changed the log since the vote was cast
	}
	own := w.n.log.Group(r.Range.ID).Last()
	theirs, known := t.candidates[candidate]
	standsAnew := slices.Contains(t.forgottenBy, w.n.ID) && theirs.Compare(own) < 0
	if candidate == r.ID && (!known || standsAnew) {
		t.candidates[candidate] = own
	} else if candidate != r.ID && theirs.Compare(own) < 0 {
		c.fail("%v, whose log of r%d ends at %v, votes for n%d, whose log ends at %v", w.n, r.Range.ID, own, candidate.Node(), theirs)
	}
}

// isVoid reports whether a vote was lost with a disk, and so was the candidacy that it was for, which had not won. No
// disk need show such a vote, so recovery cannot know of it, and nothing can count it any more.
func (c *cluster) isVoid(t *term, voter, candidate directory.ReplicaID) bool {
	withdrawn := slices.Contains(t.forgottenBy, candidate.Node()) || c.node(candidate.Node()) == nil
	return slices.Contains(t.forgottenBy, voter.Node()) && withdrawn && t.leader != candidate
}

// noteForgottenTerms is called as a node starts, with what its last run had synced.
func (w *witness) noteForgottenTerms(last *witness) {
	for id, before := range last.synced {
		now := w.syncedLog(id).state
		for number, t := range w.c.group(id).terms {
			lostVote := number == now.Term && number == before.state.Term && now.Vote != before.state.Vote
			if number > now.Term && number <= before.state.Term || lostVote {
				t.forgottenBy = append(t.forgottenBy, w.n.ID)
			}
		}
	}
}

func (w *witness) checkVoteIsSynced(r observe.Replica, candidate directory.ReplicaID) {
	disk := w.syncedLog(r.Range.ID).state
	if disk.Term < r.Term || disk.Term == r.Term && disk.Vote != uint64(candidate) {
		w.c.fail("%v votes for n%d in term %d of r%d, but has not synced that", w.n, candidate.Node(), r.Term, r.Range.ID)
	}
}

// Acknowledges demands that the follower has synced the leader's term, and the leader's entry.
func (w *witness) Acknowledges(r observe.Replica, index uint64) {
	_, t := w.c.termOf(r)
	if w.c.forced || index < t.compacted {
		return
	}
	if log := w.syncedLog(r.Range.ID); max(log.state.Term, log.compacted.Term) < r.Term { // a snapshot has a term too
		w.c.fail("%v follows the leader of r%d in term %d, but has not synced that term", w.n, r.Range.ID, r.Term)
	}
	if entry := t.entryAt(index); !w.hasSynced(r.Range.ID, entry) {
		w.c.fail("%v acknowledges the entry %v of r%d, but has not synced it", w.n, entry, r.Range.ID)
	}
}

// checkStored demands the same of an acknowledgement that goes to a gateway.
func (c *cluster) checkStored(from base.NodeID, reply *rpc.Reply) {
	id, known := c.preparedIn[reply.ID]
	runs := c.witnesses[from]
	entry := raftlog.Position{Term: reply.Term, Index: reply.Index}
	if known && !runs[len(runs)-1].hasSynced(id, entry) {
		c.fail("n%d tells a gateway of the entry %v of r%d, but has not synced it", from, entry, id)
	}
}

// Leads demands that the leader is the term's only one, has a majority's votes, and holds every committed entry.
func (w *witness) Leads(r observe.Replica, log *raftlog.Group) {
	c := w.c
	w.checkVoteIsSynced(r, r.ID)
	if c.onElected != nil {
		c.onElected(w.n, r.Range.ID)
	}
	if c.forced {
		return
	}
	g, t := c.termOf(r)
	if t.leader != 0 {
		c.fail("%v leads r%d in term %d, as n%d did", w.n, r.Range.ID, r.Term, t.leader.Node())
	}
	if !r.Range.HasMajority(func(id directory.ReplicaID) bool { return id == r.ID || t.votes[id] == r.ID }) {
		c.fail("%v leads r%d in term %d without a majority's votes", w.n, r.Range.ID, r.Term)
	}
	t.leader = r.ID
	t.inherited = reachOf(log)
	t.compacted = log.FirstIndex() - 1
	for _, earlier := range g.leaders {
		c.checkInheritance(r.Range.ID, earlier, t)
	}
	g.leaders = append(g.leaders, t)
}

func (c *cluster) checkInheritance(id base.RangeID, earlier, later *term) {
	if earlier.number < later.number && earlier.commit.Index != 0 && !later.has(earlier.commit) {
		c.fail("n%d leads r%d in term %d without the entry %v, which was committed in term %d",
			later.leader.Node(), id, later.number, earlier.commit, earlier.number)
	}
}

// Commits demands that the entry is of the leader's own term, and that a majority has synced it.
func (w *witness) Commits(r observe.Replica, upTo raftlog.Position) {
	c := w.c
	if c.forced {
		return
	}
	if !c.majorityHasSynced(r.Range, upTo) {
		c.fail("%v commits the entry %v of r%d, which no majority has synced", w.n, upTo, r.Range.ID)
	}
	if upTo.Term != r.Term { // figure 8 of the Raft paper
		c.fail("%v commits the entry %v of r%d by counting, in term %d", w.n, upTo, r.Range.ID, r.Term)
	}
	g, t := c.termOf(r)
	t.commit = upTo
	if g.committed == nil || upTo.Index > g.committed.commit.Index {
		g.committed = t
	}
	for _, later := range g.leaders {
		c.checkInheritance(r.Range.ID, t, later)
	}
}

// isCommitted reports whether some leader has committed an entry.
func (g *group) isCommitted(entry raftlog.Position) bool {
	if entry.Index < uint64(len(g.applied)) {
		return g.applied[entry.Index].Term == entry.Term
	}
	return g.committed != nil && entry.Index <= g.committed.commit.Index && g.committed.has(entry)
}

// Applied demands that the entry is committed, and that every replica applies the same one with the same result.
func (w *witness) Applied(r observe.Replica, e *raftpb.Entry, after *state.State) {
	c := w.c
	if c.forced {
		return
	}
	g, _ := c.termOf(r)
	if entry := (raftlog.Position{Term: e.Term, Index: e.Index}); !g.isCommitted(entry) {
		c.fail("%v applies the entry %v of r%d, which is not committed", w.n, entry, r.Range.ID)
	}
	own := appliedEntry{Term: e.Term, Checksum: crc32.ChecksumIEEE(e.Data), Records: after.Records.Len(), Written: after.Written}
	for uint64(len(g.applied)) <= e.Index {
		g.applied = append(g.applied, own)
	}
	if first := g.applied[e.Index]; own != first {
		c.fail("%v applies index %d of r%d as %+v, and another did as %+v", w.n, e.Index, r.Range.ID, own, first)
	}
	if resolve, ok := commandIn(e, state.Resolve); ok && after.Written != g.applied[e.Index-1].Written &&
		resolve.Time <= after.CompleteThrough {
		c.fail("%v writes rows of r%d at %v, and took them for complete through %v", w.n, r.Range.ID, resolve.Time, after.CompleteThrough)
	}
	w.checkOutcome(e, after)
}
