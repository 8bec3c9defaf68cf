//go:build planted

package sim

// The bugs that are planted in read leases.
var _ = plant([]plantedBug{
	{"a writer passes a read lease", "ReadLeasesAmong", "kv/replica/participant/commit.go", "case writes && record.Time <= p.lease.SubletUntil():", "case false:"},
	{"a read lease passes a record", "ReadLeasesAmong", "kv/replica/participant/readlease.go", " || p.isBeingWritten() {", " {"},
	{"a read lease outlasts the lease", "ACutOffLeaseholder", "kv/replica/participant/readlease.go", "if !p.leader.Covers(until) {", "if !p.leader.Covers(until) && false {"},
	{"a read lease does not count as served", "ReadLeasesAmong", "kv/replica/lease/holder.go", "return max(h.maxServed, h.sublet)", "return h.maxServed"},
	{"a read lease never ends", "ReadLeasesAmong", "kv/txn/readlease/readlease.go", " && at.Add(commitRoom) < l.Until", ""},
	{"leased reads are not checked at the commit", "ReadLeasesAmong", "kv/txn/leased.go", "route.Handlers{Each: failIfRefused}) == nil", "route.Handlers{}) == nil"},
	{"a commit outlasts its read lease", "ACommitDoesNotOutlastItsReadLease", "kv/txn/leased.go", "before = min(before, until)", "_ = until"},
})
