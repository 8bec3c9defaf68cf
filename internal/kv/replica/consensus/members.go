package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

// Members count from when the entry that names them is applied, as they do in the library. That is safe because the
// owner proposes one change at a time, and the commit index is stored with the entries.

// EntryFor returns the entry that carries a command which takes a range from one descriptor to the next.
func EntryFor(command []byte, old, next *directory.Descriptor) raftpb.Entry {
	steps := confChanges(old, next)
	if len(steps) == 0 {
		return raftpb.Entry{Data: command}
	}
	steps[0].Context = command // the library looks only at the kind of change; ChangeMembers works the steps out again
	data, err := steps[0].Marshal()
	assert.NoError(err, "proposing new members")
	return raftpb.Entry{Type: raftpb.EntryConfChangeV2, Data: data}
}

// CommandIn returns the command that any entry carries.
func CommandIn(e *raftpb.Entry) []byte {
	if e.Type != raftpb.EntryConfChangeV2 {
		return e.Data
	}
	var change raftpb.ConfChangeV2
	assert.NoError(change.Unmarshal(e.Data), "reading the log")
	return change.Context
}

// ChangeMembers is called while an entry is applied, once the owner's Members are the new ones.
func (g *Group) ChangeMembers(old *directory.Descriptor) {
	if g.lead != nil {
		g.lead.needed = followersNeeded(g.owner.Members())
	}
	g.schedule()        // a leader may have a quorum now
	if g.OnFastPath() { // a new node gets its members from the owner
		return
	}
	for _, change := range confChanges(old, g.owner.Members()) {
		g.library.ApplyConfChange(change)
	}
}

func confState(members *directory.Descriptor) (conf raftpb.ConfState) {
	joint := members.Joint()
	for _, member := range members.Replicas {
		switch id := uint64(member.ID); member.Role {
		case directory.Learner:
			conf.Learners = append(conf.Learners, id)
		case directory.Incoming:
			conf.Voters = append(conf.Voters, id)
		case directory.Outgoing:
			conf.VotersOutgoing = append(conf.VotersOutgoing, id)
			conf.LearnersNext = append(conf.LearnersNext, id)
		default:
			conf.Voters = append(conf.Voters, id)
			if joint {
				conf.VotersOutgoing = append(conf.VotersOutgoing, id)
			}
		}
	}
	return conf
}

// confChanges returns the steps that take the library from one descriptor's members to the next one's.
func confChanges(old, next *directory.Descriptor) (steps []raftpb.ConfChangeV2) {
	single := func(kind raftpb.ConfChangeType, id directory.ReplicaID) []raftpb.ConfChangeSingle {
		return []raftpb.ConfChangeSingle{{Type: kind, NodeID: uint64(id)}}
	}
	switch {
	case old.Joint() && !next.Joint():
		return []raftpb.ConfChangeV2{{}}
	case !old.Joint() && next.Joint():
		enter := raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit}
		for _, member := range next.Replicas {
			switch member.Role {
			case directory.Incoming:
				enter.Changes = append(enter.Changes, single(raftpb.ConfChangeAddNode, member.ID)...)
			case directory.Outgoing:
				enter.Changes = append(enter.Changes, single(raftpb.ConfChangeAddLearnerNode, member.ID)...)
			}
		}
		return []raftpb.ConfChangeV2{enter}
	}
	for _, member := range old.Replicas { // only learners come and go outside a joint configuration
		if !next.Has(member.ID) {
			steps = append(steps, raftpb.ConfChangeV2{Changes: single(raftpb.ConfChangeRemoveNode, member.ID)})
		}
	}
	for _, member := range next.Replicas {
		if !old.Has(member.ID) {
			steps = append(steps, raftpb.ConfChangeV2{Changes: single(raftpb.ConfChangeAddLearnerNode, member.ID)})
		}
	}
	return steps
}
