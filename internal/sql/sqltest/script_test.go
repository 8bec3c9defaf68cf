package sqltest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/memkv"
)

func serve(t testing.TB, store *memkv.DB) *Server {
	server, err := StartServer(store)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return server
}

func connect(t testing.TB, server *Server, user string) *Client {
	client, err := Connect(t.Context(), server.URL(user))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func scripts(t testing.TB) map[string][]Step {
	paths, _ := filepath.Glob("testdata/*.sql")
	if len(paths) == 0 {
		t.Fatal("no scripts")
	}
	byPath := map[string][]Step{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		byPath[path] = ParseScript(string(text))
	}
	return byPath
}

func TestScripts(t *testing.T) {
	for path, steps := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			replay(t, connect(t, serve(t, memkv.New()), "admin"), path, steps, func(Step) {})
		})
	}
}

// replay compares the answers to a script with the recorded ones. It calls after when it has played each step.
func replay(t *testing.T, client *Client, path string, steps []Step, after func(Step)) {
	for _, step := range steps {
		got, err := client.Play(step.Input)
		if err != nil {
			t.Fatalf("%s:%d: %s\n%v", path, step.Line, step.Input, err)
		}
		if !slices.Equal(got, step.Output) {
			t.Errorf("%s:%d: %s\n got: %s %s\nwant: %s", path, step.Line, step.Input,
				strings.Join(got, " ¶ "), client.Message, strings.Join(step.Output, " ¶ "))
		}
		after(step)
	}
}

// The scripts get PostgreSQL's answers too when each table is interleaved with all the others that it can be.
func TestScriptsWithTablesPlacedTogether(t *testing.T) {
	slowtest.Skip(t)
	const unplaced = `SELECT indrelid::regclass::text FROM pg_index WHERE indisprimary AND indrelid >= 16384
		AND indrelid::regclass::text NOT IN (SELECT table_name FROM regionfast.table_groups) ORDER BY indrelid`
	placed := 0
	for path, steps := range scripts(t) {
		server := serve(t, memkv.New())
		client, placer := connect(t, server, "admin"), connect(t, server, "admin")
		created := false
		replay(t, client, path, steps, func(step Step) {
			created = created || strings.Contains(step.Input, "PRIMARY KEY")
			if !created || client.InTransaction {
				return
			}
			created = false
			answer, err := placer.Play(unplaced)
			if err != nil || placer.Message != "" {
				t.Fatal(err, placer.Message)
			}
			tables := answer[1 : len(answer)-1]
			for i, table := range tables {
				join := func(older string) bool {
					_, err := placer.Play(fmt.Sprintf("SELECT regionfast.place_with($$%s$$, $$%s$$)", table, older))
					return err == nil && placer.Message == ""
				}
				if slices.ContainsFunc(tables[:i], join) {
					placed++
				}
			}
		})
	}
	if placed < 30 {
		t.Errorf("only %d tables were placed with others", placed)
	}
}
