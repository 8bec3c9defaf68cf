//go:build planted

package sim

// The bugs that are planted in the ingestion of blocks.
var _ = plant([]plantedBug{
	{"reads pass a block", "BlocksAmong", "kv/replica/participant/locks/read.go", "if t.Ingesting(part, at) {", "if false {"},
	{"prepares pass a block", "BlocksAmong", "kv/replica/participant/locks/ingest.go", "case !other.ingests(r.Footprint):", "case true:"},
	{"a block ignores stored rows", "BlocksAmong", "kv/replica/participant/locks/ingest.go", "if stored != nil || c.Unwritten", "if c.Unwritten"},
	{"a block ignores claims", "BlocksAmong", "kv/replica/participant/locks/ingest.go", "all.refuse(s.key, false)", ""},
	{"a block ignores other blocks", "BlocksAmong", "kv/replica/participant/locks/ingest.go", "all.refuseShared(block, other)", "_ = other"},
	{"a block is no write for the feed", "BlocksAmong", "kv/replica/state/ingest.go", "s.LastWrite = max(s.LastWrite, version.Time)", ""},
})
