package builtin

import "regionfast/internal/sql/types"

// ordered lists the types that have comparisons of their own. The others, such as varchar and regclass,
// get there by an implicit cast.
var ordered = of(types.Bool, types.Bytea, types.QChar, types.Bpchar, types.Oid, types.Numeric, types.UUID, types.Inet, types.JSONB,
	types.Bit, types.VarBit, types.Xid8,
	types.LSN, types.Date, types.Time, types.Timestamp, types.Timestamptz, types.Interval, types.AnyEnum, types.AnyArray, types.Record)

// families are types of one kind, which compare with each other as they are.
var families = [][]*types.Type{{types.Int2, types.Int4, types.Int8}, {types.Float4, types.Float8}, {types.Name, types.Text}}

func init() {
	for _, t := range ordered {
		defineComparisons(t, t)
	}
	for _, other := range of(types.Xid, types.Int4) { // transaction ids wrap round, so they have no order
		pure2("=", countType(types.Xid), countType(other), boolean, func(a, b int64) bool { return uint32(a) == uint32(b) })
		pure2("<>", countType(types.Xid), countType(other), boolean, func(a, b int64) bool { return uint32(a) != uint32(b) })
	}
	for _, family := range families {
		for _, left := range family {
			for _, right := range family {
				defineComparisons(left, right)
			}
		}
	}
}

func defineComparisons(left, right *types.Type) {
	// Each operator's answers when the left is below, equal to and above the right.
	for name, answers := range map[string][3]bool{
		"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
		"<>": {true, false, true}, ">=": {false, true, true}, ">": {false, false, true},
	} {
		define(name, of(left, right), types.Bool, func(_ *env, a []value) (value, error) {
			return types.NewBool(answers[types.Compare(a[0], a[1])+1]), nil
		}).comparing().with(func(f *Func) { f.Answers = &answers })
	}
}
