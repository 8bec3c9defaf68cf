package node

import (
	"strings"
	"testing"
)

func TestOnlyALongStatementIsBulkWork(t *testing.T) {
	n := newTestNode(t, "us-east").start().awaitReady()
	hasPaid := func() bool {
		_, page := get(plainClient, "http://"+n.HTTP+"/metrics?scope=node")
		return !strings.Contains(page, "regionfast_statement_cpu_seconds_total 0\n")
	}
	n.expect("SELECT count(*) FROM generate_series(1, 20), pg_sleep(0.05)", "20")
	if hasPaid() {
		t.Error("a short statement that waits was bulk work")
	}
	n.expect("SELECT count(*) FROM generate_series(1, 3000000)", "3000000")
	if !hasPaid() {
		t.Error("a long statement was no bulk work")
	}
}
