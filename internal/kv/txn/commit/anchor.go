package commit

import (
	"cmp"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// anchorOf returns the key whose range a recovery asks first, and whose record lists all the participants.
//
// Outcomes are dropped within seconds, so after an unsafe recovery only the anchor's row can say that an old attempt has
// committed: see answerFromRows in package participant. The anchor is therefore the key whose version is likely to be
// kept for longest. That is a new row, which a ledger never changes, or else any row that the attempt writes. A deletion
// is always collected, and a read leaves nothing.
func anchorOf(whole rpc.Footprint) base.Key {
	var changed, deleted base.Key
	for i := range whole.Items {
		switch it := &whole.Items[i]; {
		case !it.Writes():
		case it.Mode == rpc.Write && it.Row == nil:
			deleted = cmp.Or(deleted, it.Key)
		case it.Absent:
			return it.Key
		default:
			changed = cmp.Or(changed, it.Key)
		}
	}
	for i := range whole.SpanItems {
		for key := range whole.SpanItems[i].Rows.All() {
			return key
		}
	}
	return cmp.Or(changed, deleted, whole.First())
}
