package sql

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestEveryCastRefusesAParameterThatIsTooLongForItsDomain(t *testing.T) {
	for _, cast := range []string{"ROW(1, $1)::amount", "currency($1)"} {
		c, _ := open(t, "CREATE DOMAIN currency AS char(3); CREATE TYPE amount AS (n int, c currency)",
			"PREPARE cast_it AS SELECT "+cast+"::text")
		var symptom error
		if answer := c.send(Request{Kind: Query, SQL: "EXECUTE cast_it('EURO')"}); strings.Contains(answer, "EUR") {
			symptom = errors.New(cast + " gave " + answer)
		}
		knownbug.Expect(t, "TV5", symptom)
	}
}
