package rpc

import (
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
)

// randomFootprint sets only the fields that mean something in each item's mode.
func randomFootprint(random *rand.Rand) (part Footprint) {
	coin := func() bool { return random.IntN(2) == 0 }
	text := func() string { return []string{"", "text"}[random.IntN(2)] }
	for range random.IntN(4) {
		it := Item{Key: base.Key(text()), Mode: Mode(random.IntN(4)), ReadAt: base.Timestamp(random.IntN(2))}
		it.Trail, it.Retains = text(), coin()
		if it.Mode == Delta || it.Mode == Write && coin() {
			it.Delta = &row.Delta{Adds: []row.Add{{Column: 1, Kind: row.Integer, Int: random.Int64()}}}
		}
		if it.Mode == Write {
			it.Row = [][]byte{nil, {}, []byte("row")}[random.IntN(3)]
		}
		if it.hasConditions() {
			it.Digest, it.Absent, it.ForUpdate = Digest(text()), coin(), coin()
		}
		part.Items = append(part.Items, it)
	}
	for range random.IntN(3) {
		s := []SpanItem{
			{ReadAt: 3, Digest: Digest(text())}, {Barrier: true}, {Reserves: true},
			{Ingests: true, Absent: coin(), Replaces: coin(), UnwrittenSince: 4},
		}[random.IntN(4)]
		s.Span = base.Span{Start: "a", End: "b"}
		part.SpanItems = append(part.SpanItems, s)
	}
	return part
}

func TestAFootprintSurvivesBothItsForms(t *testing.T) {
	for seed := range uint64(3000) {
		sent, got := Request{Footprint: randomFootprint(rand.New(rand.NewPCG(seed, 0)))}, Request{}
		if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Fatalf("seed %d: %+v arrives as %+v: %v", seed, sent.Footprint, got.Footprint, err)
		}
		stored, err := got.Pack().Unpack()
		sent.DropAdmittedConditions()
		if err != nil || !reflect.DeepEqual(stored, sent.Footprint) {
			t.Fatalf("seed %d: %+v is stored as %+v: %v", seed, sent.Footprint, stored, err)
		}
	}
}

// The bytes are what cb830dda made of this footprint.
func TestTheStoredFormIsThatOfEarlierReleases(t *testing.T) {
	delta := &row.Delta{Adds: []row.Add{{Column: 1, Kind: row.Integer, Int: 5}}}
	span := base.Span{Start: "a", End: "b"}
	part := Footprint{
		Items: []Item{
			{Key: "r", Mode: Read, ReadAt: 7, Digest: "d", ForUpdate: true}, {Key: "e", Mode: Exists},
			{Key: "d", Mode: Delta, Delta: delta, Trail: "t"}, {Key: "w", Mode: Write, Row: []byte("row"), Absent: true, Delta: delta},
		},
		SpanItems: []SpanItem{
			{Span: span, ReadAt: 7, Digest: "d"}, {Span: span, Barrier: true}, {Span: span, Reserves: true},
			{Span: span, Ingests: true, Replaces: true, UnwrittenSince: 4},
		},
	}
	const want = "040172000706016401650100016412017400000101010500017703000104726f7701000101010500040161016200070164000161016200000001016101620000000401610162000000030004000000"
	if got := hex.EncodeToString(part.Pack()); got != want {
		t.Errorf("it is stored as\n%s, and not as\n%s", got, want)
	}
}

func TestUnknownKindsAndStatusesAreRefused(t *testing.T) {
	for _, unknown := range [][2]codec.Message{{&Request{Kind: kinds}, new(Request)}, {&Reply{Status: statuses}, new(Reply)}} {
		if codec.Decode(codec.Append(nil, unknown[0]), unknown[1]) == nil {
			t.Errorf("%+v is taken", unknown[0])
		}
	}
}
