package parse

import (
	"strings"
	"testing"

	"regionfast/internal/sql/sqlerr"
)

func TestTheCopiesOfASourceForSeveralColumnsAreCounted(t *testing.T) {
	nest := func(levels int, set, end string) string {
		return strings.Repeat("WITH a AS (UPDATE t "+set, levels) + "SELECT 1" + strings.Repeat(end+") SELECT 1", levels)
	}
	for set, end := range map[string]string{
		"SET (a,b,c,d) = (":                          ")",
		"set x = 1, (a,b,c,d) /* */ = (":             "), y = 2",
		"SET (a,b[1],c.x,d)--\n= ARRAY[1, (":         ")]",
		"SET (a,b,c,d) = t.where IS DISTINCT FROM (": ")",
	} {
		if footprint := Footprint(nest(6, set, end)); footprint < 4096*bytesPerToken {
			t.Fatalf("%s: 4,096 copies are counted as %d bytes", set, footprint)
		}
		_, err := Statements(nest(40, set, end))
		if err == nil || sqlerr.From(err).Code != sqlerr.ProgramLimitExceeded {
			t.Errorf("%s: 40 levels gave %v", set, err)
		}
	}
	ordinary := "UPDATE t SET (a, b) = (SELECT 1, 2), c = 3 WHERE (d, e) = (4, 5); SELECT 6, (7, 8) = (9, 10)"
	if footprint := Footprint(ordinary); footprint > 20<<10 {
		t.Errorf("an ordinary statement is counted as %d bytes", footprint)
	}
}
