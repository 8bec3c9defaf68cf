package commit

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
)

func TestIDsAreUnique(t *testing.T) {
	c := New(t.Context(), Config{})
	if first, second := c.newAttempt(5), c.newAttempt(5); first.id == second.id {
		t.Error("a range would answer one attempt with the other's record")
	}
}

func TestExceptionsCoverEveryStragglerAndLeaveOutTheWidestGaps(t *testing.T) {
	var stragglers []*attempt
	for cluster := range base.Timestamp(3 * maxExceptions) {
		for i := range base.Timestamp(3) {
			stragglers = append(stragglers, &attempt{id: base.TxnID{Time: 100*cluster*cluster + i}})
		}
	}
	finished := liveness.Finished{Below: base.MaxTimestamp, Except: cover(stragglers)}
	if slices.ContainsFunc(stragglers, func(a *attempt) bool { return finished.Contains(a.id.Time) }) {
		t.Error("a straggler counts as finished")
	}
	inWidestGap := stragglers[len(stragglers)-1].id.Time - 50
	if len(finished.Except) != maxExceptions || !finished.Contains(inWidestGap) {
		t.Errorf("the exceptions are %v", finished.Except)
	}
}
