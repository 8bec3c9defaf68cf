package sim

import (
	"time"

	"regionfast/internal/base/host"
)

// tempo is a host.Tempo that rests for one second in four, so that beats start and stop under load. The simulated
// network holds nothing back for it.
type tempo struct {
	host   host.Host
	period time.Duration
}

func (c *cluster) tempoOf(h host.Host) host.Tempo {
	if c.beat == 0 {
		return nil
	}
	return tempo{h, c.beat}
}

func (t tempo) Period() time.Duration {
	if t.host.Now()/second%4 == 0 {
		return 0
	}
	return t.period
}

func (tempo) EndBeat() {}
