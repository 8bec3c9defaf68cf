package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALogThatIsShortOfRoomKeepsNoSpares(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, 4<<10)
	busy := l.Group(1)
	for range 5000 {
		appendNext(busy)
		busy.Compact(busy.LastIndex())
	}
	settle(t, l)
	before := len(readAll(t, fs))
	l.SetShortOfRoom(true)
	settle(t, l)
	if after := len(readAll(t, fs)); after > 2 || before <= 2 {
		t.Errorf("of %d files, %d are left", before, after)
	}
}
