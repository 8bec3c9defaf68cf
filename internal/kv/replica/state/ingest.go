package state

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// ingest writes the block of a record whose attempt has committed.
func (s *State) ingest(block *rpc.SpanItem, version base.Version, rows Rows) {
	for key, row := range block.Rows.All() {
		rows.Put(key, version, row)
	}
	s.LastWrite = max(s.LastWrite, version.Time)
	s.Written += int64(block.Rows.Size())
	if block.Replaces {
		s.Overwritten += int64(block.Rows.Len())
	} else if !block.Absent {
		s.Overwritten++ // such keys are nearly always new, so a block counts as one
	}
}
