package datadir

import (
	"path/filepath"
	"testing"
)

func TestRoomThatComesAndGoesIsNoRoom(t *testing.T) {
	g := &Guard{ballast: filepath.Join(t.TempDir(), "ballast"), most: 1000}
	for i := range 100 {
		if free := int64(i%5) * 1500; !g.Check(Space{Free: free, Total: 1 << 20}) {
			t.Fatalf("check %d finds room", i)
		}
	}
	full := true
	for range roomyChecks {
		full = g.Check(Space{Free: 6000, Total: 1 << 20})
	}
	if full {
		t.Error("lasting room is not found")
	}
}
