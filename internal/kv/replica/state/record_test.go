package state

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// puts lists what is written to it.
type puts []string

func (p *puts) Put(key base.Key, v base.Version, row []byte) {
	*p = append(*p, fmt.Sprint(key, v, row, row == nil))
}

func (p *puts) PutTrail(key base.Key, v base.Version, trail string) {
	*p = append(*p, fmt.Sprint("trail", key, v, trail))
}

func randomRecord(random *rand.Rand) *PreparedTxn {
	coin := func() bool { return random.IntN(2) == 0 }
	fields := func() (list []row.Field) {
		for range random.IntN(3) {
			number := row.Field{Column: 1, Kind: row.Integer, Int: int64(random.Uint64())}
			list = append(list, []row.Field{number, {Column: 2, Kind: row.Decimal, Bytes: []byte("12")}}[random.IntN(2)])
		}
		return list
	}
	r := &PreparedTxn{Txn: base.TxnID{Time: base.Timestamp(random.Int64())}, Urgent: coin(), Time: 5, Anchor: "a"}
	for i := range random.IntN(6) {
		it := rpc.Item{Key: base.Key(fmt.Sprint(i)), Mode: rpc.Mode(random.IntN(4)), ReadAt: base.Timestamp(i)}
		if it.Mode == rpc.Delta || it.Mode == rpc.Write && coin() {
			it.Delta = &row.Delta{Adds: fields(), Sets: fields()}
			for _, operand := range fields() {
				it.Delta.Tests = append(it.Delta.Tests, row.Test{Operand: operand})
			}
		}
		if it.Mode == rpc.Write {
			it.Row = [][]byte{nil, {}, []byte("row")}[random.IntN(3)]
			it.Absent = coin()
			it.Digest = []rpc.Digest{"", "digest"}[random.IntN(2)]
		}
		it.Trail = []string{"", "trail"}[random.IntN(2)]
		r.Items = append(r.Items, it)
	}
	for range random.IntN(3) {
		r.SpanItems = append(r.SpanItems, rpc.SpanItem{Span: base.Everything, Barrier: coin()})
	}
	return r
}

// TestARecordCommitsFromItsBytesAsFromItsFields compares Resolve with a plain loop over the decoded record.
func TestARecordCommitsFromItsBytesAsFromItsFields(t *testing.T) {
	for seed := range uint64(5000) {
		record := randomRecord(rand.New(rand.NewPCG(seed, 0)))
		outcome := &Command{Kind: Resolve, Txn: record.Txn, Time: 9}
		var want, got puts
		var plain, s State
		for _, it := range record.Items {
			if !it.Writes() {
				continue
			}
			if it.Mode == rpc.Delta {
				it.Row = []byte("folded " + it.Key)
				outcome.Folded = append(outcome.Folded, it.Row)
			}
			plain.write(&it, base.Version{Time: outcome.Time, Txn: outcome.Txn}, &want)
		}

		coded := RecordIn(codec.Append(nil, &Command{Kind: Prepare, AckTo: 3, Request: seed, Prepared: record}))
		if s.AddRecord(coded) != record.Txn || coded.Time() != record.Time || !reflect.DeepEqual(coded.Decode(), record) {
			t.Fatalf("seed %d: %+v is kept as %+v", seed, record, coded.Decode())
		}
		s.Resolve(outcome, &got)
		if !slices.Equal(got, want) || s.Overwritten != plain.Overwritten || (s.SchemaBarrier == 9) != record.HasBarrier() {
			t.Fatalf("seed %d: it writes %q and has the barrier %v, but should write %q", seed, got, s.SchemaBarrier, want)
		}
	}
}

type noRows struct{}

func (noRows) Put(base.Key, base.Version, []byte)      {}
func (noRows) PutTrail(base.Key, base.Version, string) {}

func TestAnAttemptIsAppliedWithoutAllocating(t *testing.T) {
	delta := &row.Delta{Adds: []row.Field{{Kind: row.Integer, Int: 1}}}
	record := &PreparedTxn{Txn: base.TxnID{Time: 1}}
	record.Items = []rpc.Item{{Key: "account", Mode: rpc.Delta, Delta: delta}, {Key: "entry", Mode: rpc.Write}}
	prepare := codec.Append(nil, &Command{Kind: Prepare, Prepared: record})
	outcome := &Command{Kind: Resolve, Txn: record.Txn, Time: 9, Folded: [][]byte{{1}}}
	var s State
	allocations := testing.AllocsPerRun(10, func() {
		s.AddRecord(RecordIn(prepare))
		s.Resolve(outcome, noRows{})
		s.Outcomes.Take(record.Txn)
	})
	if allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}
