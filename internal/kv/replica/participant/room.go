package participant

import (
	"regionfast/internal/disk/room"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// UseOf returns what a part wants room on the disk for. Changes of the catalog and of the membership are never refused,
// as those are how room is made.
func UseOf(part rpc.Footprint) room.Use {
	if part.Ingests() {
		return room.Adding
	}
	use := room.Essential
	for i := range part.Items {
		switch it := &part.Items[i]; {
		case !it.Writes() || it.Key < kv.FirstTableKey:
		case it.Mode == rpc.Write && it.Row == nil:
			use = room.Deleting
		default:
			return room.Adding
		}
	}
	return use
}

// diskBytes returns about what a part takes in the log, and again as versions.
func diskBytes(part rpc.Footprint) int64 { return 2 * int64(part.Size()) }
