//go:build planted

package sim

// The bugs that are planted in the exact commits that arrive late.
var _ = plant([]plantedBug{
	{"a late record passes a large read", "ExactCommitsAmong", "kv/replica/participant/behind.go", "at <= p.lease.ReadFloor() || ", ""},
	{"a late record passes a small read", "ExactCommitsAmong", "kv/replica/participant/behind.go", "at <= p.newestMark && ", "false && "},
	{"a late record passes a write", "ExactCommitsAmong", "kv/replica/participant/behind.go", "case p.table.WrittenFrom(q.Items, at):", ""},
	{"a late record passes a commit's read", "ExactCommitsAmong", "kv/replica/participant/behind.go", "if onlyWrites {", "if true {"},
})
