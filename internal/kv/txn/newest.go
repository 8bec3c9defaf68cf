package txn

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// Newest returns a timestamp at or above the commit of every row that the transaction has been shown.
func (t *Txn) Newest(ctx context.Context) (base.Timestamp, error) {
	if t.isMember() {
		return t.member.Newest(ctx)
	}
	return max(t.newestShown(), t.claims.above), nil
}

// newestShown returns when the newest row that a range has shown the transaction was committed.
func (t *Txn) newestShown() base.Timestamp {
	return max(t.view.newest, t.view.seen.from, t.predicted.newestPeeked)
}

func (t *Txn) notePeekedVersions(rows []rpc.Row) {
	for i := range rows {
		t.predicted.newestPeeked = max(t.predicted.newestPeeked, rows[i].Written)
	}
	if t.isMember() {
		t.member.NoteVersion(t.predicted.newestPeeked)
	}
}
