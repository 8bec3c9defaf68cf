package plan_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqltest"
)

// notParts are the fields whose expressions a node need not list, each with the reason.
var notParts = map[string]string{
	"Update.Commute.Checks":      "they are the target's",
	"Update.Commute.Doubted":     "they are the target's",
	"Update.Commute.Adds.Bounds": "they are parts of the target's checks",
	"Update.Commute.Guards":      "they are parts of those, or of the scan's filter",
}

// partsCheck finds the expressions of nodes by reflection, and compares them with the nodes' Parts.
type partsCheck struct {
	mu       sync.Mutex
	seen     map[string]bool // the paths of fields that have held an expression
	unlisted map[string]bool
}

func (k *partsCheck) node(n exec.Node, done map[exec.Node]bool) {
	if done[n] {
		return
	}
	done[n] = true
	parts := n.Parts()
	listed := map[*exec.Expr]bool{}
	for _, e := range parts.Exprs {
		e.Walk(func(e *exec.Expr) bool {
			listed[e] = true
			if e.Op == exec.Query {
				k.node(e.Sub.Plan, done)
			}
			return true
		})
	}
	own := reflect.Indirect(reflect.ValueOf(n))
	k.fields(own, own.Type().Name(), listed)
	for _, input := range parts.Inputs {
		k.node(input, done)
	}
}

func (k *partsCheck) fields(v reflect.Value, path string, listed map[*exec.Expr]bool) {
	switch {
	case notParts[path] != "":
	case v.Kind() == reflect.Pointer && v.IsNil():
	case v.Type() == reflect.TypeFor[*exec.Expr]():
		k.seen[path] = true
		missed := func(e *exec.Expr) bool {
			return !listed[e] && e.Op != exec.Const && e.Op != exec.Param && len(e.Args) == 0
		}
		if e := (*exec.Expr)(v.UnsafePointer()); e.Contains(missed) {
			k.unlisted[path] = true
		}
	case v.Type().Implements(reflect.TypeFor[exec.Node]()):
	case v.Type() == reflect.TypeFor[*exec.Target](): // a table's own expressions read only the target's row
	case v.Kind() == reflect.Pointer:
		k.fields(v.Elem(), path, listed)
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array:
		for i := range v.Len() {
			k.fields(v.Index(i), path, listed)
		}
	case v.Kind() == reflect.Struct && v.Type().PkgPath() == reflect.TypeFor[exec.Plan]().PkgPath():
		for i := range v.NumField() {
			k.fields(v.Field(i), path+"."+v.Type().Field(i).Name, listed)
		}
	}
}

func playAll(t *testing.T, statements []string) {
	server, err := sqltest.StartServer(memkv.New())
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	client, err := sqltest.Connect(t.Context(), server.URL("admin"))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, statement := range statements {
		if _, err := client.Play(statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
}

func TestEveryNodeListsAllItsExpressions(t *testing.T) {
	slowtest.Skip(t)
	k := partsCheck{seen: map[string]bool{}, unlisted: map[string]bool{}}
	plan.Inspect(func(p *exec.Plan) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.node(p.Root, map[exec.Node]bool{})
	})
	paths, _ := filepath.Glob("../sqltest/testdata/*.sql")
	t.Run("scripts", func(t *testing.T) {
		for _, path := range paths {
			t.Run(filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				text, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				var statements []string
				for _, step := range sqltest.ParseScript(string(text)) {
					statements = append(statements, step.Input)
				}
				playAll(t, statements)
			})
		}
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	for path := range k.unlisted {
		t.Errorf("%s holds an expression that Parts does not list", path)
	}
	rare := []string{"Scan.Ranges.Like.Value", "Scan.Ranges.Bounds.Tie.Value", "Scan.Search.Arms.Ranges.Equal.Value"}
	if slices.ContainsFunc(rare, func(path string) bool { return !k.seen[path] }) {
		t.Errorf("the scripts do not reach all of %q", rare)
	}
}
