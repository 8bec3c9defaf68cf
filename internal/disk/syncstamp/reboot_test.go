package syncstamp

import (
	"errors"
	"os"
	"testing"

	"regionfast/internal/check/knownbug"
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
	rebooted.Beats.Beat()
	peer.Hear(3, rebooted.Beats.Own())

	var symptom error
	if snapshot.Beats.Check(peer.Heard(3)) {
		symptom = errors.New("the snapshot may go on, although its peer has heard from the node since")
	}
	knownbug.Expect(t, "TD1", symptom)
}
