//go:build planted

package sim

// The bugs that are planted in fences and reservations.
var _ = plant([]plantedBug{
	{"a read passes a reservation", "BatchJobsAmong", "kv/replica/participant/serve.go", "case p.awaitsReservation(q):", "case false:"},
	{"a voucher passes a reservation", "BatchJobsAmong", "kv/replica/participant/vouch.go", "if p.table.ReservedAgainst(q.Owner, q.Footprint, at) {", "if false {"},
	{"a prepare passes a reservation", "BatchJobsAmong", "kv/replica/participant/locks/reservation.go", "named, base.MaxTimestamp) {", "named, 0) {"},
	{"a reservation passes a record", "AReservationDoesNotPass", "kv/replica/participant/locks/reservation.go", "!r.Reserves() || t.isUnclaimed(r.SpanItems)", "true"},
	{"a record is backdated outside its reservation", "AJobThatWritesOutside", "kv/replica/participant/batchjob.go", " && q.LiesIn(spans)", ""},
	{"a recovery commits a reservation", "BatchJobsAmong", "kv/replica/participant/commit.go", ", q.Kind == rpc.QueryTxn && a.prepared.Reserves():", ":"},
	{"a reservation is kept while readers wait", "AReservationEndsBefore", "kv/replica/participant/batchjob.go", "	p.AwaitReservations(at)\n", ""},
	{"a fence lets no earlier holder finish", "AFencedJobWins", "kv/txn/batchjob.go", "call.Exempt = exempt", ""},
	{"a split loses a fence", "AFencedJobWins", "kv/replica/participant/locks/hold.go", "t.inheritFences(of, span)", "_ = of"},
	{"a prepare passes a fence", "AFencedJobWins", "kv/replica/participant/locks/admit.go", "t.fenceAgainst(owner, s.key) != nil", "false"},
})
