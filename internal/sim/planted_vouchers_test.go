//go:build planted

package sim

// The bugs that are planted in the reads that leaseholders vouch for.
var _ = plant([]plantedBug{
	{"a voucher waits for no outcome", "ReportsAmong", "kv/replica/participant/vouch.go", "if !p.awaitsOutcome(q, q.Time) {", "if true {"},
	{"a voucher waits for no log", "ReportsAmong", "kv/replica/participant/vouch.go", "if !p.awaitsOutcome(q, q.Time) {", "if p.table.Readable(q.Footprint, q.Time) {"},
	{"a voucher passes a block", "ReportsAmong", "kv/replica/participant/vouch.go", "if block.Span.Overlaps(asked.Span) {", "if block == nil {"},
	{"a replica that is behind honours a voucher", "ReportsAmong", "kv/replica/vouched.go", " && r.state.Applied >= read.Index\n", "\n"},
	{"a leaseholder's task waits for no outcome", "LongScansBeside", "kv/replica/participant/aside.go", " && !p.awaitsOutcome(q, q.Time)", ""},
	{"a sweep is no read", "ReportsAmong", "kv/txn/direct.go", "t.noteRead([]base.Span{set.Span}, set.Only)", ""},
	{"a sweep misses its own writes", "ReportsAmong", "kv/txn/direct.go", "if t.buf.Holds(set.Span) {", "if t.buf.Holds(set.Span) && false {"},
})
