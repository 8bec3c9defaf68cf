package sql

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestOneRoleCannotTakeAllTheMemoryForStatements(t *testing.T) {
	admin, _ := open(t, "CREATE USER hog")
	const large = "SELECT length(repeat('x', 4000000))"
	admin.must(large)
	hog := connectAs(t, admin.engine, "hog")
	hog.must("BEGIN")
	for i := range 200 {
		declare := fmt.Sprintf("SAVEPOINT s; DECLARE c%d CURSOR FOR SELECT repeat('x', 1000000), pg_sleep(0)", i)
		if strings.Contains(hog.ask("%s; MOVE c%d", declare, i), "ERROR") {
			break
		}
	}
	var symptom error
	if got := admin.ask(large); strings.Contains(got, "ERROR") {
		symptom = fmt.Errorf("beside one idle session of another role, a statement of 4 MB got %s", got)
	}
	knownbug.Expect(t, "K29", symptom)
}
