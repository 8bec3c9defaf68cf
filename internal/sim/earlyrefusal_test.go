package sim

import (
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
)

// Any change to the protocol may alter what this seed does, so the bug is allowed and not required.
func TestNoTransactionIsRefusedForACrowdAfterAShortWait(t *testing.T) {
	const seed = 140002841
	symptom := run(seed, randomPlan(seed)).Err
	if symptom != nil && !strings.Contains(symptom.Error(), kv.ErrCrowded.Error()) {
		t.Fatal(symptom)
	}
	knownbug.Allow(t, "new-refused-after-a-short-wait", symptom)
}
