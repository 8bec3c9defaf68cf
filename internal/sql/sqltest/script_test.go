package sqltest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
			client := connect(t, serve(t, memkv.New()), "admin")
			for _, step := range steps {
				got, err := client.Play(step.Input)
				if err != nil {
					t.Fatalf("%s:%d: %s\n%v", path, step.Line, step.Input, err)
				}
				if !slices.Equal(got, step.Output) {
					t.Errorf("%s:%d: %s\n got: %s %s\nwant: %s", path, step.Line, step.Input,
						strings.Join(got, " ¶ "), client.Message, strings.Join(step.Output, " ¶ "))
				}
			}
		})
	}
}
