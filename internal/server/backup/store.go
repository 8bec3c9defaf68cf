package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"regionfast/internal/base/encryption"
)

// store is the files of a place: a folder (folder.go) or a bucket (bucket.go). Names are relative to the place, and
// those of folders end with a slash. A store never reports as absent what it merely cannot read.
type store interface {
	// create writes a new file durably, which is then either whole or absent. If the name is taken, the error is an
	// fs.ErrExist.
	create(ctx context.Context, name string, data []byte) error
	// checkExclusive fails if create would replace a file. Whoever creates a name that another may choose calls it.
	checkExclusive(ctx context.Context) error
	// sync makes a file and its name durable, whoever has written it.
	sync(name string) error
	// read fails with fs.ErrNotExist if there is no such file.
	read(ctx context.Context, name string) ([]byte, error)
	size(ctx context.Context, name string) (int64, error)
	// list returns the files in a folder, and the folders that are not empty.
	list(ctx context.Context, folder string) ([]string, error)
	// touch makes a file as young as if it had just been written. It fails as read does.
	touch(ctx context.Context, name string) error
	// remove succeeds if there is no such file.
	remove(ctx context.Context, name string) error
	close()
}

var (
	errMissing = errors.New("is missing")
	errCorrupt = errors.New("is corrupt")
	// errEmpty is for a file with nothing in it, which earlier versions left if the disk was full.
	errEmpty = fmt.Errorf("%w: it is empty", errCorrupt)
	// These two say nothing of a file, only that the store did not give it.
	errCannotRead = errors.New("cannot read")
	errCannotList = errors.New("cannot list")
)

// barred reports whether an error says that a part of the place is closed to this command, though the rest may be open.
func barred(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errDangling)
}

// outOfReach reports whether an error says only that the store has failed, and may not do so again.
func outOfReach(err error) bool {
	return (errors.Is(err, errCannotRead) || errors.Is(err, errCannotList)) && !barred(err) && !errors.Is(err, errCold)
}

// put writes a new file, encrypted if the place is.
func (a *Archive) put(ctx context.Context, name string, data []byte) (err error) {
	if a.ring != nil {
		if data, err = a.ring.Encrypt(data); err != nil {
			return err
		}
	}
	return a.putAsIs(ctx, name, data)
}

func (a *Archive) putAsIs(ctx context.Context, name string, data []byte) error {
	if err := a.store.create(ctx, name, data); err != nil {
		return fmt.Errorf("cannot write %s: %w", name, err)
	}
	return nil
}

func (a *Archive) get(ctx context.Context, name string) ([]byte, error) {
	data, err := a.getAsIs(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case len(data) == 0:
		return nil, fmt.Errorf("%s %w", name, errEmpty)
	case a.ring == nil && encryption.IsEncrypted(data):
		return nil, fmt.Errorf("%s is encrypted, and %w", name, errRingLost)
	case a.ring == nil:
		return data, nil
	}
	if data, err = a.ring.Decrypt(data); err != nil {
		return nil, fmt.Errorf("%s %w, or is from another place: %w", name, errCorrupt, err)
	}
	return data, nil
}

func (a *Archive) getAsIs(ctx context.Context, name string) ([]byte, error) {
	if !filepath.IsLocal(name) { // a manifest may name anything
		return nil, fmt.Errorf("the name %q %w: it leads out of the place", name, errCorrupt)
	}
	data, err := a.store.read(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", name, errMissing)
	} else if err != nil {
		return nil, fmt.Errorf("%w %s: %w", errCannotRead, name, err)
	}
	return data, nil
}

func (a *Archive) list(ctx context.Context, folder string) ([]string, error) {
	names, err := a.store.list(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", errCannotList, cmp.Or(folder, "the backups"), err)
	}
	return names, nil
}
