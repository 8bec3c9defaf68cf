package types

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/sql/types/decimal"
)

// Compare orders two values of one kind. NULL is equal to itself and above everything else.
func Compare(a, b Value) int {
	if a.kind != b.kind {
		return cmp.Compare(a.kind-1, b.kind-1) // KindNull wraps round to the top
	}
	switch a.kind {
	case KindInt:
		return cmp.Compare(a.n, b.n)
	case KindString:
		return strings.Compare(a.Str(), b.Str())
	case KindPadded:
		return strings.Compare(unpadded(a), unpadded(b))
	case KindFloat:
		return cmp.Compare(-b.Float(), -a.Float()) // Go puts NaN first, and PostgreSQL last
	case KindNumeric:
		x, isShort := a.Short()
		if y, ok := b.Short(); ok && isShort {
			return x.Compare(y)
		}
		return decimal.Compare(a.Numeric(), b.Numeric())
	case KindInterval:
		return a.Interval().Compare(b.Interval())
	case KindJSONB:
		return bytes.Compare(AppendHashKey(nil, a), AppendHashKey(nil, b))
	case KindList:
		return cmp.Or(slices.CompareFunc(a.List(), b.List(), Compare), cmp.Compare(a.shift, b.shift))
	}
	return 0
}

func unpadded(v Value) string { return strings.TrimRight(v.Str(), " ") }
