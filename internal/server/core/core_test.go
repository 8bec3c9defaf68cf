package core

import (
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/kv/replica"
)

func TestNodesWithLimitsOfTheirOwnCheckpointOutOfStep(t *testing.T) {
	limits := replica.DefaultLimits
	limits.LogBytes++ // as a server passes them
	intervals := map[time.Duration]bool{}
	for range 5 {
		cfg := Config{Host: new(host.Machine), Limits: limits}
		cfg.setDefaults()
		if got := cfg.Limits.Checkpoints; got < limits.Checkpoints || got > limits.Checkpoints*5/4 {
			t.Errorf("checkpoints are %v apart, want up to a quarter more than %v", got, limits.Checkpoints)
		}
		intervals[cfg.Limits.Checkpoints] = true
	}
	if len(intervals) < 4 {
		t.Errorf("five nodes checkpoint at the intervals %v", intervals)
	}
}
