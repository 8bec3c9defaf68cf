package txn

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestReadsAreCondensedWithinOneIndex(t *testing.T) {
	indexes := []base.Key{
		"\x11\x11", "\x11\xf0\x00\xe0", "\x11\xf0\x00\xe1", "\xf0\x00\xe0\x11", "\xf0\x00\xe0\x12", "\xf0\x00\xe2\x11",
		"\xf1\x00\x01\x00\x00\x11", "\xf1\x00\x01\x00\x02\x11",
	}
	txn := New(t.Context(), Config{}).Begin(kv.Options{}).(*Txn)
	for _, index := range indexes {
		txn.reads = append(txn.reads, read{span: base.Point(index + "a")}, read{span: base.Point(index + "z")})
	}
	txn.condense()
	if len(txn.reads) != len(indexes) {
		t.Errorf("the reads of %d indexes became %d spans", len(indexes), len(txn.reads))
	}
}
