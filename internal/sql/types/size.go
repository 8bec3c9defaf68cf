package types

import (
	"strings"
	"unsafe"
)

// This file measures values, for the count of memory (package budget).

const valueBytes = int(unsafe.Sizeof(Value{}))

// ShallowSize is like Size, but takes constant time, as it does not look inside a list's elements.
func (v Value) ShallowSize() int {
	switch v.kind {
	case KindString, KindPadded, KindJSONB:
		return int(v.n)
	case KindList:
		return int(v.n) * valueBytes
	}
	return 0
}

// Extent is the greater of a value's Size and about the length of its text. The text can be far longer, because each
// level of ROW(ROW(...)) doubles the quotes, and because 1e100000 is written out. Lists may share their elements, so
// that measuring one could take very long; Extent stops at some number above limit instead.
func (v Value) Extent(limit int) int { return v.extent(1, limit) }

// extent takes the number of characters that one quote becomes, this deep inside lists.
func (v Value) extent(quote, limit int) int {
	size := valueBytes + quote
	switch v.kind {
	case KindString, KindPadded, KindJSONB:
		size += int(v.n)
		if quote > 1 {
			size += (quote - 1) * (strings.Count(v.Str(), `"`) + strings.Count(v.Str(), `\`))
		}
	case KindNumeric:
		if v.p == nil {
			break
		}
		exponent := int(v.Numeric().Exponent)
		size += int(v.Numeric().Size()) + max(exponent, -exponent)
	case KindList:
		if v.roomy && quote == 1 {
			return v.room().sums[v.n].extent
		}
		for _, e := range v.List() {
			if size > limit {
				break
			}
			size += e.extent(2*quote, limit-size)
		}
	}
	return size
}

// Detached returns a copy of v that shares no string or list with it. A short part of a long string would otherwise
// keep all of that string in memory.
func (v Value) Detached() Value {
	switch v.kind {
	case KindString, KindPadded, KindJSONB:
		v.p = unsafe.Pointer(unsafe.StringData(strings.Clone(v.Str())))
	case KindList:
		elements := make([]Value, v.n)
		for i, e := range v.List() {
			elements[i] = e.Detached()
		}
		v.p = unsafe.Pointer(unsafe.SliceData(elements))
		v.roomy = false
	}
	return v
}

// JSONWorkspace estimates the memory that taking a JSON text apart and putting it together again needs.
func JSONWorkspace(text string) int {
	const bytesPerItem = 80 // a member and a Value for it, in slices that grow
	return 2*len(text) + bytesPerItem*strings.Count(text, ",")
}
