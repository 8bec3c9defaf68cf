// Package diskuse says what a transaction wants room on the disk for, and so how full a disk still takes it: see
// package room.
package diskuse

import (
	"regionfast/internal/disk/room"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// writes is the kinds of write that a part has. Beside addsRows the others may be left out.
type writes uint8

const (
	addsRows writes = 1 << iota
	deletesRows
	audits
	defines
	drops  // some object of the catalog
	others // settings, the membership and the like
)

func writesOf(part rpc.Footprint) (w writes) {
	if part.Ingests() {
		return addsRows
	}
	for i := range part.Items {
		it := &part.Items[i]
		switch deletes := it.Mode == rpc.Write && it.Row == nil; {
		case !it.Writes():
		case it.Key >= kv.FirstTableKey && deletes:
			w |= deletesRows
		case kv.AuditLog.Contains(it.Key):
			w |= audits
		case it.Key >= kv.FirstTableKey:
			return addsRows
		case !kv.Definitions.Contains(it.Key):
			w |= others
		case deletes:
			w |= drops
		default:
			w |= defines
		}
	}
	return w
}

// WritesRows reports whether a part adds to a table, or deletes from one.
func WritesRows(part rpc.Footprint) bool { return writesOf(part)&(addsRows|deletesRows|audits) != 0 }

// AuditsMakingRoom reports whether a whole transaction is to have the flag rpc.MakesRoom. The audit log's range sees
// too little of it to tell.
func AuditsMakingRoom(whole rpc.Footprint) bool {
	w := writesOf(whole)
	return w&audits != 0 && w != audits
}

// Of returns what a Prepare must claim: about what it takes in the log, and again as versions.
func Of(r *rpc.Request) (_ room.Use, bytes int64) {
	bytes = int64(2*r.Footprint.Size() + len(r.AllKeys))
	switch w := writesOf(r.Footprint); {
	case w&addsRows != 0 || w&audits != 0 && r.Flags&rpc.MakesRoom == 0:
		return room.Adding, bytes
	case w&deletesRows != 0 || w&audits != 0 && bytes > room.FewBytes: // an entry may have megabytes of parameters
		return room.Deleting, bytes
	case w&(defines|drops) == defines && r.Flags&rpc.Urgent == 0: // a TRUNCATE is urgent
		return room.Defining, bytes
	}
	return room.Essential, bytes
}
