package buffer

import (
	"testing"

	"regionfast/internal/base"
)

func TestReadsAreCondensedWithinOneIndex(t *testing.T) {
	indexes := []base.Key{
		"\x11\x11", "\x11\xf0\x00\xe0", "\x11\xf0\x00\xe1", "\xf0\x00\xe0\x11", "\xf0\x00\xe0\x12", "\xf0\x00\xe2\x11",
		"\xf1\x00\x01\x00\x00\x11", "\xf1\x00\x01\x00\x02\x11",
	}
	var s Set
	for _, index := range indexes {
		s.reads = append(s.reads, read{span: base.Point(index + "a")}, read{span: base.Point(index + "z")})
	}
	s.Condense()
	if len(s.reads) != len(indexes) {
		t.Errorf("the reads of %d indexes became %d spans", len(indexes), len(s.reads))
	}
}
