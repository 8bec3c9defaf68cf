package node

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// The lag of a hold falls to zero when it lapses, so the alert on the lag ends just when the history is lost.
func TestAnAlertWatchesEachCountOfLapsedHolds(t *testing.T) {
	rules, err := os.ReadFile("../../../docs/deploy/alerts.yml")
	ok(t, err)
	for _, metric := range []string{"regionfast_slots_lapsed", "regionfast_archives_lapsed"} {
		if !regexp.MustCompile(`expr: .*` + metric + `\) > 0`).Match(rules) {
			t.Errorf("no alert fires when %s is above zero", metric)
		}
	}
}

func TestAlertsFireOnTheirScrapes(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("this test needs Prometheus's promtool")
	}
	if out, err := exec.Command(promtool, "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
