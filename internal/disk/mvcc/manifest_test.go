package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each Open begins a new MANIFEST.
func TestAStoreOpensWhicheverOfItsNewNamesALossOfPowerKeeps(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	fill(t, s, 0, 10, 1)
	must(t, s.Flush())
	must(t, s.Close())

	var left []*vfs.MemFS
	half := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 0))}
	s = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for i := 0; i < 16 && op.Kind == errorfs.OpFileSync; i++ {
			left = append(left, disk.CrashClone(half))
		}
		return nil
	})))
	must(t, s.Close())
	for _, fs := range left {
		s := open(t, fs)
		if n := countVersions(t, s); n != 10 {
			t.Errorf("%d rows are left", n)
		}
		must(t, s.Close())
	}
}

func TestAManifestThatIsDamagedBeforeAMergeIsNamed(t *testing.T) {
	const manifest = "rows/MANIFEST-000001"
	fs := vfs.NewMem()
	s := open(t, fs)
	fill(t, s, 0, 10, 1)
	must(t, s.Flush())
	before, err := fs.Stat(manifest)
	must(t, err)
	offset := before.Size() + 12
	compact(t, s)
	must(t, s.Close())
	file, err := fs.OpenReadWrite(manifest, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	must(t, errors.Join(err, file.Close()))
	if _, err := Inspect(Options{FS: fs, Dir: "rows"}); !strings.Contains(fmt.Sprint(err), manifest+" is damaged") {
		t.Errorf("Inspect gives %v", err)
	}
}
