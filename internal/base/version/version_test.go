package version

import (
	"errors"
	"slices"
	"testing"
)

func TestAVersionIsUsedOnlyOnceItIsStored(t *testing.T) {
	var stored []Version
	var stops int
	var gate *Gate
	diskErr := errors.New("the disk is broken")
	gate = NewGate(Config{Stored: 7, Newest: 8, Stop: func(error) { stops++ }, Store: func(v Version) error {
		if gate.Allows(v) {
			t.Errorf("version %d is in use before it is stored", v)
		}
		stored = append(stored, v)
		return diskErr
	}})
	if err := gate.Learn(8); !errors.Is(err, diskErr) || gate.Allows(8) || stops != 1 {
		t.Errorf("with a broken disk it says %v, is at %d, and has stopped %d times", err, gate.Active(), stops)
	}
	diskErr = nil
	if err := errors.Join(gate.Learn(8), gate.Learn(8), gate.Learn(7)); err != nil || !gate.Allows(8) {
		t.Errorf("it says %v, and is at %d", err, gate.Active())
	}
	if err := gate.Learn(9); err == nil || stops != 2 || !slices.Equal(stored, []Version{8, 8}) {
		t.Errorf("of a version that it cannot read it says %v, has stopped %d times, and has stored %v", err, stops, stored)
	}
}

func TestABinaryReadsAtMostTwoVersions(t *testing.T) {
	if apart := Newest - Oldest; apart != 0 && apart != 1 {
		t.Errorf("it reads %d to %d; raise Oldest, and delete what served only the versions below it", Oldest, Newest)
	}
}
