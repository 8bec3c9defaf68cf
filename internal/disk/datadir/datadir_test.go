package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// used returns the open folder of a node that has served.
func used(t *testing.T) *Dir {
	d, err := Open(filepath.Join(t.TempDir(), "data"))
	ok(t, err)
	t.Cleanup(d.Close)
	ok(t, d.Save(Identity{Cluster: "c", Node: 7, Region: "east", Served: true}))
	ok(t, d.Prepare())
	ok(t, os.WriteFile(d.LogDir()+"/segment", nil, 0o600))
	ok(t, os.WriteFile(d.RowsDir()+"/table", nil, 0o600))
	return d
}

func TestUnusableFolderIsRefused(t *testing.T) {
	identity := func(text string) func(*Dir) error {
		return func(d *Dir) error { return os.WriteFile(d.Path+"/identity.json", []byte(text), 0o600) }
	}
	for says, spoil := range map[string]func(*Dir) error{
		"use a newer one":                   identity(`{"Format": 99, "Node": "of another type"}`),
		"one release at a time":             identity(`{"Format": 0}`),
		"take a backup with the old binary": identity(`{"Format": 10}`),
		"if other nodes are serving":        identity(`{"Format": 13, "Clus`),
		"is damaged":                        identity(`{"Format": 1, "Clus`),
		"but no identity.json":              func(d *Dir) error { return os.Remove(d.Path + "/identity.json") },
		"log is missing":                    func(d *Dir) error { return os.RemoveAll(d.LogDir()) },
		"rows is missing":                   func(d *Dir) error { return os.Remove(d.RowsDir() + "/table") },
	} {
		d := used(t)
		d.Close()
		ok(t, spoil(d))
		if _, err := Open(d.Path); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

func TestEveryFlippedBitOfTheIdentityIsNoticed(t *testing.T) {
	d := used(t)
	whole, err := os.ReadFile(d.Path + "/identity.json")
	ok(t, err)
	for bit := range 8 * len(whole) {
		whole[bit/8] ^= 1 << (bit % 8)
		ok(t, os.WriteFile(d.Path+"/identity.json", whole, 0o600))
		if err := d.readIdentity(); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("%s: %v", whole, err)
		}
		whole[bit/8] ^= 1 << (bit % 8)
	}
}

func TestOneProcessAtATime(t *testing.T) {
	d := used(t)
	if _, err := Open(d.Path); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatal(err)
	}
	d.Close()
	again, err := Open(d.Path)
	ok(t, err)
	defer again.Close()
	if again.Identity.Node != 7 {
		t.Fatalf("%+v", again.Identity)
	}
}

func TestRetiredFolderIsEmptyAndKeepsItsData(t *testing.T) {
	d := used(t)
	old := d.RowsDir() + "/table"
	ok(t, d.SetAside())
	d.Close()
	d, err := Open(d.Path)
	ok(t, err)
	defer d.Close()
	if _, err := os.Stat(old); err != nil || d.Identity != nil {
		t.Fatal(err, d.Identity)
	}
	if d.Save(Identity{Cluster: "another", Node: 7}) == nil {
		t.Fatal("a new node took over the old one's data")
	}
	ok(t, d.Save(Identity{Cluster: "c", Node: 8}))
}

func TestDiskFillsAndEmpties(t *testing.T) {
	d := used(t)
	g := d.Guard(4000) // so the reserve is 1,000
	for _, step := range []struct {
		free          int64
		full, ballast bool
	}{{5000, false, true}, {1500, false, true}, {900, true, true}, {100, true, false}, {1500, true, false}, {2500, false, true}} {
		var full bool
		for range roomyChecks {
			full = g.Check(Space{Free: step.free, Total: 1 << 30})
		}
		if _, err := os.Stat(d.Path + "/ballast"); full != step.full || (err == nil) != step.ballast {
			t.Errorf("%+v: full is %v, and the ballast: %v", step, full, err)
		}
	}
}
