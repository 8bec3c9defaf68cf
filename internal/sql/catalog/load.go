package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sql/sqlerr"
)

// A transaction that has more rows for a table than one commit can take writes them beforehand, into a space that no
// catalog has. Its commit then only gives the table that space:
//
//	reserve the space, and write a note --> many small transactions --> commit: the table moves, and the note goes
//	                                                                \-> or else: the note is marked, and the space discarded
//
// Every one of those transactions reads the note. So nothing is written after the mark, and no commit follows it.
// The load's node also writes a sign of life now and then. Any node may abandon a load that has given none for long.

// Loads holds the notes. Under each note's key are its sign of life and its receipts.
var Loads = base.Prefix(loadPrefix)

// Load is a note.
type Load struct {
	Space, Spaces uint32 // the first, and how many
	// Host, if not zero, is the space of the table for which it fills an index. Its own Space then only names it.
	Host uint32 `json:",omitempty"`
	// Guests has a stranded for each table whose rows go among those of its group, and cannot be discarded as a span.
	Guests    []NotedRow `json:",omitempty"`
	Abandoned bool       `json:",omitempty"`
}

// Loaded tells change feeds that a table's rows were written before the commit that gave it its Space.
type Loaded struct {
	Space, Number uint32 // the table's and its primary index's, at the time
	// SameRows says that they are the rows that the table had before the statement, with the same values. NewRows says
	// that some may be new.
	SameRows, NewRows bool `json:",omitempty"`
	// Ended is a time by which the load had written all its rows. It is only a hint.
	Ended base.Timestamp `json:",omitempty"`
}

// LoadedSince returns how the table has been loaded since an earlier definition, which may be nil. It returns nil if the
// table has not been.
func (t *Table) LoadedSince(was *Table) *Loaded {
	switch {
	case t.Loaded == nil || t.Loaded.Space != t.Space || was != nil && was.Space == t.Space:
		return nil
	case t.Loaded.Number != t.Primary.Number: // it has had other keys since, and the commit has written all their rows
		return nil
	case was == nil:
		return &Loaded{NewRows: true}
	}
	return t.Loaded
}

// ErrLoadAbandoned is for a load that has been silent for so long that another node took it for dead.
var ErrLoadAbandoned = sqlerr.New(sqlerr.SerializationFailure, "the rows that were being loaded have been discarded").
	WithHint("This node could not reach the others for minutes. Nothing was committed. Retry it.")

// Key returns the key of the note.
func (l *Load) Key() base.Key { return base.Key(appendNumber([]byte(loadPrefix), l.Space)) }

func (l *Load) lifeKey() base.Key { return l.Key() + "l" }

// firstLoadedIndex is above any Table.LastIndex.
const firstLoadedIndex = 1 << 31

// IndexNumber returns the number of the index that a load with a Host fills. No other index has ever had it.
func (l *Load) IndexNumber() uint32 { return firstLoadedIndex + l.Space }

// Span returns the keys that the load fills.
func (l *Load) Span() base.Span {
	if l.Host != 0 {
		return Area{l.Host, l.IndexNumber()}.Span()
	}
	return base.Span{Start: base.Key(appendNumber(nil, l.Space)), End: base.Key(appendNumber(nil, l.Space+l.Spaces))}
}

// Holds reports whether a table is in one of its spaces.
func (l *Load) Holds(t *Table) bool {
	return t.Kind == Stored && t.Space >= l.Space && t.Space < l.Space+l.Spaces
}

// UsedBy reports whether any table of a catalog has some of its keys, if only as a member of a group.
func (l *Load) UsedBy(s *Snapshot) bool {
	return slices.ContainsFunc(All[*Table](s.Unnoted()), func(t *Table) bool {
		if l.Host != 0 {
			return t.Kind == Stored && t.Space == l.Host && t.Stores(l.IndexNumber())
		}
		return t.Kind == Stored && slices.ContainsFunc(t.Spans(), l.Span().Overlaps)
	})
}

func (s *Snapshot) withNextSpace(space uint32) *Snapshot {
	next := s.withObjects(s.objects)
	next.counters.NextSpace = space
	return next
}

// NewLoad reserves a space for each of some tables, which are defined as they will be but for that. Unless the pin is
// Locked, it may wait for the turn to change the catalog, and gives that back. Begin must follow.
func (p *Pin) NewLoad(ctx context.Context, tables []*Table, aside TurnAside) (*Load, error) {
	first, err := p.reserveSpaces(ctx, uint32(len(tables)), aside)
	l := &Load{Space: first, Spaces: uint32(len(tables))}
	var areas []Area
	for i, t := range tables {
		if t.Primary.In != nil {
			areas = append(areas, t.Area())
			moved := *t
			moved.Space = first + uint32(i)
			moved.Primary = new(*t.Primary)
			moved.linkPrimary()
			l.Guests = append(l.Guests, NotedRow{[]byte(strandedKey(&moved)), strandedNote(&moved)})
		}
	}
	if err == nil && p.Locked() { // or else it knows only areas that are committed
		err = p.reserveAreas(ctx, areas)
	}
	return l, err
}

// NewIndexLoad is NewLoad for a new index of a table that stays where it is.
func (p *Pin) NewIndexLoad(ctx context.Context, t *Table, aside TurnAside) (*Load, error) {
	space, err := p.reserveSpaces(ctx, 1, aside)
	return &Load{Space: space, Host: t.Space}, err
}

// Begin writes the note.
func (l *Load) Begin(ctx context.Context, db kv.DB) error {
	txn := db.Begin(kv.Options{})
	txn.Put(l.Key(), encode(l))
	return unlessAmbiguous(txn.Commit(ctx))
}

// WithoutLoads returns Committed, but with the spaces and index numbers unused that have been reserved since the pin was
// Locked. The transaction may have made tables or indexes below those, and dropped them again.
func (p *Pin) WithoutLoads() *Snapshot {
	s := p.cached.withNextSpace(p.asFound.counters.NextSpace)
	if s.counters.Changes == p.asFound.counters.Changes { // it has announced nothing
		return s
	}
	for _, was := range All[*Table](p.asFound) {
		if t := Get[*Table](s, was.ID); t.LastIndex > was.LastIndex {
			t = t.Clone()
			t.LastIndex = was.LastIndex
			s = s.With(t)
		}
	}
	return s
}

// Garbage returns the spans that have no owner once the pin's transaction has committed, which has begun some loads. Those
// that it does not use at all are left to Abandon.
func (p *Pin) Garbage(loads []*Load) []base.Span {
	if p.private.Same(p.cached.Snapshot) {
		return nil
	}
	_, garbage := Difference(p.WithoutLoads(), p.private)
	for _, l := range loads {
		if l.UsedBy(p.private) {
			garbage = append(garbage, l.vacated(p.private)...)
		}
	}
	return garbage
}

// vacated returns those of the load's spaces whose tables have gone, or moved on.
func (l *Load) vacated(s *Snapshot) (spans []base.Span) {
	var held []uint32
	for _, t := range All[*Table](s) {
		if l.Holds(t) {
			held = append(held, t.Space)
		}
	}
	for first, last := range unused(l.Space, l.Space+l.Spaces, held) {
		spans = append(spans, (&Load{Space: first, Spaces: last + 1 - first}).Span())
	}
	return withoutAreas(spans, areasInUse(s))
}

// HasReadAll reports whether any change of the catalog would outdate the transaction.
func (p *Pin) HasReadAll() bool { return p.reads.footprint.All }

// MayHaveTurn reports whether Lock has been called. The transaction may have the lock even if that has failed.
func (p *Pin) MayHaveTurn() bool { return p.queued }

// KeepNumbers keeps a table's present index numbers from being used again, even if the running statement is undone.
func (p *Pin) KeepNumbers(t *Table) { p.numbered = append(p.numbered, t) }

// liveNote takes the row of a load's note, and fails if the load has ended.
func liveNote(row []byte) (found Load, _ error) {
	if row == nil || decode(row, &found) != nil || found.Abandoned {
		return found, ErrLoadAbandoned
	}
	return found, nil
}

func checkNote(row []byte) error {
	_, err := liveNote(row)
	return err
}

// SwapReceipt makes a transaction one of the load's, which is to write some rows. It writes a worker's receipt, and
// returns the last.
func (l *Load) SwapReceipt(
	ctx context.Context, txn kv.Txn, rows sorted.Block, worker string, receipt []byte,
) (last []byte, _ error) {
	ops := []kv.Op{{Kind: kv.Get, Key: l.Key()}, {Kind: kv.Get, Key: l.Key() + "r" + base.Key(worker)}}
	if err := txn.Do(ctx, ops); err != nil {
		return nil, err
	}
	note, err := liveNote(ops[0].Row)
	if err != nil {
		return nil, err
	} else if !note.owns(rows) {
		return nil, ErrOutsideLoad
	}
	txn.Put(ops[1].Key, receipt)
	return ops[1].Row, nil
}

// ErrOutsideLoad stops a load whose caller has a bug, before that does any harm.
var ErrOutsideLoad = sqlerr.New(sqlerr.InternalError, "a load was about to write keys that are not its own")

// owns reports whether a note names all of some keys. No table reads those until the load commits, and they are deleted
// if it never does.
func (l *Load) owns(rows sorted.Block) bool {
	if rows.Len() == 0 || l.Span().Covers(rows.Span()) {
		return true
	}
	return slices.ContainsFunc(l.Guests, func(guest NotedRow) bool {
		var note stranded
		if decode(guest.Row, &note) != nil || len(note.Tag) == 0 || !note.Area.Span().Covers(rows.Span()) {
			return false
		}
		member := note.member()
		for key := range rows.All() {
			if !member.Holds(key) {
				return false
			}
		}
		return true
	})
}

// PutDefinitions tells other nodes from which definition of a table the load fills which.
func (l *Load) PutDefinitions(txn kv.Txn, from, to *Table) {
	txn.Put(l.Key()+"d", encode([2]*Table{from, to}))
}

// Definitions returns those two, for Snapshot.With.
func (l *Load) Definitions(ctx context.Context, txn kv.Txn) (tables [2]*Table, _ error) {
	ops := []kv.Op{{Kind: kv.Get, Key: l.Key() + "d"}}
	if err := txn.Do(ctx, ops); err != nil {
		return tables, err
	}
	err := decode(ops[0].Row, &tables)
	return tables, err
}

// ShowLife keeps other nodes from abandoning the load.
func (l *Load) ShowLife(ctx context.Context, db kv.DB) error {
	return unlessAmbiguous(kv.Update(ctx, db, func(txn kv.Txn) error {
		ops := []kv.Op{{Kind: kv.Get, Key: l.Key()}}
		if err := txn.Do(ctx, ops); err != nil {
			return err
		}
		txn.Put(l.lifeKey(), []byte{})
		return checkNote(ops[0].Row)
	}))
}

// Complete is for a transaction that has begun some loads, and is about to commit a catalog. It removes the notes of those
// that the catalog uses. The others must not have been abandoned either, since the transaction may have read their rows.
// Tidy should follow the commit.
func Complete(ctx context.Context, txn kv.Txn, loads []*Load, committing *Snapshot) error {
	var ops []kv.Op
	for _, l := range loads {
		ops = append(ops, kv.Op{Kind: kv.Lock, Key: l.Key()})
	}
	err := txn.Do(ctx, ops)
	for i := 0; i < len(ops) && err == nil; i++ {
		if loads[i].UsedBy(committing) {
			txn.Put(ops[i].Key, nil)
		}
		err = checkNote(ops[i].Row)
	}
	return err
}

// ErrLoadLives says that a load which seemed dead has given a sign of life.
var ErrLoadLives = errors.New("the load is still under way")

// Abandon makes sure that the load is never completed, unless it has been already. If it reports true, the caller
// discards the load's Span, and deletes the rows of its Guests. Tidy should follow in either case. It fails with
// ErrLoadLives if there has been a sign of life after a timestamp.
func (l *Load) Abandon(ctx context.Context, store *Store, silentSince base.Timestamp) (abandoned bool, err error) {
	err = kv.Update(ctx, store.db, func(txn kv.Txn) error {
		ops := []kv.Op{{Kind: kv.Lock, Key: l.Key()}, {Kind: kv.Get, Key: l.lifeKey()}}
		if err := txn.Do(ctx, ops); err != nil {
			return err
		} else if ops[1].Row != nil && ops[1].Written > silentSince {
			return ErrLoadLives
		}
		current, err := store.Reload(ctx) // an unsafe recovery may have kept the note of a load that was completed
		abandoned = err == nil && ops[0].Row != nil && !l.UsedBy(current.Snapshot)
		if abandoned {
			txn.Put(l.Key(), encode(Load{Space: l.Space, Spaces: l.Spaces, Host: l.Host, Abandoned: true}))
			for _, guest := range l.Guests {
				txn.Put(base.Key(guest.Key), guest.Row)
			}
		}
		return err
	})
	return abandoned && err == nil, err
}

// Tidy removes all that is left of the note of a load that has ended.
func (l *Load) Tidy(ctx context.Context, db kv.DB) error {
	return kv.Update(ctx, db, func(txn kv.Txn) error {
		rows, err := kv.ScanAll(ctx, txn, base.Prefix(l.Key()))
		for _, row := range rows {
			txn.Put(row.Key, nil)
		}
		return err
	})
}

// SilentLoads returns those that have given no sign of life for some time.
func SilentLoads(ctx context.Context, db kv.DB, silence time.Duration) (loads []FoundLoad, _ error) {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	all, err := readLoads(ctx, txn)
	now, _ := txn.Observed()
	for _, l := range all {
		if now.Sub(l.LastWritten) >= silence {
			loads = append(loads, l)
		}
	}
	return loads, err
}

// FoundLoad is a load as any node finds it.
type FoundLoad struct {
	*Load
	LastWritten base.Timestamp // of the note, and of all under it
}

func readLoads(ctx context.Context, txn kv.Txn) (loads []FoundLoad, _ error) {
	rows, err := kv.ScanAll(ctx, txn, Loads)
	for len(rows) > 0 && err == nil {
		l := FoundLoad{Load: &Load{Space: leadingNumber(rows[0].Key[len(loadPrefix):])}}
		if rows[0].Key == l.Key() { // or else it was completed, and only receipts are left
			err = decode(rows[0].Row, l.Load)
		}
		for ; len(rows) > 0 && base.Prefix(l.Key()).Contains(rows[0].Key); rows = rows[1:] {
			l.LastWritten = max(l.LastWritten, rows[0].Written)
		}
		loads = append(loads, l)
	}
	if err != nil {
		return nil, err
	}
	return loads, nil
}

// leadingNumber returns the number with which a key begins.
func leadingNumber(key base.Key) uint32 { return parseNumber([]byte(key[:numberLength(key[0])])) }

// numberLength returns how many bytes appendNumber has written, given the first.
func numberLength(first byte) int {
	switch first {
	case 0xf0:
		return 3
	case 0xf1:
		return 5
	}
	return 1
}

// MayBeFed reports whether a change feed may send a table. allTables is as for Traced.
func (s *Snapshot) MayBeFed(t *Table, allTables bool) bool {
	e := exposureOf(s.Unnoted(), t.ID)
	return e.publications != nil || allTables && e.name != ""
}
