package mvcc

import (
	"math/rand/v2"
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
