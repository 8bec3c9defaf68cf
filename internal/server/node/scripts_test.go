package node

import (
	"os"
	"slices"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sql/sqltest"
)

// Package sqltest plays its scripts over a store in memory. These rest on how the real store keeps its writes.
func TestScriptsOfOwnWritesOnANode(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	for _, name := range []string{"own_writes.sql", "trigger_writes_own_table.sql", "volatile_function_in_cursor.sql"} {
		t.Run(name, func(t *testing.T) { playOnANode(t, name) })
	}
}

func playOnANode(t *testing.T, script string) {
	t.Parallel()
	text, err := os.ReadFile("../../sql/sqltest/testdata/" + script)
	ok(t, err)
	n := newTestNode(t, "east").start().awaitReady()
	client, err := sqltest.Connect(t.Context(), "postgres://admin@"+n.SQL+"/regionfast?sslmode=disable")
	ok(t, err)
	defer client.Close()
	for _, step := range sqltest.ParseScript(string(text)) {
		got, err := client.Play(step.Input)
		ok(t, err)
		if !slices.Equal(got, step.Output) {
			t.Errorf("line %d: %s\n got: %q %s\nwant: %q", step.Line, step.Input, got, client.Message, step.Output)
		}
	}
}
