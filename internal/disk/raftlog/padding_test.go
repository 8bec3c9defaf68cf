package raftlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
)

func TestAPaddedLogSeldomGrowsAndLosesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	opts := Options{FS: Padded(vfs.NewMem()), Dir: "log", SegmentBytes: 2 << 20}
	var written []raftpb.Entry
	for range 3 {
		l, err := Open(opts)
		assert.NoError(err, "opening")
		g := l.Group(1)
		read, err := g.Entries(1, g.LastIndex()+1, math.MaxUint64)
		assert.NoError(err, "reading")
		if len(read) != len(written) {
			t.Fatalf("%d entries of %d are left", len(read), len(written))
		}
		for i := range read {
			if !bytes.Equal(read[i].Data, written[i].Data) {
				t.Fatalf("entry %d has changed", read[i].Index)
			}
		}

		const syncs = 1000
		var size int64
		grown := 0
		for i := range syncs {
			length := 1 + random.IntN(4000)
			if i%300 == 299 {
				length = random.IntN(3 * paddingBytes)
			}
			e := raftpb.Entry{Term: 1, Index: g.LastIndex() + 1, Data: bytes.Repeat([]byte{byte(i) | 1}, length)}
			written = append(written, e)
			g.Append([]raftpb.Entry{e}, 0)
			_, err := l.Sync()
			assert.NoError(err, "syncing")
			info, err := l.head().file.Stat()
			assert.NoError(err, "measuring")
			if info.Size() != size {
				grown++
			}
			size = info.Size()
		}
		if grown > syncs/20 {
			t.Errorf("%d of %d syncs change the file's length", grown, syncs)
		}
		assert.NoError(l.Close(), "closing")
	}
}
