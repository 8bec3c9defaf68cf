package feed

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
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

func TestCommitsOfOneMicrosecondAreSentApart(t *testing.T) {
	var symptom error
	if len(decodeInsertsAt(t, 2, 3)) == 1 {
		symptom = errors.New("two commits are one transaction")
	}
	knownbug.Expect(t, "KB25", symptom)
}

func TestTransactionIDsDoNotRepeatWithinHours(t *testing.T) {
	var symptom error
	if sent := decodeInsertsAt(t, 2, 2+kv.ChangeTick<<32); sent[0].xid() == sent[1].xid() {
		symptom = errors.New("two transactions in a row, 73 minutes apart, have one id")
	}
	knownbug.Expect(t, "KB25", symptom)
}
