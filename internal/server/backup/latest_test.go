package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The archive ends at 60 s.
func TestLatestDoesNotPassOverADamagedBackupThatMayBeLater(t *testing.T) {
	damages := map[string]func(a *Archive, at int){
		"a corrupt manifest": func(a *Archive, at int) {
			backedUp(t, a, 2, 0, at)
			ok(t, os.WriteFile(filepath.Join(a.folder, manifestName(2)), []byte("{"), 0o600))
		},
		"a missing file": func(a *Archive, at int) {
			m := &Manifest{Number: 2, Cluster: "c", At: second(at), Files: []File{{Name: folderOf(2) + "gone.rows"}}}
			ok(t, a.putManifest(t.Context(), m))
		},
		"a missing parent": func(a *Archive, at int) {
			backedUp(t, a, 2, 0, at-1)
			backedUp(t, a, 3, 2, at)
			ok(t, os.RemoveAll(filepath.Join(a.folder, folderOf(2))))
		},
	}
	for name, damage := range damages {
		a := archiveWithClock(t, 0)
		damage(a, 100)
		if _, err := a.ChainTo(t.Context(), Moment{}); err == nil || !strings.Contains(err.Error(), formatLSN(second(60))) {
			t.Errorf("with %s, the latest moment gets %v", name, err)
		}
		_, err := a.ChainTo(t.Context(), Moment{LSN: second(60)})
		ok(t, err)
		backedUp(t, a, 4, 0, 200)
		_, err = a.ChainTo(t.Context(), Moment{})
		ok(t, err)
	}
	a := archiveWithClock(t, 0)
	damages["a missing file"](a, 30)
	_, err := a.ChainTo(t.Context(), Moment{})
	ok(t, err)
}

// Without its manifest, a backup looks like one that was under way when the cluster was lost. That must not hold up
// a restore, but neither may go unmentioned.
func TestLatestNamesALaterBackupThatHasNoManifest(t *testing.T) {
	a := archiveWithClock(t, 0)
	loseManifest := func(number, at int) {
		backedUp(t, a, number, 0, at)
		ok(t, a.put(t.Context(), folderOf(number)+"x-0.rows", []byte("rows")))
		ok(t, os.Remove(filepath.Join(a.folder, manifestName(number))))
	}
	expect := func(moment Moment, from int, skipped ...int) {
		t.Helper()
		chain, err := a.ChainTo(t.Context(), moment)
		ok(t, err)
		if got := chain.Manifests[0].Number; got != from || !slices.Equal(chain.Skipped, skipped) {
			t.Errorf("it starts from backup %d and names %v; want %d and %v", got, chain.Skipped, from, skipped)
		}
	}
	loseManifest(2, 100)
	expect(Moment{}, 1, 2)
	expect(Moment{LSN: second(60)}, 1)
	backedUp(t, a, 3, 0, 200)
	expect(Moment{}, 3)
	loseManifest(4, 300)
	expect(Moment{}, 3, 4)
}
