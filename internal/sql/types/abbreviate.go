package types

import "regionfast/internal/sql/types/decimal"

// Abbreviate returns a word that sorts as v does among values of its kind, except that different values may get the same.
// They do not if it is exact for both. A string's first bytes are skipped, which all that are compared must share.
func Abbreviate(v Value, skipped int) (word uint64, exact bool) {
	switch v.kind {
	case KindInt:
		return uint64(v.n) ^ 1<<63, true
	case KindFloat:
		return floatKey(v.Float()), true
	case KindNumeric:
		if short, ok := v.Short(); ok {
			if f, exact := short.Float(); exact {
				return floatKey(f), true
			}
		}
		return floatKey(decimal.Float(v.Numeric())), false
	case KindString, KindPadded:
		const kept = 7 // bytes, which the length follows
		rest := SortedText(v)[skipped:]
		var bytes [kept + 1]byte
		copy(bytes[:kept], rest)
		bytes[kept] = byte(min(len(rest), kept+1))
		return wire.Uint64(bytes[:]), len(rest) <= kept
	}
	return 0, false
}

// SortedText returns the bytes by which a string sorts. It returns none for another kind of value.
func SortedText(v Value) string {
	switch v.kind {
	case KindString:
		return v.Str()
	case KindPadded:
		return unpadded(v)
	}
	return ""
}
