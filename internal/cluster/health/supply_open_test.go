package health

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
)

// All five nodes lose most of their CPU as one is cut off. That one still counts as live, and the word of another is
// a round late. journal/bugs/94960018/pa5-leases-pile-up.md describes this open bug.
func TestNoNodeIsStarvedByTheLastReportOfALostPeer(t *testing.T) {
	usual, choked := supplied(ms, 700*ms, 1000*ms), supplied(200*ms, 170*ms, 170*ms)
	coping := supplied(5*ms, 170*ms, 170*ms) // a peer's first round, before its queues have grown
	// reportAfter returns what a peer publishes so many rounds into the shortage.
	reportAfter := func(rounds int) Peer {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, usual, usual, ShortOfCPU)
		w.pass(time.Duration(min(rounds, 1))*round, coping, coping, ShortOfCPU)
		w.pass(time.Duration(rounds-1)*round, choked, choked, ShortOfCPU)
		return Peer{Live: true, Report: Report{Measures: w.measures()}}
	}
	shortFor := func(lost bool) (had time.Duration) {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, usual, usual, ShortOfCPU)
		for i := range window {
			peers := []Peer{reportAfter(i), reportAfter(i), reportAfter(i - 1), reportAfter(i)}
			if lost {
				peers[3] = reportAfter(0)
			}
			had += w.pass(round, choked, typical(peers), ShortOfCPU)
		}
		return had
	}
	if had := shortFor(false); had > 0 {
		t.Fatalf("with no peer lost, it was short of CPU for %v", had)
	}
	var symptom error
	if had := shortFor(true); had > 0 {
		symptom = fmt.Errorf("it called itself short of CPU for %v, although no peer had more", had)
	}
	knownbug.Expect(t, "PA5", symptom)
}
