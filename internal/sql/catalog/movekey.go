package catalog

import (
	"strings"

	"regionfast/internal/base"
)

// MoveKey returns the key of one index that begins with the same values as a key, or the end, of another.
func MoveKey(key base.Key, from, to *Index) base.Key {
	values, ok := strings.CutPrefix(string(key), string(from.Prefix()))
	if !ok {
		return to.Span().End
	}
	return to.Prefix() + base.Key(values)
}

// MoveSpan is MoveKey for both ends of a span.
func MoveSpan(span base.Span, from, to *Index) base.Span {
	return base.Span{Start: MoveKey(span.Start, from, to), End: MoveKey(span.End, from, to)}
}
