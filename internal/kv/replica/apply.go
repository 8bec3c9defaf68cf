package replica

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// applyAll applies committed entries, in order, and returns how many it could.
func (r *replica) applyAll(entries []raftpb.Entry) (count int) {
	for ; count < len(entries) && !r.gone; count++ {
		if !r.canApply(&entries[count]) {
			r.stallAt(entries[count].Index)
			break
		}
		if entries[count].Type == raftpb.EntryConfChangeV2 && r.awaitsStoredCommit(entries[count].Index) {
			break
		}
		r.shard.work.Applied++
		r.apply(&entries[count])
		if observer := r.shard.cfg.Observer; observer != nil {
			observer.Applied(r.raft.Observed(), &entries[count], r.state)
		}
		r.shard.rows.CommitIfLarge()
	}
	if r.gone || count == 0 {
		return count
	}
	r.noteApplied()
	if r.pending.Spent(r.state.Applied) {
		r.pending = nil
	}
	if r.lead == nil {
		r.log.Release(r.state.Applied)
	} else {
		r.lead.onApplied()
	}
	return count
}

// encode returns a command's binary form, in memory of just that size.
func (s *shard) encode(command *state.Command) []byte {
	defer s.encoder.Reset()
	command.Code(&s.encoder)
	return bytes.Clone(s.encoder.Written())
}

func (r *replica) apply(e *raftpb.Entry) {
	r.state.Applied = e.Index
	r.state.AppliedTerm = e.Term
	switch {
	case storage.IsKind(e, state.Prepare):
		r.applyPrepare(e.Data)
	case storage.IsKind(e, state.Resolve):
		r.applyResolve(e.Data)
	default:
		r.applyRare(storage.DecodeCommand(&r.shard.commands, e))
	}
}

func (r *replica) applyPrepare(data []byte) {
	txn := r.state.AddRecord(state.RecordIn(data))
	r.shard.countRecord(recordIn{r.of, txn}, len(data), 0)
	if r.lead != nil {
		r.lead.txns.OnPrepared(txn)
	}
}

func (r *replica) applyResolve(data []byte) {
	reader, command := &r.shard.commands, &r.shard.outcome
	reader.Borrow(data)
	command.Code(reader)
	assert.That(reader.Err() == nil && !reader.More(), "an entry of the log is malformed")
	r.state.Resolve(command, r.batch())
	clear(command.Folded)
	if r.lead != nil {
		r.lead.txns.OnResolved(command.Txn)
	}
}

func (r *replica) applyRare(command state.Command) {
	switch command.Kind {
	case state.RaiseBarrier:
		r.state.SchemaBarrier = max(r.state.SchemaBarrier, command.Time)
		if r.lead != nil {
			r.lead.txns.Wake()
		}
	case state.Split:
		r.applySplit(&command)
	case state.Freeze:
		r.state.Freeze(&command)
	case state.Merge:
		r.applyMerge(&command)
	case state.Discard:
		r.state.Discarded = command.Descriptors[0].Generation
		r.state.NoteDiscard(command.Time)
		r.shard.rows.Commit()
		r.shard.rows.Batch.Clear(r.state.Descriptor.Span)
		r.describe(command.Descriptors[0])
		r.shard.rows.Save(r.state)
		r.shard.rows.Commit()
	case state.Describe:
		r.state.NoteBirths(&command)
		r.describe(command.Descriptors[0])
	default:
		assert.That(command.Kind == 0, "nothing applies a command of kind %d", command.Kind)
	}
}

// batch returns the batch for the row versions that the replica applies.
func (r *replica) batch() state.Rows {
	if r.lead != nil {
		return (*ledRows)(r.lead)
	}
	return r.shard.rows.Batch
}

func (r *replica) applySplit(command *state.Command) {
	s := r.shard
	r.shedSnapshot()
	born := r.state.Split(command)
	if in := s.receiver.Of(r.of); in != nil && in.State.Descriptor.Span.End > r.state.Descriptor.Span.End {
		s.receiver.Forget(r.of) // it is from after a merge, and its rows so far may go with the halves
	}
	r.tickIn(youngEvery)
	r.stored.splitAt = r.state.Applied
	r.storeCommit(r.state.Applied) // so that a restart finds the halves without a leader's help
	// The halves go to the disk in one batch, so a restart finds either the split to be applied, or all of them.
	s.rows.Save(r.state)
	for _, half := range born {
		s.rows.Save(half)
	}
	s.rows.Commit()
	s.store.storage.Spans.Set(r.state.Descriptor)

	leads := r.lead != nil && r.state.AppliedTerm == r.term()
	var held []locks.Held
	if leads {
		held = r.lead.txns.HeldLocks()
	}
	for _, half := range born {
		d := half.Descriptor
		s.store.storage.Spans.Reserve(d)
		home := s.store.shard(d.ID)
		home.loop.Post(func() {
			home.store.storage.Spans.Set(d)
			home.keepLocks(d.ID, held, electionAfter(state.FirstTerm))
			home.openHalf(half, leads)
		})
	}
	if r.lead != nil && r.lead.txns.Started() {
		s.count.splits.Add(int64(len(born)))
		r.lead.takeUpRecords(occasion{})
	}
}

// canApply is false only for a merge, until this replica holds the new keys on its node, and has their rows. It evicts
// what the merge has ended. A holder that is newer stays: this replica is then far behind, and needs a snapshot. So does
// one whose node has lost the rows that the merge leaves in place.
func (r *replica) canApply(e *raftpb.Entry) bool {
	if r.stall != nil {
		return false
	} else if !storage.IsKind(e, state.Merge) {
		return true
	}
	command := storage.CommandOf(e)
	merged := command.Descriptors[0]
	spans := &r.shard.store.storage.Spans
	if !spans.HasRowsFor(command.MergePayload) {
		r.shard.evictFor(merged) // the right range leaves its rows as it goes
		return false
	}
	// A snapshot that has some of those keys gives way only if the merge can be applied. Otherwise it is the cure.
	if spans.Owner(r.state.Descriptor.Span.End) == r.of {
		if !r.shard.hold(merged) {
			return false
		}
		r.shedSnapshot()
	}
	if !r.shard.hold(merged) {
		return false
	} else if !spans.HasRowsFor(command.MergePayload) { // another shard has come in between
		r.shedSnapshot()
		return false
	}
	return true
}

func (r *replica) applyMerge(command *state.Command) {
	s := r.shard
	if right := command.MergePayload; right.InPlace() {
		probe.Hit("a merge leaves the rows in place")
		s.rows.Commit()
	} else {
		s.rows.ImportMerged(right, right.Descriptor.Span)
	}
	r.state.Merge(command)
	// Saved at once, or a restart might find the ranges that later split off, and this one yet to merge.
	s.rows.Save(r.state)
	s.store.storage.Spans.CutLeftovers(r.state.Descriptor.Span, &s.rows)
	s.rows.Commit()
	if l := r.lead; l != nil && l.txns.Started() {
		s.count.merges.Add(1)
		l.lease.Serve(r.state.InheritedMaxServed)
		l.shape.Merged()
		l.txns.NoteMerge(command.MergePayload.Descriptor.Span.Start)
		l.takeUpRecords(mergeInto(command.MergePayload.Into.Generation))
	}
}

func (s *shard) openHalf(half *state.State, campaign bool) {
	id := half.Descriptor.ID
	if in := s.receiver.Of(id); s.replicas[id] != nil || in != nil && in.Installing ||
		s.store.storage.Spans.Owner(half.Descriptor.Span.Start) != id {
		probe.Hit("a snapshot overtakes a split's new half")
		return // a snapshot came first
	}
	s.receiver.Forget(id) // one that was refused; it must be admitted anew, against the replica
	var voter lease.Voter
	voter.AwaitLeader(s.loop.Now)
	r := s.open(half, voter)
	if r == nil || !r.raft.Running() {
		return
	}
	if campaign && r.term() == state.FirstTerm {
		// As in a handover: there is no earlier lease, and no need to sound the voters out.
		m := r.message(wire.Raft, r.id)
		m.Type = raftpb.MsgTimeoutNow
		r.onTimeoutNow(m)
	}
}

// awaitsStoredCommit holds back the change of members that ends a range's growth, until the disk has the word that it is
// committed. So a replica that has once counted on the larger majority never needs the old voters again.
func (r *replica) awaitsStoredCommit(index uint64) bool {
	if r.stored.commit >= index || !r.state.Descriptor.Growing() {
		return false
	}
	r.storeCommit(index)
	r.raft.AfterSync(func() {
		r.stored.commit = max(r.stored.commit, index)
		r.raft.RetryApply()
	})
	return true
}

// storeCommit has the log say that it is committed up to an index.
func (r *replica) storeCommit(index uint64) {
	if hard := r.log.State(); hard.Commit < index {
		hard.Commit = index
		r.log.SetState(hard)
		r.shard.store.SyncSoon()
	}
}

// describe makes a descriptor the range's own, and tells Raft how the members have changed.
func (r *replica) describe(next *directory.Descriptor) {
	old := r.state.Descriptor
	if !next.Has(r.id) {
		r.destroy()
		return
	}
	// A restart must not bring the old voters back, who may be gone by then. No later append need tell of this commit.
	if old.Joint() && !next.Joint() {
		r.storeCommit(r.state.Applied)
	}
	r.state.Descriptor = next
	r.shard.peers.Meet(next)
	if self, _ := next.On(r.id.Node()); r.lead != nil && self.Role == directory.Learner {
		r.raft.Resign()
	} else if r.lead != nil {
		if old.Joint() && !next.Joint() {
			r.lead.shape.VotersKnownAt = r.raft.LastProposed() + 1
		}
		if old.Growing() && !next.Joint() {
			r.lead.shape.GrownFrom = old.Voters()[0]
		}
		r.lead.matchFollowers(true)
		r.lead.lease.ForgetEnd()
		r.lead.queueUpdate()
	}
	r.raft.ChangeMembers(old)
	r.tickIn(0)
}

func (l *leader) onApplied() {
	l.establish()
	l.deferUpdate()
	if l.shape.EndChange(l.state.Applied) {
		l.queueUpdate()
		l.txns.Wake()
		l.r.tickIn(0)
	}
	for _, f := range l.followers {
		if f.recoveries {
			l.r.tickIn(0)
		}
	}
}
