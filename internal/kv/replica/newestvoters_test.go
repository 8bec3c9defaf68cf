package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
)

// hearChange appends a change of members to a follower's log, and does not say that it has committed.
func (w *still) hearChange(r *replica, next *directory.Descriptor) {
	command := &state.Command{Kind: state.Describe, Descriptors: []*directory.Descriptor{next}}
	last := r.log.Last()
	entry := consensus.EntryFor(codec.Append(nil, command), r.state.Descriptor, next)
	entry.Term = 2
	entry.Index = last.Index + 1
	w.hearRaft(1, raftpb.Message{
		Type: raftpb.MsgApp, Term: 2, Index: last.Index, LogTerm: last.Term, Entries: []raftpb.Entry{entry},
	})
}

func TestAPollAsksTheVotersOfAChangeThatMayHaveCommitted(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	joint := w.descriptor.Next()
	joint.Add(4, directory.Incoming)
	w.hearChange(r, joint)
	w.repair.RestartRecovery(r.outside())
	r.tick()
	if incoming, _ := joint.On(4); !slices.Contains(w.polled(), incoming.ID) {
		t.Errorf("it asks only %v", w.polled())
	}
}

func TestTheEndOfAJointConfigurationIsStoredAsCommitted(t *testing.T) {
	for _, grows := range []bool{true, false} {
		w := newStill(t)
		w.descriptor.Add(4, directory.Incoming)
		plain := w.descriptor.Next()
		plain.Replicas[3].Role = directory.Voter
		if !grows {
			w.descriptor.Add(5, directory.Outgoing)
			plain.Add(5, directory.Learner)
		}
		r := w.follower()
		w.hearChange(r, plain)
		r.raft.LearnCommit(2, r.log.LastIndex())
		w.settle()
		if r.state.Descriptor.Joint() != grows || r.log.State().Commit != r.log.LastIndex() {
			t.Errorf("it has applied %d, and a restart would go back to %d", r.state.Applied, r.log.State().Commit)
		}
		w.sync()
		if r.state.Descriptor.Joint() {
			t.Errorf("after a sync it has applied only %d", r.state.Applied)
		}
	}
}
