package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"regionfast/internal/disk/datadir"
)

// folder is a store in the file system, by its absolute path. Any part of it may be a symbolic link.
//
// The library that bucket uses has one too, which will not do. It names a file even after a failed write, it does not
// sync, two processes can both create one name, and its listings pass over links and errors.
type folder string

func openFolder(path string, create bool) (folder, error) {
	if create {
		return folder(path), datadir.MakeFolder(path)
	}
	_, err := os.Stat(path)
	return folder(path), err
}

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// create gives a file its name only once it is whole and durable.
func (f folder) create(ctx context.Context, name string, data []byte) error {
	path := f.path(name)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return errors.New(err.Error()) // for a link that leads nowhere it is an fs.ErrExist, which means something else
	}
	file, err := os.OpenFile(path+"."+rand.Text()+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := nameOnce(file.Name(), path); err != nil {
		return err
	}
	return f.sync(name)
}

// nameOnce gives a file a name, unless that is taken. On a file system without hard links, such as some that stand in
// front of an object store, the check and the naming are two steps.
func nameOnce(temporary, path string) error {
	if os.Link(temporary, path) == nil {
		return nil
	}
	_, err := os.Lstat(path)
	if err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(temporary, path)
}

func (folder) checkExclusive(context.Context) error { return nil }

func (f folder) sync(name string) error {
	for ; ; name = filepath.Dir(name) {
		file, err := os.Open(f.path(name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil || name == "." {
			return err
		}
	}
}

var errDangling = errors.New("is a link that leads nowhere, so its disk may not be mounted")

// explain turns an fs.ErrNotExist into errDangling if the name lies behind such a link, where it may well exist.
func (f folder) explain(name string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name = filepath.Clean(name); ; name = filepath.Dir(name) {
		info, linkErr := os.Lstat(f.path(name))
		if linkErr == nil && info.Mode()&fs.ModeSymlink != 0 {
			if _, err := os.Stat(f.path(name)); err != nil {
				return fmt.Errorf("%s %w", f.path(name), errDangling)
			}
		}
		if linkErr == nil || name == "." {
			return err
		}
	}
}

func (f folder) read(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(f.path(name))
	return data, f.explain(name, err)
}

func (f folder) size(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f folder) list(_ context.Context, parent string) (names []string, _ error) {
	entries, err := os.ReadDir(f.path(parent))
	if err = f.explain(parent, err); errors.Is(err, fs.ErrNotExist) && parent != "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := parent + entry.Name()
		isFolder := entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			target, err := os.Stat(f.path(name))
			isFolder = err != nil || target.IsDir() // whoever needs it then meets the error
		}
		if !isFolder {
			names = append(names, name)
		} else if !f.isEmpty(name) {
			names = append(names, name+"/")
		}
	}
	return names, nil
}

// isEmpty reports whether a folder is known to have nothing in it, as when its files have expired.
func (f folder) isEmpty(name string) bool {
	file, err := os.Open(f.path(name))
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	return err == io.EOF
}

func (f folder) touch(_ context.Context, name string) error {
	now := time.Now()
	return f.explain(name, os.Chtimes(f.path(name), now, now))
}

func (f folder) remove(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (folder) close() {}
