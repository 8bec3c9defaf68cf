package syncstamp

import (
	"os"
	"testing"
)

func TestARunningSnapshotFromBeforeARebootIsNoticed(t *testing.T) {
	start, snapshot, file := machineWithRun(t)
	defer snapshot.Close()
	var peer Beats
	peer.Hear(3, snapshot.Beats.Own())

	if err := os.Remove(file); err != nil { // the snapshot keeps its own page
		t.Fatal(err)
	}
	rebooted := start()
	defer rebooted.Close()
	if rebooted.Vouches(snapshot.Incarnation(), 1) {
		t.Fatal("the page vouches for the folder after a reboot")
	}
	rebooted.Beats.Beat(1)
	peer.Hear(3, rebooted.Beats.Own())

	if snapshot.Beats.Check(peer.Heard(3)) {
		t.Error("the snapshot may go on, although its peer has heard from the node since")
	}
}
