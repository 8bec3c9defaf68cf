package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionfast/internal/base/encryption"
)

func TestTheKeysOfAnotherFolderOrAnEarlierTimeAreRefused(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "key")
	ok(t, encryption.CreateKeyFile(keyFile))
	keys, err := encryption.LoadKeyFile(keyFile)
	ok(t, err)
	unlock := func(d *Dir) (sealed []byte) {
		_, _, err := d.Unlock(keys)
		ok(t, err)
		sealed, err = os.ReadFile(filepath.Join(d.Path, ringFile))
		ok(t, err)
		return sealed
	}
	d, err := Open(filepath.Join(t.TempDir(), "data"))
	ok(t, err)
	defer d.Close()
	other, err := Open(filepath.Join(t.TempDir(), "other"))
	ok(t, err)
	defer other.Close()
	foreign, earlier := unlock(other), unlock(d)
	ok(t, d.Save(Identity{Cluster: "c", Node: 7}))
	ok(t, keys.AddKey())
	current := unlock(d)
	ok(t, d.Save(Identity{Cluster: "c", Node: 7, Served: true}))

	for name, sealed := range map[string][]byte{"another folder's": foreign, "earlier": earlier} {
		ok(t, os.WriteFile(filepath.Join(d.Path, ringFile), sealed, 0o600))
		if _, _, err := d.Unlock(keys); err == nil || !strings.Contains(err.Error(), "is not this folder's") {
			t.Errorf("with %s keys: %v", name, err)
		}
	}
	ok(t, os.WriteFile(filepath.Join(d.Path, ringFile), current, 0o600))
	unlock(d)
}
