package locks

// Safety rules whose absence the model test does not show. Package check/lint lists them.

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

func preparedOf(at base.Timestamp, part rpc.Footprint) *state.PreparedTxn {
	id := base.TxnID{Time: at}
	return &state.PreparedTxn{Txn: id, Owner: id, Time: at, Footprint: part}
}

var (
	insertOfB    = rpc.Footprint{Items: []rpc.Item{{Key: "b", Mode: rpc.Write, Row: []byte{}}}}
	schemaChange = rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{End: "a"}, Barrier: true}}}
)

func TestASchemaChangeIsPendingAlone(t *testing.T) {
	for name, parts := range map[string][2]rpc.Footprint{
		"a write is admitted beside a schema change": {schemaChange, insertOfB},
		"a schema change is admitted beside a write": {insertOfB, schemaChange},
	} {
		table := NewTable(new(versions))
		table.Add(preparedOf(1, parts[0]))
		if table.Admit(preparedOf(2, parts[1])) == rpc.OK {
			t.Errorf("%s, which may then commit above it with the old schema", name)
		}
	}
}

func TestAScanIsValidatedAgainstEveryLaterCommit(t *testing.T) {
	var stored versions
	table := NewTable(&stored)
	scan := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Everything, ReadAt: 1}}}
	insert := table.Add(preparedOf(2, insertOfB))
	table.Decide(insert, 2, func(*Prepared, base.Timestamp, [][]byte) {})
	if table.Admit(preparedOf(3, scan)) != rpc.Changed {
		t.Error("it misses an insert that is decided, and not yet stored")
	}
	stored.Put("b", base.Version{Time: 2}, []byte{})
	table.Remove(insert)
	if table.Admit(preparedOf(3, scan)) != rpc.Changed {
		t.Error("it misses an insert that is stored")
	}
}

// The lock's next holder may have no place key, and must not draw before the record's outcome is known.
func TestALockWaitsForARecordThatStandsForIt(t *testing.T) {
	table := NewTable(new(versions))
	record := table.Add(preparedOf(1, rpc.Footprint{Items: []rpc.Item{{Key: "b", ForUpdate: true}}}))
	lock := &rpc.Item{Key: "b", Mode: rpc.Write}
	if answer, _, _ := table.Hold(base.TxnID{Time: 2}, lock, 2, false); answer != Blocked {
		t.Error("the lock is granted while a speculative locker may yet commit")
	}
	table.Decide(record, 1, func(*Prepared, base.Timestamp, [][]byte) {})
	if answer, _, _ := table.Hold(base.TxnID{Time: 2}, lock, 2, false); answer != Granted {
		t.Error("the lock is not granted afterwards")
	}
}
