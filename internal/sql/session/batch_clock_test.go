package session

import (
	"strings"
	"testing"

	"regionfast/internal/check/faketime"
)

// pipelined returns the answers to statements that are sent before one Sync.
func (c conn) pipelined(statements ...string) string {
	var requests []Request
	for _, sql := range statements {
		requests = append(requests, Request{Kind: Parse, SQL: sql}, Request{Kind: Bind}, Request{Kind: Execute})
	}
	return c.send(append(requests, Request{Kind: Sync})...)
}

func TestAShippedTransactionOfAPipelineHasItsOwnTime(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const stamp = "UPDATE stamps SET at = now() WHERE id = 1"
		c, db := open(t, "CREATE TABLE stamps (id int PRIMARY KEY, at timestamptz); INSERT INTO stamps VALUES (0, now()), (1, now())")
		executor := c.shipAll(stamp)
		executor.engine = newEngine(t, db, db)
		c.pipelined("BEGIN", "SELECT pg_sleep(3)", "COMMIT", stamp)
		c.expect("SELECT max(at) - min(at) >= '3s' FROM stamps", "t; SELECT 1")
	})
}

func TestAStatementOfAPipelineIsDatedAfterAWaitThatUsedNoTable(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t)
		got := c.pipelined("SELECT pg_sleep(3)", "SELECT 'after ' || (statement_timestamp() - now())")
		if !strings.Contains(got, "after 00:00:03") {
			t.Errorf("got %s", got)
		}
	})
}
