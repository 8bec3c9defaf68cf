package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionfast/internal/disk/raftlog"
)

func filesOfRows(t *testing.T, n *testNode, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(n.Data, "n1", "rows", pattern))
	ok(t, err)
	return names
}

// forgetFlushes makes a log look as a version that kept no note of the flushes would have left it.
func forgetFlushes(t *testing.T, n *testNode) {
	log, err := raftlog.Open(raftlog.Options{Dir: filepath.Join(n.Data, "n1", "log")})
	ok(t, err)
	log.SetNote("rows flushed", nil)
	_, err = log.Sync()
	ok(t, err)
	ok(t, log.Close())
}

func TestDamagedRowsAreRefusedAndNothingIsDeleted(t *testing.T) {
	t.Parallel()
	sound := newTestNode(t, "").start().awaitReady()
	sound.expect("CREATE TABLE t AS SELECT g FROM generate_series(1, 1000) g", "")
	early, err := os.ReadFile(slices.Max(filesOfRows(t, sound, "MANIFEST-*")))
	ok(t, err)
	earlyFiles := filesOfRows(t, sound, "*.sst")
	// By the second checkpoint the log has been cut for the first.
	for checkpoints := 1; checkpoints <= 2; checkpoints++ {
		before := slices.Max(filesOfRows(t, sound, "*.sst"))
		sound.expect("INSERT INTO t VALUES (0)", "")
		eventually(t, func() error {
			if slices.Max(filesOfRows(t, sound, "*.sst")) == before {
				return fmt.Errorf("there has been no checkpoint %d", checkpoints)
			}
			return nil
		})
	}
	sound.stop()

	cut := func(n *testNode) { ok(t, os.Truncate(slices.Max(filesOfRows(t, n, "MANIFEST-*")), int64(len(early)))) }
	damages := map[string]func(*testNode){
		"a flipped bit": func(n *testNode) {
			name := slices.Max(filesOfRows(t, n, "MANIFEST-*"))
			content, err := os.ReadFile(name)
			ok(t, err)
			content[len(early)+12] ^= 4
			ok(t, os.WriteFile(name, content, 0o600))
		},
		"a short MANIFEST": cut,
		"no marker":        func(n *testNode) { ok(t, os.Remove(filesOfRows(t, n, "marker.manifest.*")[0])) },
		"older rows": func(n *testNode) {
			cut(n)
			for _, name := range filesOfRows(t, n, "*.sst")[len(earlyFiles):] {
				ok(t, os.Remove(name))
			}
		},
	}
	for name, damage := range damages {
		for _, noted := range []bool{true, false} {
			t.Logf("%s, with a note of the flushes: %t", name, noted)
			n := newTestNode(t, "")
			ok(t, os.CopyFS(n.Data, os.DirFS(sound.Data)))
			if !noted {
				forgetFlushes(t, n)
			}
			damage(n)
			before := filesOfRows(t, n, "*")
			fails(t, n.start().exit(), "is damaged")
			if after := filesOfRows(t, n, "*"); !slices.Equal(before, after) {
				t.Fatalf("the files %v have become %v", before, after)
			}
		}
	}
	sound.start().awaitReady().expect("SELECT count(*) FROM t", "1002")
}

func TestAFileThatCannotBeReadEndsTheNode(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "").start().awaitReady()
	n.stop()
	for _, suffix := range []string{".sst", "01.log"} {
		var said atomic.Pointer[error]
		n.Abort = func(why error) { said.CompareAndSwap(nil, &why) }
		n.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
		if err := n.start().exit(); said.Load() == nil {
			t.Fatalf("it is not aborted, and ends with %v", err)
		}
		fails(t, *said.Load(), suffix+": input/output error; empty "+n.Data)
	}
}
