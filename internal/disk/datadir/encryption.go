package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"regionfast/internal/base/encryption"
)

// ringFile holds the folder's data keys. A folder is encrypted exactly if it has one.
const ringFile = "keys.age"

// Unlock returns the folder's data keys, or nil if it is not encrypted. keys is nil if the operator has given none.
// With keys, an empty folder becomes an encrypted one. A folder whose master key is no longer the current one is
// rotated. If Unlock refuses the folder, it has changed nothing.
func (d *Dir) Unlock(keys *encryption.KeyFile) (ring *encryption.Ring, rotated bool, _ error) {
	path := filepath.Join(d.Path, ringFile)
	sealed, err := os.ReadFile(path)
	switch missing := errors.Is(err, os.ErrNotExist); {
	case missing && d.Identity != nil && d.Identity.Encrypted:
		return nil, false, fmt.Errorf("%s is missing; restore it, or %s", path, startAfresh)
	case missing && keys == nil:
		return nil, false, nil
	case missing && d.Identity != nil:
		return nil, false, fmt.Errorf("the data folder %s is not encrypted, and nothing converts one; "+
			"leave out --encryption-key, or %s", d.Path, startAfresh)
	case missing:
		ring, err = encryption.NewRing()
	case err != nil:
	case keys == nil:
		return nil, false, fmt.Errorf("the data folder %s is encrypted; give its key with --encryption-key", d.Path)
	default:
		ring, rotated, err = keys.Open(sealed)
		if err != nil {
			break
		}
		// With the wrong keys every file would look damaged, and the cure for that is to empty the folder.
		if id := d.Identity; id != nil && id.DataKey != "" && !slices.Contains(ring.Names(), id.DataKey) {
			return nil, false, fmt.Errorf("%s is not this folder's, or is from before a rotation; put the right one back", path)
		} else if !rotated {
			return ring, false, d.noteKeys(ring)
		}
		ring, err = ring.Rotated()
	}
	if err == nil {
		sealed, err = keys.Seal(ring)
	}
	if err == nil {
		err = encryption.ReplaceFile(path, sealed)
	}
	if err != nil {
		return nil, false, fmt.Errorf("cannot unlock the data folder %s with the keys given: %w", d.Path, err)
	}
	return ring, rotated, d.noteKeys(ring)
}

// noteKeys records the ring's newest key in the identity. A folder of an older release goes on without, since nothing
// has shown yet that this ring is the right one.
func (d *Dir) noteKeys(ring *encryption.Ring) error {
	id := d.Identity
	if id != nil && id.DataKey == "" {
		return nil
	}
	names := ring.Names()
	d.dataKey = names[len(names)-1]
	if id == nil || id.DataKey == d.dataKey {
		return nil
	}
	return d.Save(*id)
}
