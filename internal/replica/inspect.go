package replica

import (
	"fmt"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/directory"
)

// Report is one replica at one moment, for whoever must find out why a range does not settle.
type Report struct {
	*directory.Descriptor
	Replica           directory.ReplicaID
	Term              uint64
	Applied, Last     uint64
	Leads, InDoubt    bool
	Records, Outcomes []base.TxnID
	// Pending counts a leader's attempts, holders of locks and waiting requests.
	Pending int
	// Detail is for people.
	Detail string
}

// Inspect has each shard call report for its replicas, in its next turn.
func (st *Store) Inspect(report func(Report)) {
	st.everyShard(func(s *shard) {
		for _, r := range s.sorted() {
			report(r.report())
		}
	})
}

func (r *replica) report() Report {
	report := Report{
		Descriptor: r.Descriptor, Replica: r.id, Term: r.term, Applied: r.Applied, Last: r.log.LastIndex(),
		Leads: r.lead != nil, InDoubt: r.doubt != nil,
		Records:  slices.SortedFunc(maps.Keys(r.Records), base.TxnID.Compare),
		Outcomes: slices.SortedFunc(maps.Keys(r.Outcomes), base.TxnID.Compare),
	}
	l := r.lead
	if l == nil {
		report.Detail = fmt.Sprintf("follows n%d in term %d, bound %t, released %d, campaigns %d, log from %d, floor %v",
			r.promise.to.Node(), r.promise.term, r.bound(), r.released, r.campaigns, r.log.FirstIndex(), floorOf(r.log.State()))
		return report
	}
	if report.Pending = len(l.attempts) + len(l.parked); l.table != nil {
		report.Pending += len(l.table.Owners())
	}
	report.Detail = fmt.Sprintf("open %t, heir n%d, changing %d, attempts %d, parked %d, log from %d", l.open(), l.heir.Node(), l.changing, len(l.attempts), len(l.parked), r.log.FirstIndex())
	for _, f := range l.followers {
		if report.Detail += fmt.Sprintf("; n%d has %d", f.id.Node(), f.match); !f.current {
			report.Detail += fmt.Sprintf(" and is behind (next %d, bound %t, missing %t, doubts %t, snapshot %t)", f.next, l.support(f.id) != 0, f.missing, f.doubts, f.snapshot != nil)
		}
	}
	return report
}
