package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// A shard commits its followers' rows at the end of the turn in which they pass 64 KiB, and its states in larger batches.
func TestABatchThatIsFilledAgainDoesNotGrowAgain(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	for rowBytes := 1; rowBytes < 200; rowBytes += 7 {
		for _, size := range []int{64 << 10, 100 << 10, 127 << 10, 500 << 10} {
			batch := s.NewBatch()
			for row := make([]byte, rowBytes); batch.Len() < size; {
				batch.Put("a", base.Version{Time: 1}, row)
			}
			batch.discard()
			if kept := cap(batch.entries); kept < min(size, spareFromBytes) || kept > maxKeptBytes {
				t.Fatalf("after %d bytes in rows of %d, a batch keeps %d", size, rowBytes, kept)
			}
		}
	}
}
