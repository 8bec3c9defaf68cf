package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

// TestElectionsWithSlowDisksAndCrashes covers what the comparison with the library cannot. Several messages arrive
// between two turns, syncs come late, a crash loses what is not synced, and candidates skip terms.
func TestElectionsWithSlowDisksAndCrashes(t *testing.T) {
	wins := 0
	for seed := range *seeds / 4 {
		run := newCrashRun(seed)
		for range 600 {
			if err := run.step(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		wins += len(run.winners)
	}
	if wins < int(*seeds)/4 {
		t.Errorf("only %d elections were won", wins)
	}
}

type crashRun struct {
	rand      *rand.Rand
	owners    []*owner
	disks     []vfs.FS
	network   []raftpb.Message
	winners   map[uint64]*leadership // by term
	committed []raftpb.Entry
}

func newCrashRun(seed uint64) *crashRun {
	r := &crashRun{rand: rand.New(rand.NewPCG(seed, 1)), winners: map[uint64]*leadership{}}
	members := new(directory.Descriptor)
	for node := range base.NodeID(3 + seed%3) {
		members.Add(node+1, directory.Voter)
	}
	for i, member := range members.Replicas {
		r.disks = append(r.disks, vfs.NewMem())
		r.owners = append(r.owners, openOwner(r.disks[i], members, member.ID))
	}
	return r
}

func (r *crashRun) step() error {
	i := r.rand.IntN(len(r.owners))
	o := r.owners[i]
	switch dice := r.rand.IntN(100); {
	case dice < 2:
		o = openOwner(r.disks[i], o.members, o.id)
		r.owners[i] = o
	case dice < 6 && !o.leads():
		o.Campaign(o.Term() + 1 + r.rand.Uint64N(4)/3)
	case dice < 12 && o.leads():
		o.Propose(raftpb.Entry{Data: fmt.Append(nil, r.rand.Uint32())})
	case dice < 25 || len(r.network) == 0 && dice < 60:
		o.scheduler.Process()
	case dice < 50 || len(r.network) == 0:
		o.scheduler.Process()
		synced, err := o.disk.Sync()
		assert.NoError(err, "syncing")
		o.scheduler.Synced(synced)
	default:
		m := r.pickMessage()
		o = r.owners[directory.ReplicaID(m.To).Node()-1]
		o.receive(m)
	}
	r.network = append(r.network, o.takeSent()...)
	return r.check(o)
}

// pickMessage returns any message, and may leave a copy.
func (r *crashRun) pickMessage() raftpb.Message {
	i := r.rand.IntN(len(r.network))
	m := r.network[i]
	if r.rand.IntN(4) > 0 {
		r.network = slices.Delete(r.network, i, i+1)
	}
	return m
}

func (r *crashRun) check(o *owner) error {
	if o.lead != nil {
		if earlier := r.winners[o.Term()]; earlier != nil && earlier != o.lead {
			return fmt.Errorf("term %d is won twice", o.Term())
		}
		r.winners[o.Term()] = o.lead
	}
	known := min(len(o.applied), len(r.committed))
	if !sameEntries(o.applied[:known], r.committed[:known]) {
		return fmt.Errorf("%s is applied where %s was", show(o.applied), show(r.committed))
	}
	r.committed = append(r.committed, o.applied[known:]...)
	return nil
}
