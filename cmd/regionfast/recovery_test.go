package main

import (
	"context"
	"io"
	"strings"
	"testing"
)

// Each of these starts nodes of its own.
func TestRecovery(t *testing.T) {
	binary := release(t, 0, 0)
	started := func(t *testing.T) *machine {
		m := newMachine(t, "east").start(binary)
		m.awaitAnswer("SELECT 1", "1")
		return m
	}
	t.Run("a restore does not leave the archive out unless told to", func(t *testing.T) {
		testArchiveLeftOut(t, started(t), started(t))
	})
}

func (m *machine) run(sql string) string {
	m.t.Helper()
	value, err := m.query(sql)
	must(m.t, err)
	return value
}

func testArchiveLeftOut(t *testing.T, source, target *machine) {
	place := t.TempDir()
	source.run("CREATE TABLE pay AS SELECT 1 AS id")
	must(t, execute(t, "backup "+place+" --host "+source.address()))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	archiver := rootCommand()
	archiver.SetArgs([]string{"archive", place, "--host", source.address()})
	archiver.SetOut(io.Discard)
	go func() { ended <- archiver.ExecuteContext(ctx) }()
	await(t, func() error { return execute(t, "backup verify "+place+" --backup 2") })
	source.run("INSERT INTO pay VALUES (2)")
	lsn := source.run("SELECT pg_current_wal_lsn()")
	await(t, func() error { return execute(t, "backup verify "+place+" --at "+lsn) })
	stop()
	must(t, <-ended)

	restore := "restore " + place + " --host " + target.address()
	table := "restore " + place + " --host " + source.address() + " --table pay --as old"
	for _, line := range []string{restore, table} {
		if err := execute(t, line); err == nil || !strings.Contains(err.Error(), "--at latest") {
			t.Fatalf("%s: got %v", line, err)
		}
	}
	must(t, execute(t, "backup verify "+place))
	must(t, execute(t, table+" --backup 2"))
	source.awaitAnswer("SELECT count(*) FROM old", "1")
	must(t, execute(t, restore+" --at latest"))
	target.awaitAnswer("SELECT count(*) FROM pay", "2")
}
