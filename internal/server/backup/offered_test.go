package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"regionfast/internal/base/encryption"
	"regionfast/internal/kv"
)

func TestLatestIsABackupIfThatIsLaterThanTheArchive(t *testing.T) {
	a := archiveWithClock(t, 0)
	backedUp(t, a, 2, 0, 100)
	chain, err := a.ChainTo(t.Context(), Moment{})
	ok(t, err)
	if number := chain.Manifests[0].Number; number != 2 || len(chain.segments) > 0 {
		t.Errorf("the latest moment is backup %d with %d segments", number, len(chain.segments))
	}
}

func TestABackupThatLacksAFileIsNotOfferedOrBuiltOn(t *testing.T) {
	f := newFragile(t)
	ctx, a := t.Context(), f.place()
	f.put(kv.FirstTableKey+"row", "a payment")
	m, err := Take(ctx, f.Client, a, nil, Options{})
	ok(t, err)
	chain, err := a.Chain(ctx, 0)
	ok(t, err)
	ok(t, os.Remove(filepath.Join(a.folder, m.Files[0].Name)))
	if _, err := Take(ctx, f.Client, a, chain, Options{}); !errors.Is(err, errMissing) {
		t.Errorf("an incremental backup on top of it got %v", err)
	}
	if offered, _, err := a.startingPoints(ctx); len(offered) > 0 || err != nil {
		t.Errorf("%d backups are offered: %v", len(offered), err)
	}
}

func newKeys(t *testing.T) *encryption.KeyFile {
	path := filepath.Join(t.TempDir(), "key")
	ok(t, encryption.CreateKeyFile(path))
	keys, err := encryption.LoadKeyFile(path)
	ok(t, err)
	return keys
}

func reopened(t *testing.T, a *Archive, keys *encryption.KeyFile) *Archive {
	again, err := Open(t.Context(), a.folder, false)
	ok(t, err)
	t.Cleanup(again.Close)
	ok(t, again.Unlock(t.Context(), keys, true))
	return again
}

func TestARotationThatHasStalledLosesNoKeyOfAnother(t *testing.T) {
	for rotations := 1; rotations <= 2; rotations++ {
		keys, ctx := newKeys(t), t.Context()
		other := reopened(t, newPlace(t), keys)
		stalled := reopened(t, other, keys)
		for range rotations {
			ok(t, other.Rotate(ctx, keys))
		}
		ok(t, other.put(ctx, "file", []byte("rows")))
		if stalled.Rotate(ctx, keys) == nil {
			t.Error("the rotation that was overtaken reports success")
		}
		_, err := reopened(t, other, keys).get(ctx, "file")
		ok(t, err)
	}
}

func TestAPlainBackupFailsIfItsPlaceHasBeenEncryptedMeanwhile(t *testing.T) {
	f := newFragile(t)
	plain := reopened(t, f.place(), nil)
	reopened(t, plain, newKeys(t))
	if _, err := Take(t.Context(), f.Client, plain, nil, Options{}); err == nil {
		t.Error("a backup that no command can read has finished")
	}
}
