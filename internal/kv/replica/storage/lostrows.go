package storage

import (
	"encoding/binary"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
)

// flushedNote holds how far the rows were durable. It is written before the log is cut for that flush.
const flushedNote = "rows flushed"

func (f *Flusher) noteFlushed() {
	f.cfg.Log.SetNote(flushedNote, binary.BigEndian.AppendUint64(nil, f.cfg.Rows.Flushed()))
}

// RowsAreBehind reports whether a store lacks something that was durable when the log beside it was written.
func RowsAreBehind(log *raftlog.Log, rows mvcc.Condition) bool {
	if note := log.Note(flushedNote); note != nil {
		return rows.Position < binary.BigEndian.Uint64(note)
	}
	// An earlier version wrote no note. It too cut a range's log only up to a state that had been flushed.
	return slices.ContainsFunc(log.Groups(), func(id base.RangeID) bool {
		group := log.Group(id)
		var saved state.Saved
		if encoded, found := rows.Meta[StateName(id)]; !found || codec.Decode(encoded, &saved) != nil {
			return len(rows.Meta) == 0 && rows.Strays > 0 && !group.State().Destroyed
		}
		return !group.State().Destroyed && group.FirstIndex() > saved.Applied+1
	})
}
