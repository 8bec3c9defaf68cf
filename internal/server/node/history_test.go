package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"regionfast/internal/server/admin"
)

func TestTheHistoryOfCommitsKeepsTheLastHour(t *testing.T) {
	var h commitHistory
	total := uint64(0)
	for period := range uint64(2 * admin.HistoryPeriods) {
		total += period
		h.endPeriod(admin.Period{Counts: []uint64{total}, Failures: 2 * total})
	}
	periods := h.read().Periods
	if len(periods) != admin.HistoryPeriods {
		t.Fatalf("it has %d periods, want %d", len(periods), admin.HistoryPeriods)
	}
	for age, period := range periods {
		if want := uint64(2*admin.HistoryPeriods - 1 - age); period.Counts[0] != want || period.Failures != 2*want {
			t.Fatalf("the period of age %d is %v, want %d commits and twice as many failures", age, period, want)
		}
	}
}

func TestTheConsoleKnowsOfCommitsFromBeforeItWasOpened(t *testing.T) {
	t.Parallel()
	const commits = 200
	nodes := threeRegions(t)
	nodes[0].run("CREATE TABLE t (id int PRIMARY KEY)")
	for _, n := range nodes[1:] {
		session := n.openSession()
		for i := range commits / 2 {
			session.ends(fmt.Sprintf("INSERT INTO t VALUES (%d)", int(n.id())*commits+i), "")
		}
	}
	eventually(t, func() error {
		response, err := http.Get("http://" + nodes[0].HTTP + "/api/report?history")
		ok(t, err)
		defer response.Body.Close()
		var reply struct{ Report admin.Report }
		ok(t, json.NewDecoder(response.Body).Decode(&reply))
		shown := uint64(0)
		for _, period := range reply.Report.History.Periods {
			for _, count := range period.Counts {
				shown += count
			}
		}
		if shown < commits {
			return fmt.Errorf("the history has %d commits, want the other nodes' %d", shown, commits)
		}
		return nil
	})
}
