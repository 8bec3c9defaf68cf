package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// An operator may have files expire, or move to cold storage, by their age. A few files are written once, and all
// later ones depend on them. So every backup renews those, and so does the archiver now and then.

// renew makes the files that the whole place depends on as young as any other.
func (a *Archive) renew(ctx context.Context) error {
	if err := a.renewRing(ctx); err != nil {
		return fmt.Errorf("cannot renew the key ring: %w", err)
	}
	for _, name := range []string{idFile, clusterFile} {
		err := a.store.touch(ctx, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errCold) { // then no archiver runs
			return fmt.Errorf("cannot renew %s: %w", name, err)
		}
	}
	return nil
}

// renewRing also puts the ring back if it has gone since Unlock.
func (a *Archive) renewRing(ctx context.Context) error {
	if a.ring == nil {
		return nil
	}
	renewed, err := a.newestRing(ctx)
	switch {
	case err != nil:
		return err
	case renewed.name < a.sealed.name:
		renewed = a.sealed
		err = a.putAsIs(ctx, renewed.name, renewed.data)
	case renewed.name == a.sealed.name && !bytes.Equal(renewed.data, a.sealed.data):
		return fmt.Errorf("%s has been replaced, so nothing could read what this command writes; %w",
			renewed.name, errTaken)
	default:
		err = a.store.touch(ctx, renewed.name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A rotation may have removed that ring meanwhile, and the retired key must not open the place again.
	newest, listErr := a.newestRing(ctx)
	if listErr == nil && newest.name > renewed.name {
		return a.store.remove(ctx, renewed.name)
	}
	return errors.Join(err, listErr)
}
