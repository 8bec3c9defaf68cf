package syncstamp

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"regionfast/internal/base"
)

// Off, as Options.Dir, makes every restart look like a reboot.
const Off = "off"

// Options names a node's stamp page.
type Options struct {
	Dir     string // the value of REGIONFAST_WITNESS_DIR: a folder, Off, or empty for the default
	Cluster uint64
	Node    base.NodeID
	DataDir string // once this is gone, other nodes may remove the stamp page
	Notes   Notes
	// Warn, which may be nil, is told if the default folder cannot be trusted, so that the node runs as with Off.
	Warn func(error)
}

// Notes is a durable map in the data folder, such as the Raft log's. The stamp page's path is kept there.
type Notes interface {
	Note(name string) []byte
	SetNote(name string, value []byte)
}

// A stamp page's file is a Page and then a label: the machine's boot id and the data folder, a line each.
// The Beats follow, in all but the files of older releases.
const (
	beatsOffset = 4096
	fileBytes   = beatsOffset + int(unsafe.Sizeof(Beats{}))
	labelOffset = 64
	fileSuffix  = ".witness"
	pathNote    = "witness"
	sharedDir   = "/dev/shm"
)

// Open maps the node's stamp page, creating a blank one if need be. On a machine without /dev/shm the
// default is Off.
func Open(opts Options) (*Stamp, error) {
	w, err := open(opts)
	if err != nil {
		return nil, fmt.Errorf("cannot keep a witness (set REGIONFAST_WITNESS_DIR to a memory-backed folder, or to off): %w", err)
	}
	return w, nil
}

func open(opts Options) (_ *Stamp, err error) {
	name := fmt.Sprintf("%016x-n%d%s", opts.Cluster, opts.Node, fileSuffix)
	usual := filepath.Join(usualDir(), name)
	var path string
	distrust := makePrivateDir(usualDir(), opts.Dir == "" && exists(sharedDir))
	switch {
	case opts.Dir == "" && distrust != nil:
		if opts.Warn != nil {
			opts.Warn(distrust)
		}
	case opts.Dir == "" && exists(sharedDir):
		path = usual
	case opts.Dir != "" && opts.Dir != Off:
		if path, err = filepath.Abs(filepath.Join(opts.Dir, name)); err != nil {
			return nil, err
		}
	}
	// A stamp page that this run does not keep up would later vouch for a copy from before this run.
	last := string(opts.Notes.Note(pathNote))
	for _, other := range []string{usual, last} {
		if other != path && filepath.Base(other) == name && exists(other) {
			if err := os.Remove(other); err != nil && (other != usual || distrust == nil) {
				return nil, err
			}
		}
	}
	if path == "" {
		w := New(new(Page), rand.Uint64())
		w.Beats = new(Beats)
		return w, nil
	}
	if path != last {
		opts.Notes.SetNote(pathNote, []byte(path))
	}
	dataDir, err := filepath.Abs(opts.DataDir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	w, err := mapFile(path, dataDir)
	if err == nil {
		removeStalePages(filepath.Dir(path), dataDir)
	}
	return w, err
}

// makePrivateDir creates a folder if asked to. It fails if one exists in which another user could put a stamp page, as
// anyone may make a folder under /dev/shm first.
func makePrivateDir(dir string, create bool) error {
	if create {
		_ = os.Mkdir(dir, 0o700) // whatever is there is judged below, and a failure shows when the page is made
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return nil
	}
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	if !info.IsDir() || owner != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a folder that only this user can write (owner %d, mode %v)", dir, owner, info.Mode())
	}
	return nil
}

func usualDir() string { return filepath.Join(sharedDir, fmt.Sprintf("regionfast-%d", os.Getuid())) }

// LeftByMembers lists the stamp pages in dir, a value of Options.Dir, whose node had peers, and whose Options.DataDir
// was directly inside folder.
func LeftByMembers(dir, folder string) (paths []string) {
	ours, err := os.Stat(folder)
	if err != nil || dir == Off || dir == "" && makePrivateDir(usualDir(), false) != nil {
		return nil
	}
	dir = cmp.Or(dir, usualDir())
	entries, _ := os.ReadDir(dir) // a machine on which no node has run may lack it
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		content, _ := os.ReadFile(path)
		if len(content) < beatsOffset || (*Page)(unsafe.Pointer(&content[0])).hasPeers.Load() == 0 {
			continue
		}
		_, dataDir := parseLabel(content)
		if theirs, err := os.Stat(filepath.Dir(dataDir)); err == nil && dataDir != "" && os.SameFile(ours, theirs) {
			paths = append(paths, path)
		}
	}
	return paths
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// lock opens a stamp page's file for this process alone, until it is closed.
func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("%s is in use: is this node already running, from a copy of its data folder? (%w)", path, err)
	}
	return file, nil
}

func mapFile(path, dataDir string) (_ *Stamp, err error) {
	file, err := lock(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close()
		}
	}()

	// If the folder turns out to be on a disk, what a reboot left there may be behind. The boot id
	// catches that. Writing the whole file also means that a store to the page cannot run out of space.
	content := make([]byte, fileBytes)
	n, _ := file.ReadAt(content, 0)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	boot = bytes.TrimSpace(boot)
	if oldBoot, _ := parseLabel(content); n < beatsOffset || oldBoot != string(boot) {
		clear(content)
	}
	clear(content[labelOffset:beatsOffset])
	copy(content[labelOffset:beatsOffset], fmt.Sprintf("%s\n%s\n", boot, dataDir))
	if _, err := file.WriteAt(content, 0); err != nil {
		return nil, err
	}

	memory, err := unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	w := New((*Page)(unsafe.Pointer(&memory[0])), rand.Uint64())
	w.Beats = (*Beats)(unsafe.Pointer(&memory[beatsOffset]))
	w.release = func() error { return errors.Join(unix.Munmap(memory), file.Close()) }
	return w, nil
}

func parseLabel(content []byte) (boot, dataDir string) {
	boot, rest, _ := strings.Cut(string(content[min(labelOffset, len(content)):]), "\n")
	dataDir, _, _ = strings.Cut(rest, "\n")
	return boot, dataDir
}

// stalePageAge spares the stamp page of a node that has only just started.
const stalePageAge = 10 * time.Minute

// removeStalePages removes the stamp pages of nodes that are not running and whose data folder is gone, or is now
// ours. A mistake would cost that node a spell of recovery, no more, so errors are ignored.
func removeStalePages(dir, ourDataDir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || !strings.HasSuffix(entry.Name(), fileSuffix) || time.Since(info.ModTime()) < stalePageAge {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		content, _ := os.ReadFile(path)
		_, dataDir := parseLabel(content)
		if _, err := os.Stat(dataDir); dataDir != ourDataDir && !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if file, err := lock(path, 0); err == nil {
			_ = os.Remove(path)
			_ = file.Close()
		}
	}
}
