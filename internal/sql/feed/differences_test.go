package feed

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// decodeInsertsAt returns the transactions that a feed makes of one commit at each of some timestamps.
func decodeInsertsAt(t *testing.T, times ...base.Timestamp) (sent []*transaction) {
	table := catalog.IdempotencyKeys
	var page kv.ChangePage
	for i, at := range times {
		values := []types.Value{types.NewString(string(rune('a' + i))), types.NewTimestamptz(time.Unix(0, 0))}
		page.Changes = append(page.Changes, kv.Change{
			Key: base.Key(table.AppendRowKey(nil, values)), Row: table.AppendRow(nil, values), Version: base.Version{Time: at},
		})
	}
	d, err := Source{DB: memkv.New()}.newDecoder(t.Context(), 1, func(*catalog.Snapshot) []published {
		return []published{{Table: table, operations: catalog.Insert}}
	})
	if err == nil {
		err = d.decode(t.Context(), kv.ChangeQuery{}, page, func(txn *transaction) error {
			sent = append(sent, txn)
			return nil
		})
	}
	if err != nil || sent == nil {
		t.Fatalf("nothing was sent: %v", err)
	}
	return sent
}

// docs/change-feed.md lists this among the differences from PostgreSQL.
func TestCommitsOfOneMicrosecondAreSentAsOneInTheirOrder(t *testing.T) {
	sent := decodeInsertsAt(t, 2, 3, 2+kv.ChangeTick)
	if len(sent) != 2 || len(sent[0].events) != 2 || sent[0].events[0].key >= sent[0].events[1].key {
		t.Errorf("the feed has %+v", sent)
	}
}

// So does it this.
func TestTransactionIDsComeRoundAfter73MinutesAndLSNsDoNot(t *testing.T) {
	sent := decodeInsertsAt(t, 2, 2+kv.ChangeTick<<31, 2+kv.ChangeTick<<32)
	if sent[0].xid() == sent[1].xid() || sent[0].xid() != sent[2].xid() || sent[0].commitLSN() >= sent[2].commitLSN() {
		t.Errorf("the ids are %d, %d and %d", sent[0].xid(), sent[1].xid(), sent[2].xid())
	}
}
