package raftlog

import (
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Change is what one record says of a group.
type Change struct {
	Group     base.RangeID
	State     *State         // or nil, if the record does not have it
	CutTo     uint64         // the log has dropped the entries up to here; zero if the record does not say
	Compacted Position       // the same with its term, if the record sums the whole group up
	Entries   []raftpb.Entry // which replace the log from the first one's index on
}

// Scan reads the whole records between two offsets of a segment's file, and returns the offset to go on from. The first
// call starts from zero. It is how the simulator knows what a disk has synced, without taking the log's word for it.
func Scan(file io.ReaderAt, from, to int64, visit func(Change)) (next int64) {
	var h header
	var block [headerBytes]byte
	if n, _ := file.ReadAt(block[:], 0); codec.Decode(checkFrame(block[:n], 0), &h) != nil {
		return from
	}
	next = max(from, headerBytes)
	data := make([]byte, max(to-next, 0))
	n, _ := file.ReadAt(data, next) // a short read leaves a frame that does not pass
	for data = data[:n]; ; {
		var r record
		if body := checkFrame(data, h.seed(next)); body == nil || codec.Decode(body, &r) != nil {
			return next
		}
		switch r.kind {
		case entriesRecord:
			visit(Change{Group: r.group, CutTo: r.compacted, Entries: r.entries})
		case stateRecord:
			visit(Change{Group: r.group, State: &r.state})
		case summaryRecord:
			s := r.summary
			visit(Change{Group: r.group, State: &s.state, Compacted: Position{Term: s.compactedTerm, Index: s.compacted}})
		}
		next += frameSize(data)
		data = data[frameSize(data):]
	}
}
