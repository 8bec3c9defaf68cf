package bulk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// Sink takes the new rows of some tables, and their entries, from the executor. Each index is one stream.
type Sink struct {
	To *Buffer
	// Lines has the tag for each row of the executor's input, if they have any.
	Lines []int64
	// Rows counts those that it has taken.
	Rows int64
	// Unchecked says that its user will check the foreign keys of all the rows afterwards.
	Unchecked bool
	// Again says that some of the rows may have been written already. One that is stored just so is then no duplicate.
	Again bool
	// Places says that each row is to have its place for a change feed: see catalog.LoadPlace.
	Places bool

	streams []stream
	numbers map[*exec.Target]int // of each target's first stream
	key     []byte               // the last that was moved
	row     []byte               // the last that was given its place
}

type stream struct {
	target  *exec.Target
	index   *exec.Index
	vacancy kv.Vacancy
	hasRows *atomic.Bool // shared with the sink's copies
	// The plan makes keys with one prefix, and they are stored with the other.
	prefix, movedTo base.Key
}

// NewSink returns a Sink for a plan that exec.Loadable accepts. It has yet to be given a buffer.
func NewSink(p *exec.Plan) *Sink {
	s := &Sink{numbers: map[*exec.Target]int{}}
	for _, t := range exec.LoadTargets(p) {
		s.numbers[t] = len(s.streams)
		s.addStream(t, t.Primary, t.Table.Primary.Prefix(), t.Table.HasPrimaryKey())
		for _, index := range t.Indexes {
			s.addStream(t, index, index.Def.Prefix(), index.Def.Unique)
		}
	}
	return s
}

func (s *Sink) addStream(t *exec.Target, index *exec.Index, prefix base.Key, unique bool) {
	vacancy := kv.AnyKeys
	if unique {
		vacancy = kv.AbsentKeys
	}
	s.streams = append(s.streams, stream{t, index, vacancy, new(atomic.Bool), prefix, prefix})
}

// BeginRow implements exec.Sink.
func (s *Sink) BeginRow(t *exec.Target) (firstStream int) {
	s.Rows++
	firstStream = s.numbers[t]
	if hasRows := s.streams[firstStream].hasRows; !hasRows.Load() {
		hasRows.Store(true)
	}
	return firstStream
}

// Copy returns a sink for the same streams, with a buffer of its own.
func (s *Sink) Copy() *Sink {
	return &Sink{To: new(Buffer), Unchecked: s.Unchecked, Places: s.Places, streams: s.streams, numbers: s.numbers}
}

// HasRows reports whether the sink, or a copy of it, has taken any row of a target.
func (s *Sink) HasRows(t *exec.Target) bool { return s.streams[s.numbers[t]].hasRows.Load() }

// ChecksParents implements exec.Sink.
func (s *Sink) ChecksParents() bool { return s.Unchecked }

// Add implements exec.Sink.
func (s *Sink) Add(stream int, key base.Key, value []byte, inputRow int) {
	var line int64
	if inputRow > 0 && s.Lines != nil {
		line = s.Lines[inputRow-1]
	}
	if of := &s.streams[stream]; s.Places && of.index == of.target.Primary {
		s.row = catalog.AppendLoadPlace(append(s.row[:0], value...), cmp.Or(line, s.Rows))
		value = s.row
	}
	s.To.Add(stream, s.moved(stream, key), value, line)
}

// moved returns where a key of the plan is stored. That is valid until the next call.
func (s *Sink) moved(stream int, key base.Key) base.Key {
	of := &s.streams[stream]
	if of.movedTo == of.prefix {
		return key
	}
	s.key = of.appendMoved(s.key[:0], key)
	return base.Key(unsafe.String(&s.key[0], len(s.key)))
}

func (s *stream) appendMoved(to []byte, key base.Key) []byte {
	return append(append(to, s.movedTo...), key[len(s.prefix):]...)
}

// unmoved returns the plan's key for a stored one.
func (s *stream) unmoved(key base.Key) base.Key { return s.prefix + key[len(s.movedTo):] }

// MoveTo has the rows go under other definitions of the plan's tables, which are in no groups. It adds those that the sink
// has put in an earlier buffer, and calls flush between them.
func (s *Sink) MoveTo(tables []*catalog.Table, earlier *Buffer, flush func() error) error {
	s.Places = false // no feed follows such a load, and the earlier rows may have theirs
	byID := map[catalog.ID]*catalog.Table{}
	for _, t := range tables {
		byID[t.ID] = t
	}
	for i := range s.streams {
		of := &s.streams[i]
		t := byID[of.target.Table.ID]
		of.movedTo = t.Primary.Prefix()
		if of.index != of.target.Primary {
			of.movedTo = t.Index(of.index.Def.ID).Prefix()
		}
	}
	for i := range earlier.streams {
		for key, value := range earlier.streams[i].All() {
			s.Add(i, key, value, 0)
			if err := flush(); err != nil {
				return err
			}
		}
		earlier.streams[i] = sorted.Builder{}
	}
	return nil
}

// Duplicate is the error for a row whose key in a unique index is taken.
type Duplicate struct {
	Target *exec.Target
	Index  *exec.Index
	Row    kv.Pair  // its Row is nil if the sink was given only the entry
	Stored base.Key // where that row is to be found
	Line   int64
}

func (d *Duplicate) Error() string { return "a key of " + d.Index.Def.Name + " is taken" }

func (s *Sink) duplicate(runs []sorted.Run, number int, of sorted.Repeat) error {
	t := s.streams[number].target
	primary := s.numbers[t]
	key := s.streams[number].unmoved(of.Key)
	d := &Duplicate{Target: t, Index: s.streams[number].index, Row: kv.Pair{Key: key, Row: of.Value}, Line: of.Tag}
	if number != primary {
		if def := d.Index.Def; d.Index.Records && def.RecordSpan().Contains(key) { // two rows have one primary key
			d.Index = t.Primary
			d.Row = kv.Pair{Key: t.Table.RowKeyOfRecord(def, key)}
		} else {
			d.Row = kv.Pair{Key: t.Table.RowKeyOf(key, of.Value)}
		}
		d.Stored = base.Key(s.streams[primary].appendMoved(nil, d.Row.Key))
		if rows := runs[primary]; rows.Has(d.Stored) {
			_, d.Row.Row = rows.Row(rows.From(d.Stored))
		}
	}
	return d
}

// Taken returns the Duplicate for the earliest row that has one of some keys, which are among the runs'.
func (s *Sink) Taken(runs []sorted.Run, keys []base.Key) error {
	var first *sorted.Repeat
	var stream int
	for number, run := range runs {
		for _, key := range keys {
			if i := run.From(key); run.Has(key) && (first == nil || run.Tags[i] < first.Tag) {
				_, value := run.Row(i)
				first, stream = &sorted.Repeat{Key: key, Value: value, Tag: run.Tags[i]}, number
			}
		}
	}
	return s.duplicate(runs, stream, *first)
}

// repeated returns the Duplicate for the earliest row that repeats a key within some runs, or nil.
func (s *Sink) repeated(runs []sorted.Run) error {
	stream := -1
	for number, run := range runs {
		if run.Repeats != nil && (stream < 0 || run.Repeats[0].Tag < runs[stream].Repeats[0].Tag) {
			stream = number
		}
	}
	if stream < 0 {
		return nil
	}
	return s.duplicate(runs, stream, runs[stream].Repeats[0])
}

// Ingest gives all the rows to one transaction, and returns them for Taken. Their keys must differ from those that it has
// written since a savepoint.
func (s *Sink) Ingest(txn kv.WriteBuffer, since kv.Savepoint) (runs []sorted.Run, err error) {
	runs = s.To.Sort()
	for at, key := range txn.Writes() {
		if at >= since && slices.ContainsFunc(runs, func(run sorted.Run) bool { return run.Has(key) }) {
			return runs, s.Taken(runs, []base.Key{key})
		}
	}
	err = s.repeated(runs)
	for i := 0; i < len(runs) && err == nil; i++ {
		err = txn.Ingest(runs[i].Block, s.streams[i].vacancy)
	}
	return runs, err
}

// chunkTimeout outlasts a failover.
const chunkTimeout = time.Minute

// WriteChunk is a Config.Write for the keys of a load, which nobody else writes.
//
// A chunk must be written exactly once, or it would seem to repeat its own keys. So its transaction also writes a
// receipt, which every try reads first.
func (s *Sink) WriteChunk(ctx context.Context, db kv.DB, load *catalog.Load, worker string, chunk Chunk) error {
	if chunk.Repeats != nil {
		return s.repeated(chunk.Runs)
	}
	receipt := []byte(rand.Text())
	var taken []base.Key
	try := func() error {
		txn := db.Begin(kv.Options{})
		defer txn.Rollback()
		last, err := load.SwapReceipt(ctx, txn, chunk.Rows, worker, receipt)
		if err != nil || bytes.Equal(last, receipt) {
			return err
		}
		if taken != nil && s.Again {
			if chunk.Rows, taken, err = withoutStored(ctx, db, chunk.Rows); err != nil {
				return err
			}
		}
		if taken != nil { // and not by an earlier try
			return s.Taken(chunk.Runs, taken)
		} else if err := txn.Ingest(chunk.Rows, s.streams[chunk.Stream].vacancy); err != nil {
			return err
		}
		return txn.Commit(ctx)
	}
	for end := time.Now().Add(chunkTimeout); ; {
		err := try()
		if occupied, ok := errors.AsType[*kv.OccupiedError](err); ok {
			taken = occupied.Taken
		} else if !retry.IsTransient(err) && !errors.Is(err, kv.ErrBacklogged) {
			return err
		}
		if time.Now().After(end) { // of the client's own transaction, nothing is in doubt
			return fmt.Errorf("%w: a part of the load could not be written for %v: %v", kv.ErrUnavailable, chunkTimeout, err)
		} else if err := sleep.For(ctx, mathrand.N(500*time.Millisecond)); err != nil {
			return err
		}
	}
}

// withoutStored leaves out the rows that are stored as they are, and returns the keys that have other rows.
func withoutStored(ctx context.Context, db kv.DB, rows sorted.Block) (_ sorted.Block, taken []base.Key, _ error) {
	var ops []kv.Op
	for key := range rows.All() {
		ops = append(ops, kv.Op{Kind: kv.Get, Key: key})
	}
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	if err := txn.Do(ctx, ops); err != nil {
		return rows, nil, err
	}
	var same []base.Key
	for i, op := range ops {
		if _, value := rows.Row(i); op.Row != nil && bytes.Equal(op.Row, value) {
			same = append(same, op.Key)
		} else if op.Row != nil {
			taken = append(taken, op.Key)
		}
	}
	return rows.Without(same), taken, nil
}
