package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

// Builds up to 85308f66 wrote blocks of columns.
func TestFilesOfColumnsAreReadAndCompactedWithFilesOfRows(t *testing.T) {
	const rows = 2000
	opts := Options{FS: vfs.NewMem(), Dir: "rows", Memory: 32 << 20}
	old := newStore(opts)
	options := old.pebbleOptions(opts)
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	must(t, old.open(options))
	fill(t, old, 0, rows, 1)
	must(t, errors.Join(old.Flush(), old.Close()))

	s := open(t, opts.FS)
	defer s.Close()
	if !old.fileOptions.TableFormat.BlockColumnar() || s.fileOptions.TableFormat.BlockColumnar() {
		t.Fatalf("the formats are %v and %v", old.fileOptions.TableFormat, s.fileOptions.TableFormat)
	}
	fill(t, s, rows/2, 2*rows, 2)
	must(t, s.Flush())
	for range 2 {
		for time, want := range map[base.Timestamp]int{1: rows, 2: 2 * rows} {
			if got, err := countFilled(s, time); got != want || err != nil {
				t.Errorf("at %d, %d of %d rows are right (%v)", time, got, want, err)
			}
		}
		compact(t, s)
	}
}

// countFilled returns how many rows, from the first on, are as fill wrote them.
func countFilled(s *Store, time base.Timestamp) (n int, err error) {
	r := s.NewReader()
	defer r.Close()
	err = r.Scan(base.Everything, time, false, func(key base.Key, row []byte, _ base.Version) bool {
		right := key == numbered(n) && bytes.Equal(row, noise(n, 100))
		if right {
			n++
		}
		return right
	})
	return n, err
}

// The footer of a file of rows has no checksum of its own. It names the format, and points at blocks that have one.
func TestADamagedFooterIsAnErrorAndNeverAnAnswer(t *testing.T) {
	slowtest.Skip(t)
	const rows = 150
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 0, rows, 1)
	must(t, errors.Join(s.Flush(), s.Close()))
	names, _ := fs.List("rows")
	table := "rows/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	for back := 1; back <= footerBytes; back++ {
		for _, flip := range []byte{1, 2, 3, 4, 5, 6, 7, 8, 0x10, 0x20, 0x40, 0x80, 0xff} { // so every other format, too
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			data, _ := damaged.UnsafeGetFileDataBuffer(table)
			data[len(data)-back] ^= flip
			s := open(t, damaged)
			got, err := countFilled(s, 1)
			if err == nil && got != rows {
				t.Errorf("%#x at byte %d from the end: only %d rows are right", flip, back, got)
			} else if err != nil && s.NewBatch().Commit() == nil {
				t.Errorf("%#x at byte %d from the end: the store carries on after %v", flip, back, err)
			}
			must(t, s.Close())
		}
	}
}

// Damage to several bytes could make a footer name another block of its file, whose checksum is right.
func TestAFooterThatNamesAnotherBlockIsAnError(t *testing.T) {
	const rows = 60_000 // enough for an index of two levels, whose parts each look like a whole one
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	fill(t, s, 0, rows, 1)
	must(t, errors.Join(s.Flush(), s.Close()))
	names, _ := fs.List("rows")
	slices.Sort(names)
	table := "rows/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	data, _ := fs.UnsafeGetFileDataBuffer(table)
	reader, err := sstable.NewMemReader(data, sstable.ReaderOptions{Comparer: s.fileOptions.Comparer})
	must(t, err)
	layout, err := reader.Layout()
	must(t, errors.Join(err, reader.Close()))
	if len(layout.Index) < 2 {
		t.Fatalf("the index has %d parts", len(layout.Index))
	}
	for _, other := range append(layout.Index, layout.Data[0].Handle, layout.Properties) {
		for _, handles := range [][]block.Handle{{layout.MetaIndex, other}, {other, layout.TopIndex}} {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			data, _ := damaged.UnsafeGetFileDataBuffer(table)
			rest := data[len(data)-footerBytes+1:][:handlesBytes]
			clear(rest)
			for _, handle := range handles {
				rest = rest[handle.EncodeVarints(rest):]
			}
			s := open(t, damaged)
			if got, err := countFilled(s, 1); err == nil {
				t.Errorf("with %v there is no error, and %d rows are right", handles, got)
			}
			must(t, s.Close())
		}
	}
}
