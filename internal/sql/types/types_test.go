package types

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/datetime"
)

// What values mean is checked against PostgreSQL in package builtin. Here we check that their forms agree
// with each other.

var mood = NewEnum(100001, 100002, "mood", []Label{{"sad", -5}, {"fine", 0}, {"happy", 900}})

// ascending has values in PostgreSQL's order.
var ascending = []struct {
	t      *Type
	values string
}{
	{Bool, "f|t"},
	{Int2, "-32768|-1|0|32767"},
	{Int8, "-9223372036854775808|-65537|-65536|-257|-256|-2|-1|0|119|120|255|256|9223372036854775807"},
	{Oid, "0|1|4294967295"},
	{Float4, "-Infinity|-1.5|0|1e-38|3e38|NaN"},
	{Float8, "-Infinity|-1e308|-1|-5e-324|0|0.1|1|1e23|Infinity|NaN"},
	{Numeric, "-Infinity|-1e200|-10.01|-10|-9.99|-0.001|0.00|1e-200|0.1|0.101|0.11|1|1.50|9.9|10|100.00|1e20000|Infinity|NaN"},
	{Text, "|\x01|A|a|a |ab|a\x7f|é"},
	{Bpchar, "|a  |a\x01|ab"},
	{Name, "a|b"},
	{QChar, "|a|é"},
	{Bytea, `|\x00|\x0000|\x0001|\x00ff|\x01|\xff|\xff00|\xfffe`},
	{UUID, "00000000-0000-0000-0000-000000000000|00000000-0000-0000-0000-0000000000ff|ffffffff-ffff-ffff-ffff-ffffffffffff"},
	{Date, "-infinity|4714-11-24 BC|1999-12-31|2000-01-01|5874897-12-31|infinity"},
	{Time, "00:00|12:00:00.000001|24:00"},
	{Timestamp, "-infinity|4714-11-24 BC|2024-01-01 10:00|294276-12-31 23:59:59.999999|infinity"},
	{Timestamptz, "-infinity|1800-01-01 00:00+00|2024-01-01 10:00+02|2024-01-01 09:00+00|infinity"},
	{Interval, "-178000000 years|-1 mon|-1 us|0|23 hours|1 day|29 days|1 mon|1 mon 1 s|178000000 years 2000000000 days 2000000000 hours"},
	{JSONB, `[]|null|""|"a"|"b\n"|-1.5|0|2.0|10|false|true|[null]|[1]|[[]]|[1, 1]|{}|{"a": 2}|{"aa": 1}|{"b": 1}|{"a": 1, "b": {}}`},
	{mood, "sad|fine|happy"},
	{Int4.Array(), "{}|{-1}|[0:0]={1}|{1}|{1,2}|{1,NULL}|{2}|{NULL}"},
	{Text.Array(), `{}|{""}|{"",a}|{"NULL"}|{a}|{"a b"}|{NULL}`},
	{Numeric.Array(), "{-1.0}|{-1.0,-2}|{1.50}"},
	{UUID.Array(), "{}|{00000000-0000-0000-0000-000000000001}"},
	{mood.Array(), "{sad}|{happy}"},
	{Int2Vector, "|1|1 2"},
}

var orders = []Order{{}, {NullsFirst: true}, {Descending: true}, {Descending: true, NullsFirst: true}}

func parseAll(t testing.TB, typ *Type, texts string) (values []Value) {
	for text := range strings.SplitSeq(texts, "|") {
		v, err := typ.Parse(nil, text)
		if err != nil {
			t.Fatal(err)
		}
		values = append(values, v)
	}
	return values
}

// checkForms takes a value through every form and back.
func checkForms(t *testing.T, typ *Type, v Value) {
	t.Helper()
	text := typ.Format(nil, v)
	check := func(form string, exact bool, back Value, err error) {
		t.Helper()
		if err != nil || Compare(back, v) != 0 || exact && typ.Format(nil, back) != text {
			t.Errorf("%s %.80q came back from %s as %.80q, %v", typ, text, form, typ.Format(nil, back), err)
		}
	}
	back, err := typ.Parse(nil, text)
	check("text", true, back, err)
	back, err = typ.Receive(nil, typ.AppendBinary(nil, v))
	check("binary", true, back, err)
	back, err = typ.FromField(row.Find(row.Append(nil, typ.Field(3, v)), 3))
	check("a row", true, back, err)
	lowest, end := NotNullKeys()
	for _, order := range orders {
		key := string(typ.AppendKey(nil, v, order))
		back, rest, err := typ.DecodeKey(key+"\x00\xff", order)
		if check("a key", typ.KeyIsExact(), back, err); rest != "\x00\xff" || key < lowest || key >= end {
			t.Errorf("%s %.80q has the key %.80q, which leaves %.80q", typ, text, key, rest)
		}
		if shape, ok := typ.KeyShape(); ok && !order.Descending && shape.Size(key+"\x00\x01 and more than a uuid") != len(key) {
			t.Errorf("a range cannot tell where the key of %s %.80q ends", typ, text)
		}
	}
}

// checkOrder checks the keys of two values against Compare, whatever follows them in the key.
func checkOrder(t *testing.T, typ *Type, a, b Value) {
	t.Helper()
	if same := bytes.Equal(AppendHashKey(nil, a), AppendHashKey(nil, b)); same != (Compare(a, b) == 0) {
		t.Errorf("%s: the hash keys of %s and %s are the same: %v", typ, typ.Format(nil, a), typ.Format(nil, b), same)
	}
	for _, order := range orders {
		want := Compare(a, b)
		if withNull := a.IsNull() || b.IsNull(); withNull && order.NullsFirst || !withNull && order.Descending {
			want = -want
		}
		x, y := typ.AppendKey(nil, a, order), typ.AppendKey(nil, b, order)
		if bytes.Compare(x, y) != want || want != 0 && (bytes.HasPrefix(x, y) || bytes.HasPrefix(y, x)) {
			t.Errorf("%s %+v: %s has the key %x, and %s %x", typ, order, typ.Format(nil, a), x, typ.Format(nil, b), y)
		}
	}
}

func TestFormsAndOrder(t *testing.T) {
	for _, c := range ascending {
		values := append(parseAll(t, c.t, c.values), Null)
		for i, a := range values {
			if !a.IsNull() {
				checkForms(t, c.t, a)
			}
			for _, b := range values[i+1:] {
				if Compare(a, b) >= 0 || Compare(b, a) <= 0 {
					t.Errorf("%s: %s is not below %s", c.t, c.t.Format(nil, a), c.t.Format(nil, b))
				}
				checkOrder(t, c.t, a, b)
			}
		}
	}
}

func TestEqualValuesHaveOneKey(t *testing.T) {
	for typ, texts := range map[*Type]string{
		Numeric: "1.5|1.500", Float8: "0|-0", Bpchar: "a|a  ", Interval: "1 mon|720 hours", JSONB: `{"a":1.0}|{"a":1}`,
	} {
		values := parseAll(t, typ, texts)
		if checkOrder(t, typ, values[0], values[1]); Compare(values[0], values[1]) != 0 || typ.KeyIsExact() {
			t.Errorf("%s: %s should be equal, and so the key not exact", typ, texts)
		}
	}
}

func TestRandomValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	integer := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	for typ, draw := range map[*Type]func() Value{
		Int8:        func() Value { return NewInt(integer()) },
		Float8:      func() Value { return NewFloat(math.Float64frombits(random.Uint64())) },
		Float4:      func() Value { return NewFloat(float64(math.Float32frombits(random.Uint32()))) },
		Timestamptz: func() Value { return NewInt(integer() >> 6) },
		Numeric:     func() Value { return parseAll(t, Numeric, fmt.Sprintf("%de%d", integer(), random.IntN(40)-30))[0] },
		Interval: func() Value {
			return NewInterval(datetime.Interval{Months: int32(integer()), Days: int32(integer()), Micros: integer()})
		},
		Bytea: func() Value {
			return NewString(string([]byte{0, 1, 0xfe, 0xff, 0, 0xff, 0, 0, 1}[random.IntN(5):][:random.IntN(5)]))
		},
	} {
		for range 3000 {
			v := draw()
			checkForms(t, typ, v)
			checkOrder(t, typ, v, draw())
		}
	}
}

func TestOnlyExactNumbersCanBeAddedTo(t *testing.T) {
	for _, c := range []struct {
		t    *Type
		text string
		want row.Kind
	}{
		{Int2, "1", row.Integer}, {Numeric, "0.00000001", row.Decimal}, {Numeric, "NaN", row.Opaque}, {Numeric, "1e120000", row.Opaque},
		{Float8, "1", row.Opaque}, {Date, "2024-01-01", row.Opaque},
	} {
		if kind := c.t.Field(1, parseAll(t, c.t, c.text)[0]).Kind; kind != c.want {
			t.Errorf("%s %s is stored as kind %d", c.t, c.text, kind)
		}
	}
	// A range adds without us, and must get SQL's scale.
	values := parseAll(t, Numeric, "10.5|-10.500")
	change := row.Delta{Adds: []row.Add{Numeric.Field(1, values[1])}}
	sum, err := Numeric.FromField(row.Find(change.Apply(row.Append(nil, Numeric.Field(1, values[0]))), 1))
	if got := Numeric.Format(nil, sum); err != nil || got != "0.000" {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAssignmentDoesNotCutStrings(t *testing.T) {
	short, _ := Varchar.WithModifiers([]int32{2})
	for _, from := range []*Type{Unknown, Text} {
		cast, _ := FindCast(from, short, Assignment)
		if _, err := cast.Apply(nil, NewString("abc")); sqlerr.CodeOf(err) != sqlerr.StringDataRightTruncation {
			t.Errorf("from %s: %v", from, err)
		}
		if v, err := cast.Apply(nil, NewString("éé  ")); err != nil || v.Str() != "éé" {
			t.Errorf("from %s: %q, %v", from, v.Str(), err)
		}
	}
	if _, ok := FindCast(Text, Int4, Assignment); ok {
		t.Error("text can be assigned to an integer")
	}
}

func TestTheCommonPathDoesNotAllocate(t *testing.T) {
	buf, wire := make([]byte, 0, 64), Int8.AppendBinary(nil, NewInt(1<<40))
	if n := testing.AllocsPerRun(100, func() {
		v, _ := Int8.Receive(nil, wire)
		v, _ = Int8.FromField(Int8.Field(1, v))
		Int8.DecodeKey("\x79", Order{})
		Timestamptz.AppendText(nil, Int8.AppendKey(buf, v, Order{}), v)
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func fuzzed(f *testing.F, seed func(*Type, Value) []byte, test func(*testing.T, *Type, []byte, []byte)) {
	for i, c := range ascending {
		for pair := range slices.Chunk(parseAll(f, c.t, c.values), 2) {
			if a, b := seed(c.t, pair[0]), seed(c.t, pair[len(pair)-1]); len(a)+len(b) < 1000 {
				f.Add(uint8(i), a, b)
			}
		}
	}
	f.Fuzz(func(t *testing.T, i uint8, a, b []byte) { test(t, ascending[int(i)%len(ascending)].t, a, b) })
}

// readable checks whatever can be read from two inputs.
func readable(read func(*Type, []byte) (Value, error)) func(*testing.T, *Type, []byte, []byte) {
	return func(t *testing.T, typ *Type, first, second []byte) {
		a, err := read(typ, first)
		if err != nil {
			return
		}
		checkForms(t, typ, a)
		if b, err := read(typ, second); err == nil {
			checkOrder(t, typ, a, b)
		}
	}
}

func FuzzText(f *testing.F) {
	fuzzed(f, func(t *Type, v Value) []byte { return t.AppendStored(nil, nil, v) },
		readable(func(t *Type, data []byte) (Value, error) { return t.Parse(nil, string(data)) }))
}

func FuzzBinary(f *testing.F) {
	fuzzed(f, func(t *Type, v Value) []byte { return t.AppendBinary(nil, v) },
		readable(func(t *Type, data []byte) (Value, error) { return t.Receive(nil, data) }))
}

// FuzzKey checks that any bytes can be tried as a key, and the result printed, as regionfast.ranges does.
func FuzzKey(f *testing.F) {
	fuzzed(f, func(t *Type, v Value) []byte { return t.AppendKey(nil, v, Order{}) }, func(_ *testing.T, typ *Type, key, _ []byte) {
		for _, order := range orders {
			v, _, _ := typ.DecodeKey(string(key), order)
			typ.Format(nil, v)
		}
	})
}
