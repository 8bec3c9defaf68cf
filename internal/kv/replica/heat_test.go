package replica

import (
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// A client may look for a key of any length, although no row can have it.
func TestReadsOfHugeKeysMakeNoHugeBound(t *testing.T) {
	w := newStill(t)
	w.cfg.Limits.RangeRate = 1
	l := w.serving()
	tail := base.Key(strings.Repeat("x", 2*rpc.MaxSplitKey))
	for i := 0; !l.shape.Splitting(); i++ {
		if i == 5000 {
			t.Fatal("the range did not split")
		}
		w.loop.Now += sliceEvery * 20
		read := rpc.Footprint{Items: []rpc.Item{{Key: numberedKey(i%8) + tail}}}
		w.ask(rpc.Request{Kind: rpc.Get, Time: stillTime, Footprint: read})
		l.shape.SplitForLoad()
	}
	w.replicateAll()
	if end := l.state.Descriptor.Span.End; end == base.MaxKey || len(end) > rpc.MaxSplitKey {
		t.Errorf("the range ends at a key of %d bytes", len(end))
	}
}
