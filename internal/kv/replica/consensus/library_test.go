package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// Two leaders' appends come in one turn, so the library replaces the first entry before it has been written.
func TestAnEntryThatWasNeverStoredIsNotAcknowledged(t *testing.T) {
	members := new(directory.Descriptor)
	for node := range base.NodeID(3) {
		members.Add(node+1, directory.Voter)
	}
	self := members.Replicas[0].ID
	o := newOwner(members, self)
	for term := uint64(1); term <= 2; term++ {
		o.Step(&raftpb.Message{
			Type: raftpb.MsgApp, From: uint64(members.Replicas[term].ID), To: uint64(self), Term: term,
			Entries: []raftpb.Entry{{Term: term, Index: 1}},
		})
	}
	o.settle()
	if sent := o.takeSent(); len(sent) != 1 || sent[0].Term != 2 || sent[0].Index != 1 || sent[0].Reject {
		t.Errorf("it sends %+v", sent)
	}
}
