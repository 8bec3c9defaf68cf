package clauses

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Each file of a full and an incremental backup is in turn damaged, cut short and removed. Then `backup verify` must
// fail, and so must a restore, with no table to show for it. That is done to a plain place, and to an encrypted one.
func TestD48D49D87APlaceIsNotTrusted(t *testing.T) {
	needSlow(t)
	program := binary(t)
	secret := strings.ToLower(rand.Text())
	key := t.TempDir() + "/key"
	mustCommand(t, program, "key", "new", key)
	for _, flags := range [][]string{nil, {"--encryption-key", key}} {
		place := t.TempDir() + "/place"
		source, target := newSingle(t), newSingle(t)
		source.serve(program)
		target.serve(program)
		run := func(s *single, args ...string) error {
			if s != nil {
				args = append(args, "--insecure", "--host", s.ip+":7400")
			}
			_, err := command(program, append(args, flags...)...)
			return err
		}
		storeSecret(t, source.dsn("admin"), secret, 2000)
		must(t, run(source, "backup", place))
		ask(t, source.dsn("admin"), "DELETE FROM t"+secret+" WHERE k LIKE '%7'")
		must(t, run(source, "backup", place, "--incremental"))
		if run(target, "backup", place) == nil {
			t.Error("another cluster's backup was taken into the place")
		}
		if flags != nil {
			mustCommand(t, program, "key", "rotate", key)
			must(t, run(nil, "backup", "rotate", place))
			mustCommand(t, program, "key", "retire", key)
			if plain := plainFiles(place, secret); len(plain) > 0 {
				t.Errorf("these are plain: %v", plain)
			}
		}
		// These only claim a backup's number. The last restore shows that they are not needed.
		must(t, os.Remove(place+"/000001/begun"))
		must(t, os.WriteFile(place+"/000002/begun", []byte("damaged"), 0o600))
		must(t, run(nil, "backup", "verify", place, "--backup", "2"))
		must(t, filepath.WalkDir(place, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.Contains(path, "place/0") || entry.Name() == "begun" {
				return err
			}
			sound := readFile(t, path)
			flipped := append([]byte(nil), sound...)
			flipped[len(flipped)/2] ^= 1
			for harm, data := range map[string][]byte{"damaged": flipped, "cut short": sound[:len(sound)/2], "gone": nil} {
				must(t, os.Remove(path))
				if data != nil {
					must(t, os.WriteFile(path, data, 0o600))
				}
				if run(nil, "backup", "verify", place, "--backup", "2") == nil {
					t.Errorf("verify passes though %s is %s", path, harm)
				} else if run(target, "restore", place, "--backup", "2") == nil {
					t.Fatalf("a restore passes though %s is %s", path, harm)
				}
				expect(t, target.dsn("admin"), "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", "0")
				must(t, os.WriteFile(path, sound, 0o600))
			}
			return nil
		}))
		must(t, run(target, "restore", place))
		expect(t, target.dsn("admin"), "SELECT count(*) FROM t"+secret, "1800")
	}
}
