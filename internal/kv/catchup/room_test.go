package catchup

import (
	"testing"
	"time"
)

func TestCatchingUpSlowsAsTheRoomRunsOut(t *testing.T) {
	var receiver Receiver
	receiver.Synced(0, ms)
	receiver.SetRoom(2 << 20)
	if share := receiver.Answer(time.Second, 1, Probe{}, 0).Share; share > 1<<19 {
		t.Errorf("with room for 2 MiB, it takes %d bytes a second", share)
	}
}
