package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// The sender has collected nearly every row, so one small chunk stands for all that the receiver has.
func TestImportingAChunkDoesNotVisitEveryRowThatItRemoves(t *testing.T) {
	sender, receiver := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer sender.Close()
	defer receiver.Close()
	kept, all := sender.NewBatch(), receiver.NewBatch()
	for i := range 100_000 {
		key := base.Key(fmt.Sprintf("k%06d", i))
		all.Put(key, base.Version{Time: 1}, []byte("hidden"))
		all.Put(key, base.Version{Time: 2}, []byte("old"))
		if i%5000 == 7 {
			kept.Put(key, base.Version{Time: 2}, []byte("old"))
		} else if i%7000 == 9 {
			kept.Put(key, base.Version{Time: 20}, []byte("new"))
		}
	}
	all.Put("l", base.Version{Time: 2}, []byte("outside"))
	must(t, kept.Commit())
	must(t, all.Commit())
	span := base.Span{Start: "k", End: "l"}
	export := sender.Export(span)
	defer export.Close()
	writes := 0
	count := func(b *Batch) error {
		writes += b.count
		return b.Commit()
	}
	for last := false; !last; {
		data, end, err := export.Next(1000)
		must(t, err)
		must(t, receiver.importWith(count, data, span, 10, base.MaxKey))
		last = end
	}
	if writes > 50_000 {
		t.Errorf("it took %d writes", writes)
	}
	exported := func(s *Store, span base.Span) string {
		export := s.Export(span)
		defer export.Close()
		data, _, err := export.Next(1 << 20)
		must(t, err)
		return string(data)
	}
	if exported(receiver, span) != exported(sender, span) {
		t.Error("the receiver has other versions than the sender")
	}
	if beyond := (base.Span{Start: "l", End: "m"}); exported(receiver, beyond) == exported(sender, beyond) {
		t.Error("a row beyond the span has gone")
	}
}
