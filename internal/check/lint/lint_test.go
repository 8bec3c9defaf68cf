package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// internal is the path from this package to the folder that holds all the others.
const internal = "../../"

// layers is read from the table in the architecture guide, top layer first. Each layer is a list of packages.
var layers = readLayers()

func readLayers() (layers [][]string) {
	guide, err := os.ReadFile(internal + "../docs/architecture.md")
	if err != nil {
		panic(err)
	}
	_, table, _ := strings.Cut(string(guide), "\n| Layer |")
	table, _, _ = strings.Cut(table, "\n\n")
	for _, row := range strings.Split(table, "\n")[2:] {
		cell := strings.Split(row, "|")[1]
		layers = append(layers, strings.Fields(strings.NewReplacer("`", "", ",", "").Replace(cell)))
	}
	return layers
}

// listed returns the entry of the table that covers a folder, which is the folder or its nearest listed parent, and
// that entry's layer. The layer is -1 if there is no such entry.
func listed(folder string) (entry string, layer int) {
	for entry = folder; entry != "."; entry = filepath.Dir(entry) {
		layer = slices.IndexFunc(layers, func(packages []string) bool { return slices.Contains(packages, entry) })
		if layer >= 0 {
			return entry, layer
		}
	}
	return folder, -1
}

// protocol is the packages that the simulator runs.
var protocol = strings.Fields(`server/core base/workerpool
	kv/txn kv/txn/commit kv/txn/buffer kv/txn/heat kv/txn/waits kv/txn/refusal kv/group
	kv/replica kv/route kv/ship kv/rpc kv/row kv/catchup kv/admission
	cluster/health cluster/detour cluster/membership cluster/placement cluster/directory cluster/liveness`)

// positions has the lines of the files that eachFile has parsed.
var positions = token.NewFileSet()

// eachFile calls fn for every file under internal that is not a test, with its package's entry in the table of layers.
func eachFile(t *testing.T, fn func(top, path string, file *ast.File)) {
	err := fs.WalkDir(os.DirFS(internal), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(positions, filepath.Join(internal, path), nil, parser.ParseComments)
		if err == nil {
			top, _ := listed(filepath.Dir(path))
			fn(top, path, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportsPointDown(t *testing.T) {
	eachFile(t, func(top, path string, file *ast.File) {
		_, layer := listed(top)
		if layer < 0 {
			t.Errorf("%s: add package %s to the table of layers in docs/architecture.md", path, top)
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "regionfast/internal/")
			other, otherLayer := listed(imported)
			switch {
			case !ours || other == top || file.Name.Name == "sqltest": // which is a test's server and client
			case otherLayer <= layer:
				t.Errorf("%s imports %s, which is not below it; pass in a function or an interface", path, imported)
			case top == "sql" && slices.Contains(protocol, other) && other != "kv/row":
				t.Errorf("%s imports %s; SQL knows transactions through package kv, and nothing of ranges", path, imported)
			case top == "lab" && (slices.Contains(protocol, other) || other == "server/node" || other == "sql"):
				t.Errorf("%s imports %s; the lab sees nodes only from outside", path, imported)
			}
		}
	})
}

func TestProtocolCodeAsksItsHost(t *testing.T) {
	eachFile(t, func(top, path string, file *ast.File) {
		if !slices.Contains(protocol, top) {
			return
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
				t.Errorf("%s has a goroutine or a channel; use host.Go and host.Signal, which the simulator can drive", path)
			case *ast.SelectorExpr:
				if pkg, ok := n.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(strings.Fields("Now Since Until Sleep After AfterFunc NewTimer NewTicker Tick"), n.Sel.Name) {
					t.Errorf("%s calls time.%s; use the host's clock", path, n.Sel.Name)
				}
			}
			return true
		})
	})
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	documented := map[string]bool{}
	eachFile(t, func(_, path string, file *ast.File) {
		documented[filepath.Dir(path)] = documented[filepath.Dir(path)] || file.Doc != nil
	})
	for dir, ok := range documented {
		if !ok {
			t.Errorf("%s has no package comment", dir)
		}
	}
}

func TestJournalIndexNamesEveryEntry(t *testing.T) {
	index, err := os.ReadFile("../../../journal/README.md")
	entries, _ := filepath.Glob("../../../journal/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if name := filepath.Base(entry); name != "README.md" && !strings.Contains(string(index), "("+name+")") {
			t.Errorf("journal/README.md does not link to %s", name)
		}
	}
}
