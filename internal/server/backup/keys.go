package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"regionfast/internal/base/encryption"
)

// A place is encrypted exactly if it has a key ring. Each rotation writes a ring with the next number, and then deletes
// the earlier ones, so that an interruption leaves one that works.
const ringFolder = "keys/"

func ringName(number int) string { return fmt.Sprintf("%s%06d.age", ringFolder, number) }

// rings returns the names of the place's rings, the newest last.
func (a *Archive) rings(ctx context.Context) ([]string, error) {
	names, err := a.list(ctx, ringFolder)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".age") })
	slices.Sort(names)
	return names, err
}

// sealedRing is a ring's file.
type sealedRing struct {
	name string
	data []byte
}

// newestRing returns the ring that counts, which is zero if the place has none.
func (a *Archive) newestRing(ctx context.Context) (sealedRing, error) {
	names, err := a.rings(ctx)
	if err != nil {
		return sealedRing{}, err
	}
	return a.lastRingOf(ctx, names)
}

func (a *Archive) lastRingOf(ctx context.Context, names []string) (sealedRing, error) {
	for _, name := range slices.Backward(names) {
		if data, err := a.getAsIs(ctx, name); err != nil || len(data) > 0 { // see errEmpty
			return sealedRing{name, data}, err
		}
	}
	return sealedRing{}, nil
}

var errLocked = errors.New("that place is encrypted; give its key with --encryption-key")

var errRingLost = errors.New("the place has lost its key ring; put " + ringFolder +
	" back from a copy, or use a new place")

// checkStillPlain fails if another command has encrypted the place since this one found it empty.
func (a *Archive) checkStillPlain(ctx context.Context) error {
	if a.ring != nil {
		return nil
	}
	rings, err := a.rings(ctx)
	if len(rings) > 0 {
		return errLocked
	}
	return err
}

// Unlock must be called before anything else is done with a place. keys is nil if the operator has given none. With
// keys and create, a place that is still empty becomes an encrypted one. If Unlock fails, it has changed nothing.
func (a *Archive) Unlock(ctx context.Context, keys *encryption.KeyFile, create bool) error {
	rings, err := a.rings(ctx)
	a.ringsFound = rings
	switch {
	case err != nil || len(rings) == 0 && keys == nil:
		return err
	case keys == nil:
		return errLocked
	case len(rings) == 0:
		return a.encryptIfEmpty(ctx, keys, create)
	}
	if a.sealed, err = a.lastRingOf(ctx, rings); err == nil {
		a.ring, _, err = keys.Open(a.sealed.data)
	}
	if err != nil {
		return fmt.Errorf("cannot unlock that place with %s: %w", keys.Path, err)
	}
	return nil
}

func (a *Archive) encryptIfEmpty(ctx context.Context, keys *encryption.KeyFile, create bool) error {
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return err
	}
	archived, err := a.list(ctx, segmentsFolder)
	if err != nil {
		return err
	}
	hasArchive := slices.ContainsFunc(archived, func(name string) bool {
		_, isSegments := segmentFolderNumber(name)
		return isSegments || name == idFile
	})
	if len(numbers) > 0 || hasArchive {
		return a.whyNoRing(ctx, keys)
	} else if !create {
		return nil
	}
	ring, err := encryption.NewRing()
	if err != nil {
		return err
	}
	err = a.putRing(ctx, keys, ring, 1)
	if errors.Is(err, fs.ErrExist) { // another command was first, and its ring counts
		return a.Unlock(ctx, keys, false)
	}
	return err
}

// whyNoRing is for a place that has files, and had no ring when Unlock looked.
func (a *Archive) whyNoRing(ctx context.Context, keys *encryption.KeyFile) error {
	if rings, _ := a.rings(ctx); len(rings) > 0 { // another command has begun the place since
		return a.Unlock(ctx, keys, false)
	}
	_, inBackups := a.clusters(ctx)
	_, inArchive := a.archivedCluster(ctx)
	if err := cmp.Or(inBackups, inArchive); err != nil {
		return err
	}
	return errors.New("that place is not encrypted; leave out --encryption-key, or use a new place")
}

func (a *Archive) putRing(ctx context.Context, keys *encryption.KeyFile, ring *encryption.Ring, number int) error {
	if err := a.store.checkExclusive(ctx); err != nil {
		return err
	}
	sealed, err := keys.Seal(ring)
	if err == nil {
		err = a.putAsIs(ctx, ringName(number), sealed)
	}
	if err == nil {
		a.ring = ring
		a.sealed = sealedRing{ringName(number), sealed}
		a.ringsFound = []string{ringName(number)}
	}
	return err
}

// Rotate has an unlocked place open only with the current master key, and gives it a new data key for later files.
// It replaces only the rings that Unlock found, since a later one has a data key that this command lacks.
func (a *Archive) Rotate(ctx context.Context, keys *encryption.KeyFile) error {
	rings := a.ringsFound
	if a.ring == nil {
		return errors.New("that place is not encrypted")
	}
	var last int
	if _, err := fmt.Sscanf(rings[len(rings)-1], ringFolder+"%d", &last); err != nil {
		return fmt.Errorf("%s is not a key ring's name", rings[len(rings)-1])
	}
	ring, err := a.ring.Rotated()
	if err == nil {
		err = a.putRing(ctx, keys, ring, last+1)
	}
	var now []string
	if err == nil {
		now, err = a.rings(ctx)
	}
	if errors.Is(err, fs.ErrExist) || len(now) > 0 && now[len(now)-1] != ringName(last+1) {
		return errors.New("another command has rotated that place meanwhile; run this one again")
	}
	for i := 0; i < len(rings) && err == nil; i++ {
		err = a.store.remove(ctx, rings[i])
	}
	return err
}
