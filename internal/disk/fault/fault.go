// Package fault sorts the errors of a node's disk, beneath the log and the rows, so that no caller has to.
//
//	no room, or no such file        go to the caller, which knows whether to wait or to do without
//	no free descriptor or memory    are waited out
//	all others                      are damage, if they last: the node must end, and name the file
package fault

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NoRoom reports whether an error says that the disk is full, or that a quota has been reached.
func NoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// Watch returns a file system that calls damaged, with an error that names the file. If that returns, the call fails.
func Watch(fs vfs.FS, damaged func(error)) vfs.FS { return &watchedFS{fs, damaged} }

type watchedFS struct {
	vfs.FS
	damaged func(error)
}

const (
	// An error has lasted once a call has met it so many times. A sync has one try, as the next may succeed with the
	// data lost.
	usualTries = 3
	pause      = 20 * time.Millisecond
)

// try makes a call, which must go on from where it failed.
func (fs *watchedFS) try(name string, tries int, call func() error) error {
	for ; ; time.Sleep(pause) {
		err := call()
		if err == nil {
			return nil
		}
		switch errno, _ := errors.AsType[syscall.Errno](err); {
		case errno == 0 || errno == syscall.ENOENT || NoRoom(err):
			return err
		case tries == 1:
			fs.damaged(fmt.Errorf("the disk fails at %s: %w", name, errno))
			return err
		case errno != syscall.EMFILE && errno != syscall.ENFILE && errno != syscall.ENOMEM:
			tries--
		}
	}
}

func (fs *watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *watchedFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &watchedFile{fs: fs, name: name}
	err := fs.try(name, usualTries, func() (err error) {
		f.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (fs *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
}

func (fs *watchedFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.open(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return watchedFolder{file.(*watchedFile)}, nil
}

func (fs *watchedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption,
) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs *watchedFS) Rename(from, to string) error {
	return fs.try(from, usualTries, func() error { return fs.FS.Rename(from, to) })
}

type watchedFile struct {
	vfs.File
	fs   *watchedFS
	name string
}

// transfer makes a read or a write. The call is told how many bytes are done.
func (f *watchedFile) transfer(call func(done int) (int, error)) (done int, err error) {
	err = f.fs.try(f.name, usualTries, func() error {
		n, err := call(done)
		done += n
		return err
	})
	return done, err
}

func (f *watchedFile) Read(p []byte) (int, error) {
	return f.transfer(func(done int) (int, error) { return f.File.Read(p[done:]) })
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.transfer(func(done int) (int, error) { return f.File.ReadAt(p[done:], offset+int64(done)) })
}

func (f *watchedFile) Write(p []byte) (int, error) {
	return f.transfer(func(done int) (int, error) { return f.File.Write(p[done:]) })
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.transfer(func(done int) (int, error) { return f.File.WriteAt(p[done:], offset+int64(done)) })
}

func (f *watchedFile) Stat() (info vfs.FileInfo, err error) {
	err = f.fs.try(f.name, usualTries, func() (err error) {
		info, err = f.File.Stat()
		return err
	})
	return info, err
}

func (f *watchedFile) Sync() error     { return f.fs.try(f.name, 1, f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.fs.try(f.name, 1, f.File.SyncData) }

func (f *watchedFile) SyncTo(length int64) (whole bool, err error) {
	err = f.fs.try(f.name, 1, func() (err error) {
		whole, err = f.File.SyncTo(length)
		return err
	})
	return whole, err
}

type watchedFolder struct{ *watchedFile }

// Sync ends the node for lack of room too. Nobody knows then which names the disk has, and Pebble would panic.
func (f watchedFolder) Sync() error {
	err := f.watchedFile.Sync()
	if NoRoom(err) {
		f.fs.damaged(fmt.Errorf("cannot sync %s: %w", f.name, err))
	}
	return err
}
