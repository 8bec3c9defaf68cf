package syncstamp

import (
	"os"
	"testing"
)

func TestASnapshotFromBeforeBeatsIsFoundOut(t *testing.T) {
	start, old, file := machineWithRun(t)
	old.Close()
	snapshot, _ := os.ReadFile(file)
	upgrade := func() (_ *Stamp, vouches bool) {
		if err := os.WriteFile(file, snapshot[:beatsOffset], 0o600); err != nil {
			t.Fatal(err)
		}
		w := start()
		return w, w.Vouches(old.Incarnation(), 1)
	}

	var peer Beats
	first, _ := upgrade()
	first.Beats.Beat(0)
	peer.Hear(3, first.Beats.Own())
	first.Close()

	second, vouches := upgrade()
	defer second.Close()
	if vouches && second.Beats.Check(peer.Heard(3)) {
		t.Error("the node may vote, though its peer has heard from it since the snapshot")
	}
}
