package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// ErrNotEmpty means that a span has rows, or removals of them, so that it cannot be filled.
var ErrNotEmpty = errors.New("the span is not empty")

// Filling is Import for a span in which the store has nothing. It writes the chunks as tables of the bottom, past the
// arenas, which costs half as much and holds no other writer up. Nothing shows until Finish, and then all does.
//
// Nobody else may write to the span meanwhile. One task at a time may use it, and must end with Finish or Abandon.
type Filling struct {
	store  *Store
	span   base.Span
	next   []byte // the stored key at which the next chunk must begin
	arenas int64  // how many had been begun by the start
	files  stagedFiles
	table  stagedTable
	reader chunkReader
}

// NewFilling returns nil if the store has anything in the span.
func (s *Store) NewFilling(span base.Span) *Filling {
	f := &Filling{store: s, span: span, files: stagedFiles{store: s, category: vfs.WriteCategoryUnspecified}}
	f.table = stagedTable{files: &f.files, space: bottom}
	lower, upper := bounds(span)
	f.next = lower

	s.queue.mu.Lock()
	v := s.view.Load()
	layers := v.hold()
	f.arenas = s.queue.sealed + 1
	s.queue.mu.Unlock()
	defer release(v.files, layers)
	for _, l := range layers {
		if l.each(lower, upper, func(entry) error { return ErrNotEmpty }) != nil {
			return nil
		}
	}
	if f.checkEmpty(v.files) != nil {
		return nil
	}
	return f
}

func (f *Filling) checkEmpty(set *fileSet) error {
	lower, upper := bounds(f.span)
	taken, err := set.firstRowFrom(lower)
	if err == nil && compare(taken, upper) < 0 {
		return ErrNotEmpty
	}
	return err
}

// Add takes the next chunk of a whole export. Finish reports any error.
func (f *Filling) Add(data []byte) {
	if f.files.err != nil {
		return
	}
	k, err := f.reader.read(data, f.span)
	if err == nil && (k.since.Time != 0 || !bytes.Equal(k.from, f.next)) {
		err = fmt.Errorf("%w: some rows are left out", ErrBadChunk)
	}
	if err != nil {
		f.files.err = err
		return
	}
	full := f.store.tableBytes()
	intact := f.reader.intact
	for i := 0; i < len(k.versions); {
		v := k.versions[i]
		if f.table.size() >= full && !bytes.Equal(prefixOf(v.key), prefixOf(f.table.writer.last)) {
			f.table.finish() // a table ends only between two rows
		}
		if len(intact) > 0 && intact[0].first == i {
			f.table.addBlock(intact[0], k.versions[i:intact[0].end])
			i = intact[0].end
			intact = intact[1:]
		} else {
			f.table.add(v.key, isSet, v.row)
			i++
		}
	}
	f.next = append(f.next[:0], k.to...)
}

// Finish makes the rows visible and durable. After an error the span may have all of them, or none.
func (f *Filling) Finish() error {
	defer f.Abandon()
	s := f.store
	f.table.finish()
	if _, upper := bounds(f.span); f.files.err != nil || !bytes.Equal(f.next, upper) {
		return cmp.Or(f.files.err, fmt.Errorf("%w: the last is missing", ErrBadChunk))
	}
	finished := make(chan error, 1)
	if !s.spawn(func() { finished <- f.ingest() }) {
		return pebble.ErrClosed
	}
	return <-finished
}

func (f *Filling) ingest() error {
	s := f.store
	// A crash must still leave a prefix of the writes, and an earlier clear must not come down on these rows.
	if s.queue.flushedCount() < f.arenas {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	s.sinking.stop()
	defer s.sinking.Unlock()
	set := s.holdFiles()
	defer set.release()
	if err := f.checkEmpty(set); err != nil || len(f.files.paths) == 0 {
		return err
	}
	return s.changeFiles(nil, func() error { return s.db.Ingest(context.Background(), f.files.paths) })
}

// Abandon removes the files that have been written.
func (f *Filling) Abandon() {
	f.table.finish()
	f.files.discard()
}
