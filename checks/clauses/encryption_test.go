package clauses

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/lab/localcluster"
)

// describeFolder lists a folder's files, with their sizes, times and checksums.
func describeFolder(t *testing.T, dir string) string {
	var list strings.Builder
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			fmt.Fprintln(&list, path)
			return err
		}
		data, err := os.ReadFile(path)
		fmt.Fprintf(&list, "%s %d %d %.6x\n", path, info.Size(), info.ModTime().UnixNano(), sha256.Sum256(data))
		return err
	}))
	return list.String()
}

// plainFiles returns the files of a folder that show a secret, or that can be compressed, which ciphertext cannot.
// Zeros are space that is yet to be written. Files may come and go meanwhile.
func plainFiles(dir, secret string) (plain []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		shows := bytes.Contains(data, []byte(secret))
		data = bytes.ReplaceAll(data[:min(len(data), 1<<20)], []byte{0}, nil)
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.BestSpeed)
		w.Write(data)
		w.Close()
		if shows || packed.Len()+512 < len(data)*9/10 {
			plain = append(plain, path)
		}
		return nil
	})
	return slices.DeleteFunc(plain, func(path string) bool { return filepath.Base(path) == "identity.json" })
}

// storeSecret puts a secret in names, keys, values, an index and a routine.
func storeSecret(t *testing.T, dsn, secret string, rows int) {
	ask(t, dsn, fmt.Sprintf(`CREATE TABLE t%[1]s (k text PRIMARY KEY, v text UNIQUE, pad text);
		CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$ SELECT '%[1]s' $$`, secret),
		fmt.Sprintf("SELECT regionfast.split_at('t%[1]s', '%[1]s5')", secret),
		fmt.Sprintf(`INSERT INTO t%[1]s SELECT '%[1]s' || i, '%[1]s' || -i, repeat(md5(i::text), 8)
			FROM generate_series(1, %[2]d) i`, secret, rows))
}

func TestD86AFolderIsEncrypted(t *testing.T) {
	program := binary(t)
	secret := strings.ToLower(rand.Text())
	key, wrong := t.TempDir()+"/key", t.TempDir()+"/key"
	mustCommand(t, program, "key", "new", key)
	mustCommand(t, program, "key", "new", wrong)

	control := newSingle(t)
	control.serve(program)
	storeSecret(t, control.dsn("admin"), secret, 10)
	control.stop(syscall.SIGKILL)
	if len(plainFiles(control.data(), secret)) == 0 {
		t.Fatal("the search finds nothing in a folder that is plain")
	}
	control.refuses(program, "--encryption-key", key)

	s := newSingle(t)
	s.serve(program, "--encryption-key", key)
	storeSecret(t, s.dsn("admin"), secret, 2000)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		s.stop(signal)
		if plain := plainFiles(s.dir, secret); len(plain) > 1 || len(plain) == 1 && filepath.Base(plain[0]) != "log" {
			t.Errorf("after %v these are plain: %v", signal, plain)
		}
		s.refuses(program)
		s.refuses(program, "--encryption-key", wrong)
		s.refuses(program, "--encryption-key", os.DevNull)
		s.refuses(program, "--encryption-key", key+".missing")
		s.serve(program, "--encryption-key", key)
		expect(t, s.dsn("admin"), "SELECT count(*) FROM t"+secret, "2000")
	}
}

// The folder and the temporary files of a node are searched over and over, while it is rebuilt from plain nodes.
func TestD86ReceivedDataIsEncrypted(t *testing.T) {
	needSlow(t)
	program := binary(t)
	temporary := t.TempDir()
	c := fiveRegions(t, localcluster.Config{Binary: program, Env: []string{"TMPDIR=" + temporary}})
	secret := strings.ToLower(rand.Text())
	key := t.TempDir() + "/key"
	mustCommand(t, program, "key", "new", key)
	storeSecret(t, c.Nodes[0].DSN(), secret, 60000)
	must(t, c.Settle(bounded(t)))
	n := c.Nodes[1]
	n.Kill()
	must(t, n.Wipe())
	n.SetFlags("--encryption-key", key, "--catch-up-rate", "2MiB")

	var search sync.WaitGroup
	defer search.Wait()
	done := make(chan struct{})
	defer close(done)
	search.Go(func() {
		for {
			if plain := append(plainFiles(n.DataDir(), secret), plainFiles(temporary, secret)...); len(plain) > 0 {
				t.Errorf("these are plain: %v", plain)
				return
			}
			select {
			case <-done:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	})
	must(t, n.Start())
	time.Sleep(8 * time.Second)
	n.Kill()
	restart(t, c, n)
	ask(t, c.Nodes[0].DSN(), fmt.Sprintf("UPDATE t%[1]s SET pad = '%[1]s' WHERE k < '%[1]s2'", secret))
	expect(t, n.DSN(), "SET regionfast.max_staleness = '5s'; SELECT count(*) FROM t"+secret, "60000")
	time.Sleep(3 * time.Second)
}
