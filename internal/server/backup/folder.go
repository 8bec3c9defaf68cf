package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// This file writes to a place that is a folder. The library's own writer will not do: it names a file even after a
// failed write, it does not sync, and two processes can both create one name.

// createFile gives a file its name only once it is whole and durable, and never replaces another.
func (a *Archive) createFile(ctx context.Context, name string, data []byte) error {
	path := filepath.Join(a.folder, name)
	if err := errors.Join(ctx.Err(), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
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
	return a.sync(name)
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

// sync makes a file and its name durable, whoever has written it.
func (a *Archive) sync(name string) error {
	if a.folder == "" {
		return nil
	}
	for ; ; name = filepath.Dir(name) {
		file, err := os.Open(filepath.Join(a.folder, name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil || name == "." {
			return err
		}
	}
}
