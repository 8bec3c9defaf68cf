package replica

import (
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/repair"
)

// Report is one replica at one moment, for whoever must find out why a range does not settle.
type Report struct {
	*directory.Descriptor
	Replica           directory.ReplicaID
	Term              uint64
	Applied, Last     uint64
	Leads, Recovering bool
	Frozen            bool
	Records, Outcomes []base.TxnID
	// Pending counts a leader's attempts, holders of locks and waiting requests, a stall, and room that is reserved.
	Pending int
	// Detail is for people.
	Detail string
}

// Lease is what a leader would serve now: reads below End, and writes above Mark.
type Lease struct {
	*directory.Descriptor
	Node           base.NodeID
	Term           uint64
	MaxServed, End base.Timestamp

	leader *leader
}

// Support returns until when the leader counts on a replica to elect nobody else.
func (l Lease) Support(id directory.ReplicaID) base.Timestamp { return l.leader.support(id) }

// Inspector reads the shards' own state without their knowing, so that looking changes nothing. It may be used
// only while no task runs, which only the simulator can see to.
type Inspector struct{ st *Store }

// Inspector returns the simulator's window on the store.
func (st *Store) Inspector() Inspector { return Inspector{st} }

// Reports appends a report of each replica.
func (in Inspector) Reports(reports []Report) []Report {
	for _, s := range in.st.shards {
		for _, r := range s.sorted() {
			reports = append(reports, r.report())
		}
	}
	return reports
}

// Leases appends the leases that are in use, in no particular order.
func (in Inspector) Leases(leases []Lease) []Lease {
	for _, s := range in.st.shards {
		for _, r := range s.replicas {
			if l := r.lead; l != nil && l.open() {
				leases = append(leases, Lease{
					l.state.Descriptor, l.r.id.Node(), l.r.term(), l.lease.MaxServed(),
					max(l.lease.End(), l.supported()), l,
				})
			}
		}
	}
	return leases
}

// Free reports whether a follower would vote now, though it has heard nothing of the end of a lease.
func (in Inspector) Free(id directory.ReplicaID, of Lease) bool {
	r := in.st.shard(of.ID).replicas[of.ID]
	return r != nil && r.id == id && r.raft.Running() && r.term() <= of.Term && r.voter.Released() < of.Term &&
		in.st.mayVote.Load() && !r.bound()
}

// Released reports whether the node's replica of a range takes a lease to be over.
func (in Inspector) Released(of Lease) bool {
	r := in.st.shard(of.ID).replicas[of.ID]
	return r != nil && r.voter.Released() >= of.Term
}

func (r *replica) report() Report {
	report := Report{
		Descriptor: r.state.Descriptor, Replica: r.id, Term: r.term(),
		Applied: r.state.Applied, Last: r.log.LastIndex(),
		Leads: r.lead != nil, Recovering: r.recovering(),
		Records:  r.state.Records.IDs(),
		Outcomes: r.state.Outcomes.IDs(),
	}
	report.Frozen = r.state.Into != nil
	if r.stall != nil {
		report.Pending++
	}
	l := r.lead
	if l == nil {
		report.Detail = fmt.Sprintf("%v, bound %t, log from %d, floor %v",
			&r.voter, r.bound(), r.log.FirstIndex(), repair.MinElectableLog(r.log.State()))
		return report
	}
	report.Pending += l.txns.Pending()
	report.Detail = fmt.Sprintf("open %t, transferee n%d, changing %d, attempts %d, parked %d, log from %d", l.open(),
		l.lease.Transferee().Node(), l.shape.Changing(), l.txns.Attempts(), l.txns.Parked(), r.log.FirstIndex())
	for _, f := range l.followers {
		report.Detail += fmt.Sprintf("; n%d has %d", f.id.Node(), f.Match())
		if !f.current {
			report.Detail += fmt.Sprintf(" and is behind (next %d, %+v, in line %d, bound %t, missing %t, doubts %t, snapshot %t)", f.Next(), f.lag, f.queued, l.support(f.id) != 0, f.missing, f.recoveries, f.snapshot != nil)
		}
	}
	return report
}
