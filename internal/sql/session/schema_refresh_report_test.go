package session

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestAReportThatBeginsDuringARefreshCanReadTheView(t *testing.T) {
	var symptom error
	atEachStep(t, "REFRESH MATERIALIZED VIEW CONCURRENTLY total", func(report conn) (meddle, check func()) {
		meddle = func() { report.must("BEGIN READ ONLY", "SELECT count(*) FROM pay") }
		return meddle, func() {
			connect(t, report.engine).must("INSERT INTO pay VALUES (1)")
			report.must("SET lock_timeout = 0")
			if got := report.ask("SELECT n FROM total"); strings.HasSuffix(got, "ERROR 40001") {
				symptom = errors.New("a read-only report got 40001 from the view")
			} else if strings.Contains(got, "ERROR") {
				t.Errorf("the view gave %s", got)
			}
		}
	})
	knownbug.Expect(t, "TI3", symptom)
}
