package lint

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// numbersFile has a line for each kind, status, flag, command and port that is sent or stored: "type name number".
const numbersFile = "testdata/numbers.txt"

// These are in files that lay out bytes, but are never sent or stored.
const unsentTypes = "cluster/fork.Verdict network/transport.side"

// presentNumbers returns the number of each constant of an integer type, in the files that lay out bytes and in package
// host, by "type name".
func presentNumbers(t *testing.T) map[string]string {
	files, laysOut := map[string][]*ast.File{}, map[*ast.File]bool{}
	eachFile(t, func(_, path string, file *ast.File) {
		files[filepath.Dir(path)] = append(files[filepath.Dir(path)], file)
		laysOut[file] = among(onlyNumbers, path) || layout(path, file) != "" && !among(notOurs, path)
	})
	numbers := map[string]string{}
	for folder, files := range files {
		if !slices.ContainsFunc(files, func(file *ast.File) bool { return laysOut[file] }) {
			continue
		}
		// Such constants need no imports, so the errors for those do not matter.
		config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
		checked, _ := config.Check(folder, positions, files, nil)
		for _, name := range checked.Scope().Names() {
			c, ok := checked.Scope().Lookup(name).(*types.Const)
			if !ok || c.Val().Kind() != constant.Int || among(unsentTypes, c.Type().String()) {
				continue
			}
			declares := func(file *ast.File) bool { return laysOut[file] && file.Pos() <= c.Pos() && c.Pos() < file.End() }
			if _, named := c.Type().(*types.Named); named && slices.ContainsFunc(files, declares) {
				numbers[fmt.Sprint(c.Type(), " ", name)] = c.Val().String()
			}
		}
	}
	return numbers
}

// onlyNumbers is the files that lay out no bytes, but whose constants others send or store.
const onlyNumbers = "base/host/host.go kv/rpc/footprint.go"

func TestNumbersThatAreSentOrStoredNeverChange(t *testing.T) {
	text, err := os.ReadFile(numbersFile)
	if err != nil {
		t.Fatal(err)
	}
	unrecorded := presentNumbers(t)
	holders := map[string]string{} // by "type number"
	lines := slices.Collect(strings.Lines(string(text)))
	for _, line := range lines {
		var kind, name, number string
		if _, err := fmt.Sscan(line, &kind, &name, &number); err != nil {
			t.Fatalf("%s: %q: %v", numbersFile, line, err)
		}
		holders[kind+" "+number] = name
		if now, exists := unrecorded[kind+" "+name]; exists && now != number {
			t.Errorf("%s of %s was %s, and is now %s; other builds and stored data rely on the old number", name, kind, number, now)
		} else if !exists && name != "retired" {
			t.Errorf(`%s has no %s; give its line in %s the new name, or the name "retired"`, kind, name, numbersFile)
		}
		delete(unrecorded, kind+" "+name)
	}
	for _, constant := range slices.Sorted(maps.Keys(unrecorded)) {
		kind, name, _ := strings.Cut(constant, " ")
		if holder, taken := holders[kind+" "+unrecorded[constant]]; taken {
			t.Errorf("%s of %s takes the number of %s; give it one that has never been used", name, kind, holder)
		} else if *layoutsFlag == "" {
			t.Errorf("%s of %s is new; record it with: go test ./internal/check/lint -layouts=compatible", name, kind)
		}
		lines = append(lines, constant+" "+unrecorded[constant]+"\n")
	}
	if len(unrecorded) > 0 && !t.Failed() {
		slices.Sort(lines)
		if err := os.WriteFile(numbersFile, []byte(strings.Join(lines, "")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
