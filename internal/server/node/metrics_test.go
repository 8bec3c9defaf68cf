package node

import (
	"regexp"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestMetricsAreInBaseUnits(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	_, page := get(plainClient, "http://"+n.HTTP+"/metrics")
	if !strings.Contains(page, "\nregionfast_queue_delay_seconds ") {
		t.Error("the delay of the queues is missing")
	}
	otherUnit := regexp.MustCompile(`(?m)^regionfast_\w*(nano|micro|milli|kilo|mega|_ms\b|_minutes|_percent)\w*`)
	for _, name := range otherUnit.FindAllString(page, -1) {
		t.Errorf("%s is not in seconds, bytes or another base unit", name)
	}
}
