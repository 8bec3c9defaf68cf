package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Condition is what a store's files hold, found without changing them.
//
// Pebble takes a damaged record for the end of its MANIFEST, as a crash may have torn the last one. It then opens
// as an older store, and deletes the files that it no longer knows. Only a record that is kept elsewhere can tell.
type Condition struct {
	// Position is at least every value that Flushed has returned, unless the store has lost something.
	Position uint64
	// Strays counts the files of rows that are newer than any in the MANIFEST. Open would delete them.
	Strays int
	// Manifest is the path of the MANIFEST, or of the folder if nothing names one.
	Manifest string
	Meta     map[string][]byte
}

// Flushed returns how far the writes are durable. It never falls, in this run or a later one.
func (s *Store) Flushed() uint64 { return s.flushedTo.Load() }

// position returns the number of the next write. No export may be open.
func (s *Store) position() uint64 {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	return uint64(s.db.Metrics().Snapshots.EarliestSeqNum)
}

// noteIngested is for one ingestion at a time. Its tables include what is left of those that it has cut.
func (s *Store) noteIngested(info pebble.TableIngestInfo) {
	for _, table := range info.Tables {
		if info.Err == nil {
			s.flushedTo.Store(max(s.flushedTo.Load(), uint64(table.LargestSeqNum)+1))
		}
	}
}

// Inspect looks at a store that is not open. A folder without one is in the zero position.
func Inspect(opts Options) (Condition, error) {
	var damage atomic.Pointer[error]
	opts.Corrupt = func(err error) { damage.Store(&err) }
	c, err := inspect(opts)
	if named := damage.Load(); named != nil {
		return c, *named
	} else if err != nil {
		return c, fmt.Errorf("reading the rows in %s: %w", opts.Dir, err)
	}
	return c, nil
}

func inspect(opts Options) (Condition, error) {
	c := Condition{Manifest: opts.Dir, Meta: map[string][]byte{}}
	fs := cmp.Or(opts.FS, vfs.Default)
	names, err := fs.List(opts.Dir)
	if err != nil {
		return c, err
	}
	opts.Log = nil
	s := newStore(opts)
	s.pins.room = 0
	options := s.pebbleOptions(opts)
	options.ReadOnly = true
	var newest uint64
	if s.db, err = pebble.Open(opts.Dir, options); err == nil {
		defer s.Close()
		newest, err = s.describe(&c)
	}
	if found, err := pebble.Peek(opts.Dir, fs); err == nil && found.Exists {
		c.Manifest = found.ManifestFilename
	}
	switch {
	case err == nil || errors.Is(err, pebble.ErrDBDoesNotExist):
	case s.db == nil && hasBadRecord(fs, c.Manifest): // Pebble went by those before it, whose files may rightly be gone
		return c, fmt.Errorf("%s is damaged, and its readable part does not fit the files: %w", c.Manifest, err)
	case s.db == nil:
		return c, fmt.Errorf("%s, or a file that it lists, is damaged: %w", c.Manifest, err)
	default:
		return c, err
	}
	for _, name := range names {
		digits, isTable := strings.CutSuffix(name, ".sst")
		if number, _ := strconv.ParseUint(digits, 10, 64); isTable && number > newest {
			c.Strays++
		}
	}
	return c, nil
}

func hasBadRecord(fs vfs.FS, manifest string) bool {
	file, err := fs.Open(manifest)
	if err != nil {
		return false
	}
	defer file.Close()
	for records := record.NewReader(file, 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	return record.IsInvalidRecord(err)
}

// describe fills in what the MANIFEST leads to, and returns the number of its newest file of rows.
func (s *Store) describe(c *Condition) (newest uint64, err error) {
	if err := s.changeFiles(nil, s.findRuns); err != nil {
		return 0, err
	}
	c.Position = s.position()
	levels, err := s.db.SSTables()
	if err != nil {
		return 0, err
	}
	for _, tables := range levels {
		for _, table := range tables {
			newest = max(newest, uint64(table.FileNum))
		}
	}
	return newest, s.Meta(func(name string, value []byte) { c.Meta[name] = value })
}
