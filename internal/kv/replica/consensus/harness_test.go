package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

// owner is the least that a Group needs around it.
type owner struct {
	Group
	scheduler Scheduler
	disk      *raftlog.Log
	members   *directory.Descriptor

	applied   []raftpb.Entry
	stalls    func() bool // whether the next entry cannot be applied yet; nil: never
	followers map[directory.ReplicaID]*Progress
	sent      []raftpb.Message
}

func newOwner(members *directory.Descriptor, id directory.ReplicaID) *owner {
	return openOwner(vfs.NewMem(), members, id)
}

// openOwner starts a replica from what has been synced to a file system.
func openOwner(fs vfs.FS, members *directory.Descriptor, id directory.ReplicaID) *owner {
	disk, err := raftlog.Open(raftlog.Options{Dir: "log", SegmentBytes: 1 << 20, FS: fs})
	assert.NoError(err, "opening the log")
	o := &owner{disk: disk, members: members, scheduler: NewScheduler(disk)}
	o.Init(o, &o.scheduler, disk.Group(1), id)
	o.Start()
	return o
}

func (o *owner) Members() *directory.Descriptor      { return o.members }
func (o *owner) Stored([]raftpb.Entry)               {}
func (o *owner) Replicates(directory.ReplicaID) bool { return true }
func (o *owner) Deposed()                            { o.followers = nil }
func (o *owner) Warm()                               {}

func (o *owner) LastApplied() raftlog.Position {
	if len(o.applied) == 0 {
		return raftlog.Position{}
	}
	last := o.applied[len(o.applied)-1]
	return raftlog.Position{Term: last.Term, Index: last.Index}
}

func (o *owner) Apply(entries []raftpb.Entry) int {
	for i, e := range entries {
		if o.stalls != nil && o.stalls() {
			return i
		}
		assert.That(e.Index == o.LastApplied().Index+1, "entry %d is applied out of order", e.Index)
		o.applied = append(o.applied, e)
	}
	return len(entries)
}

func (o *owner) Send(m raftpb.Message) {
	m.Entries = append([]raftpb.Entry(nil), m.Entries...)
	o.sent = append(o.sent, m)
}

func (o *owner) SendAppend(to directory.ReplicaID, a *Append) { o.Send(a.Message(o.id, to)) }

func (o *owner) Acknowledge(leader directory.ReplicaID, term, index uint64) {
	o.Send(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(o.id), To: uint64(leader), Term: term, Index: index})
}

// notPlain picks a leader's first entry, and a fifth of the others.
func notPlain(e raftpb.Entry) bool { return len(e.Data) == 0 || e.Data[len(e.Data)-1]%5 == 0 }

// receiveTyped is receive by the calls for the common messages, and reports whether they took it.
func (o *owner) receiveTyped(m raftpb.Message) bool {
	if m.Type == raftpb.MsgAppResp && !m.Reject && o.leads() && m.Term == o.Term() {
		o.OnAck(o.followers[directory.ReplicaID(m.From)], m.Index)
		return true
	}
	a := appendIn(&m)
	a.Entries = slices.Clone(a.Entries)
	defer clear(a.Entries)
	return m.Type == raftpb.MsgApp && !slices.ContainsFunc(m.Entries, notPlain) &&
		o.AppendPlain(directory.ReplicaID(m.From), &a)
}

func (o *owner) Elected() {
	o.followers = map[directory.ReplicaID]*Progress{}
	for _, member := range o.members.Replicas {
		if member.ID != o.id {
			o.followers[member.ID] = new(Progress)
			o.AddFollower(o.followers[member.ID], member.ID)
		}
	}
	o.Propose(raftpb.Entry{})
}

func (o *owner) leads() bool { return o.followers != nil }

func (o *owner) receive(m raftpb.Message) {
	isAnswer := m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgHeartbeatResp
	if isAnswer && o.leads() && m.Term == o.Term() {
		o.OnAnswer(o.followers[directory.ReplicaID(m.From)], &m)
	} else {
		o.Step(&m)
	}
}

func (o *owner) heartbeat() {
	for _, member := range o.members.Replicas {
		if member.ID != o.id {
			o.Heartbeat(member.ID)
		}
	}
}

// settle runs the group until it has nothing more to do, with a disk that syncs at once.
func (o *owner) settle() {
	for o.scheduler.HasWork() || o.scheduler.AwaitsSync() || o.blocked {
		o.scheduler.Process()
		o.scheduler.Synced(o.disk.Written())
		if o.blocked {
			o.RetryApply()
		}
	}
}

// takeSent returns what has been sent since the last call.
func (o *owner) takeSent() []raftpb.Message {
	sent := o.sent
	o.sent = nil
	return sent
}
