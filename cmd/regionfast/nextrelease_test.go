package main

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"regionfast/internal/base/version"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/lab/testbinary"
)

// sources is changed copies of files, by their paths under internal.
type sources struct {
	t     *testing.T
	files map[string]string
}

func (s sources) text(file string) string {
	if _, ok := s.files[file]; !ok {
		source, err := os.ReadFile("../../internal/" + file)
		must(s.t, err)
		s.files[file] = string(source)
	}
	return s.files[file]
}

func (s sources) replace(file, old, new string) {
	if strings.Count(s.text(file), old) != 1 {
		s.t.Fatalf("%s no longer has %q just once", file, old)
	}
	s.files[file] = strings.Replace(s.text(file), old, new, 1)
}

func (s sources) insertBefore(file, line, addition string) { s.replace(file, line, addition+"\n"+line) }

func (s sources) setConstant(file, name string, value int) {
	constant := regexp.MustCompile(`(\t` + name + `\b.* = )\d+`)
	s.files[file] = constant.ReplaceAllString(s.text(file), fmt.Sprint("${1}", value))
}

func (s sources) constant(file, name string) int {
	found := regexp.MustCompile(`\t` + name + `\b.* = (\d+)`).FindStringSubmatch(s.text(file))
	if found == nil {
		s.t.Fatalf("%s no longer has %s", file, name)
	}
	value, _ := strconv.Atoi(found[1])
	return value
}

// release builds a binary whose versions and disk formats run from oldest to newest, counted from this one's newest.
func release(t *testing.T, oldest, newest int) string {
	s := sources{t, map[string]string{}}
	for name, step := range map[string]int{"Oldest": oldest, "Newest": newest} {
		s.setConstant("base/version/version.go", name, int(version.Newest)+step)
		s.setConstant("disk/datadir/datadir.go", name+"Format", datadir.NewestFormat+step)
	}
	if newest > 0 {
		s.changeFrames()
		s.addFeatures()
		s.changeBackups()
		s.changeExpressions()
	}
	dir, replace := t.TempDir(), map[string]string{}
	for file, text := range s.files {
		path, _ := filepath.Abs("../../internal/" + file)
		replace[path] = filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		must(t, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	must(t, os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	return testbinary.Build(t, "-buildvcs=false", "-ldflags=-s", "-overlay", dir+"/overlay.json")
}

var nextRelease = flag.String("next-release", "", "have TestBuildTheNextRelease write that binary to this `file`")

// This is for 'regionfast bench upgrade --new'.
func TestBuildTheNextRelease(t *testing.T) {
	if *nextRelease == "" {
		t.Skip("it needs -next-release")
	}
	binary, err := os.ReadFile(release(t, 0, 1))
	must(t, err)
	must(t, os.WriteFile(*nextRelease, binary, 0o755))
}

// changeFrames gives the next protocol a layout of its own: two fields of every frame's header change places. A node
// that used it with an older peer, or did not with a newer, would have each of its frames refused.
func (s sources) changeFrames() {
	swap := func(header string) string {
		return fmt.Sprintf("if h := %s; c.version > %d && len(h) >= headerSize { for i := 4; i < 8; i++ "+
			"{ h[i], h[i+4] = h[i+4], h[i] } }", header, version.Newest)
	}
	const peek = "func() []byte { h, _ := r.Peek(headerSize); return h }()"
	s.insertBefore("network/transport/write.go", "size += len(f)", swap("f"))
	s.insertBefore("network/transport/connection.go", "if _, err := c.conn.Write(receipt)", swap("receipt"))
	s.insertBefore("network/transport/connection.go", "f, err = readFrame(r)", swap(peek))
}

// changeBackups gives the next release formats of backups and of the archive that this one refuses.
func (s sources) changeBackups() {
	const file = "server/backup/formats.go"
	for newest, previous := range map[string]string{"newestFormat": "previousFormat", "segmentFormat": "previousSegmentFormat"} {
		s.setConstant(file, previous, s.constant(file, newest))
		s.setConstant(file, newest, s.constant(file, newest)+1)
	}
}

// changeExpressions gives the next release other time zones, in which Tokyo keeps Honolulu's time, and another revision,
// in which the result of reverse ends in an exclamation mark.
func (s sources) changeExpressions() {
	const zones, versions = "sql/types/datetime/zoneinfo.zip", "base/exprversion/exprversion.go"
	present, err := zip.NewReader(strings.NewReader(s.text(zones)), int64(len(s.text(zones))))
	must(s.t, err)
	var zipped strings.Builder
	next := zip.NewWriter(&zipped)
	for _, file := range present.File {
		data, err := fs.ReadFile(present, strings.Replace(file.Name, "Asia/Tokyo", "Pacific/Honolulu", 1))
		must(s.t, err)
		to, err := next.Create(file.Name)
		must(s.t, err)
		to.Write(data)
	}
	must(s.t, next.Close())
	s.files["sql/types/datetime/zoneinfo_previous.zip"] = s.text(zones)
	s.files[zones] = zipped.String()

	s.replace(versions, "Version{previousRevision, previousZones,", "Version{Revision, Zones,")
	s.replace(versions, "Current  = Version{Revision, Zones,", `Current = Version{Revision + 1, "next",`)
	s.replace("sql/builtin/text.go", `pure1("reverse", text, text, func(s string) string {`, `
		func(name string, _, _ any, reverse func(string) string) aliases {
			return define(name, of(types.Text), types.Text, func(env *env, a []value) (value, error) {
				return text.put(reverse(a[0].Str()) + []string{"!", ""}[env.Rules])
			})
		}("reverse", text, text, func(s string) string {`)
}

// A node of the next release prints these when it first reads a new message, and a new command. A table that has the new
// field of the catalog shows the third as its comment.
const newMessage, newCommand, newField = "read a new message", "read a new command", "has a new field"

// addFeatures gives the next release new forms of what every payment needs, each of which this release cannot read. To
// keep the changes short, they find the gate in a variable of the process.
func (s sources) addFeatures() {
	const gateFile = "base/version/version.go"
	s.insertBefore(gateFile, "	g.active.Store(int64(cfg.Stored))", "process.Store(g)")
	s.files[gateFile] += fmt.Sprintf(`
		var process atomic.Pointer[Gate]
		var said sync.Map
		func AllowsNext() bool { return process.Load() != nil && process.Load().Allows(%d) }
		func Say(what string) { if _, again := said.LoadOrStore(what, true); !again { print(what + "\n") } }
	`, version.Newest+1)
	for _, file := range []string{
		"kv/replica/wire/typed.go", "kv/replica/arrivals.go", "kv/replica/state/command.go", "sql/catalog/store.go",
	} {
		s.replace(file, "import (", `import ( "regionfast/internal/base/version"`)
	}

	// An acknowledgement is of kind 100, and has another field.
	s.insertBefore("kv/replica/wire/typed.go", "	a.Address.code(c, AckKind)",
		"if !c.Reading() && version.AllowsNext() { c.Put([]byte{100, 7}) }")
	s.insertBefore("kv/replica/arrivals.go", "	codec.Uint(c, &a.kind)",
		fmt.Sprintf("if c.More() && c.Rest()[0] == 100 { version.Say(%q); codec.Uint(c, new(int)); codec.Uint(c, new(int)) }", newMessage))

	// An outcome is a command of kind 100.
	s.replace("kv/replica/state/command.go", "	codec.Uint(c, &m.Kind)", fmt.Sprintf(`
		kind := m.Kind
		if kind == Resolve && version.AllowsNext() { kind = 100 }
		codec.Uint(c, &kind)
		if c.Reading() { m.Kind = kind }
		if c.Reading() && kind == 100 { version.Say(%q); m.Kind = Resolve }`, newCommand))
	s.replace("kv/replica/state/command.go", "case Prepare, Resolve,", "case 100, Prepare, Resolve,")
	s.replace("kv/replica/storage/entries.go", "state.Kind(e.Data[0]) == kind",
		"(state.Kind(e.Data[0]) == kind || e.Data[0] == 100 && kind == state.Resolve)")

	s.replace("sql/catalog/store.go", "type stored struct {", "type stored struct { Next bool `json:\",omitempty\"`")
	s.insertBefore("sql/catalog/store.go", "		o.Expressions = exprversion.", "o.Next = version.AllowsNext()")
	s.insertBefore("sql/catalog/store.go", "			o.Table.revision = o.Revision",
		fmt.Sprintf("if o.Next { o.Table.Comment = %q }", newField))
}
