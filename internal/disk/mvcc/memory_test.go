package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"regionfast/internal/base"
)

// withHistory returns a store, all in one level, whose rows have many versions each.
func withHistory(t testing.TB, rows, versions, size int) *Store {
	s, err := Open(Options{Dir: t.TempDir(), Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	random, row, batch := rand.NewChaCha8([32]byte{}), make([]byte, size), s.NewBatch()
	for version := range versions {
		for i := range rows {
			_, _ = random.Read(row)
			batch.Put(base.Key(fmt.Sprintf("k%06d", i)), base.Version{Time: base.Timestamp(1 + version)}, row)
		}
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	for range mergeWidth {
		if err := s.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func BenchmarkNewestOfManyVersions(b *testing.B) {
	const rows = 2000
	for _, size := range []int{40, 600} {
		reader := withHistory(b, rows, 30, size).NewReader()
		b.Cleanup(reader.Close)
		b.Run(fmt.Sprint("get/", size), func(b *testing.B) {
			for b.Loop() {
				_, _, _ = reader.Get(base.Key(fmt.Sprintf("k%06d", rand.IntN(rows))), base.MaxTimestamp)
			}
		})
		b.Run(fmt.Sprint("scan/", size), func(b *testing.B) {
			for b.Loop() {
				_ = reader.Scan(base.Everything, base.MaxTimestamp, false, func(base.Key, []byte, base.Version) bool { return true })
			}
		})
	}
}
