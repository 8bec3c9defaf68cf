package node

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"regionfast/internal/base/encryption"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/backup"
)

const cardNumber = "4111-1111-1111-1111"

func newKeyFile(t *testing.T) *encryption.KeyFile {
	path := filepath.Join(t.TempDir(), "key")
	ok(t, encryption.CreateKeyFile(path))
	keys, err := encryption.LoadKeyFile(path)
	ok(t, err)
	return keys
}

// readFolder fails if any file has the card number, or a manifest, in the clear.
func readFolder(t *testing.T, folder string) map[string][]byte {
	files := map[string][]byte{}
	ok(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "ballast" {
			files[path], err = os.ReadFile(path)
		}
		if bytes.Contains(files[path], []byte(cardNumber)) || bytes.Contains(files[path], []byte("Manifest")) {
			t.Errorf("%s is in the clear", path)
		}
		return err
	}))
	return files
}

func TestAnEncryptedFolderOpensOnlyWithItsKey(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	keys := newKeyFile(t)
	n := newTestNode(t, "east")
	n.EncryptionKey = keys.Path
	n.start().awaitReady().run("CREATE TABLE cards AS SELECT '" + cardNumber + "' AS number")
	n.stop()
	before := readFolder(t, n.Data)

	for path, saying := range map[string]string{"": "is encrypted", newKeyFile(t).Path: "another key",
		"/dev/null": "not a key file"} {
		n.EncryptionKey = path
		fails(t, n.start().exit(), saying)
	}
	if !maps.EqualFunc(before, readFolder(t, n.Data), bytes.Equal) {
		t.Error("a wrong key has changed the folder")
	}

	n.EncryptionKey = keys.Path
	for _, step := range []func() error{keys.AddKey, keys.RetireOldKeys} {
		ok(t, step())
		n.start().awaitReady().expect("SELECT number FROM cards", cardNumber)
		n.stop()
	}
	readFolder(t, n.Data)
}

func TestAnEncryptedPlaceOpensOnlyWithItsKey(t *testing.T) {
	t.Parallel()
	keys, folder := newKeyFile(t), t.TempDir()
	source, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, folder)
	source.run("CREATE TABLE cards AS SELECT '" + cardNumber + "' AS number")
	ok(t, a.Unlock(t.Context(), keys, true))
	_, err := backup.Take(t.Context(), source.backups(), a, nil, backup.Options{Direct: true})
	ok(t, err)

	old, err := encryption.LoadKeyFile(keys.Path)
	ok(t, err)
	ok(t, keys.AddKey())
	ok(t, a.Rotate(t.Context(), keys))
	ok(t, keys.RetireOldKeys())
	stop := source.archiveTo(a)
	source.awaitLog("the backup has finished")
	source.run("INSERT INTO cards TABLE cards")
	moment := source.moment()
	awaitChain(t, a, moment)
	stop()
	readFolder(t, folder)

	a = openArchive(t, folder)
	fails(t, a.Unlock(t.Context(), nil, true), "is encrypted")
	fails(t, a.Unlock(t.Context(), old, true), "another key")
	ok(t, a.Unlock(t.Context(), keys, false))
	target := newTestNode(t, "east").start().awaitReady()
	_, err = awaitChain(t, a, moment).Restore(t.Context(), target.backups(), backup.Options{Direct: true})
	ok(t, err)
	target.expect("SELECT count(*) || max(number) FROM cards", "2"+cardNumber)
}

func TestAPlainPlaceGetsTheRowsOfAnEncryptedClusterOnlyOnRequest(t *testing.T) {
	t.Parallel()
	encrypted, plain := newTestNode(t, "east"), newTestNode(t, "east")
	encrypted.EncryptionKey = newKeyFile(t).Path
	plain.Join = []string{encrypted.Listen}
	encrypted.start().awaitReady()
	plain.start().awaitReady().awaitValue("SELECT count(*) FROM regionfast.nodes WHERE live", "2")
	folder := t.TempDir()
	a := openArchive(t, folder)
	for _, n := range []*testNode{encrypted, plain} {
		_, err := backup.Take(t.Context(), n.backups(), a, nil, backup.Options{})
		fails(t, err, "--unencrypted")
		archiver := backup.Archiver{Node: n.backups(), Archive: a, Every: time.Second, Log: n.Log}
		ctx, stop := context.WithTimeout(t.Context(), patience)
		fails(t, archiver.Run(ctx), "--unencrypted")
		stop()
	}
	if files := readFolder(t, folder); len(files) > 0 {
		t.Errorf("the refusals have left %d files", len(files))
	}
	_, err := backup.Take(t.Context(), encrypted.backups(), a, nil, backup.Options{Unencrypted: true})
	ok(t, err)

	a = openArchive(t, t.TempDir())
	ok(t, a.Unlock(t.Context(), newKeyFile(t), true))
	_, err = backup.Take(t.Context(), encrypted.backups(), a, nil, backup.Options{})
	ok(t, err)
}

func TestAnEncryptedNodeCountsWhileItIsDown(t *testing.T) {
	t.Parallel()
	plain := newTestNode(t, "east").start().awaitReady()
	for _, region := range []string{"west", "north"} {
		other := newTestNode(t, region)
		other.Join = []string{plain.Listen}
		other.start().awaitReady()
	}
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	archiver := backup.Archiver{Node: plain.backups(), Archive: openArchive(t, t.TempDir()), Every: time.Second,
		Log: plain.Log}
	ended := make(chan error, 1)
	go func() { ended <- archiver.Run(ctx) }()
	plain.awaitLog("the backup has finished")

	encrypted := newTestNode(t, "east")
	encrypted.EncryptionKey = newKeyFile(t).Path
	encrypted.Join = []string{plain.Listen}
	encrypted.start().awaitReady().stop()
	_, err := backup.Take(t.Context(), plain.backups(), openArchive(t, t.TempDir()), nil, backup.Options{})
	fails(t, err, "--unencrypted")
	fails(t, <-ended, "--unencrypted")
}
