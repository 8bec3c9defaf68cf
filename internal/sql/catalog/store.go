package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/row"
)

// Store is one node's cache of the catalog. It is safe for concurrent use.
type Store struct {
	db      kv.DB
	lease   kv.CatalogLease
	current atomic.Pointer[Cached]

	mu       sync.Mutex // orders the changes of current, and guards the two fields below
	replaced []*Cached  // the last few catalogs before current, oldest first
	// writes remembers writesBetween by the two versions, as every open transaction asks the same after a change.
	writes map[[2]base.Timestamp]*kv.Footprint

	// catchingUp admits one CatchUp at a time, since a schema barrier sends every session there at once.
	catchingUp chan struct{}

	past chan *Cached // holds what Past last read, or nil. Whoever has taken that out may read another

	spare             spareSpaces
	leftoversReserved atomic.Bool // see Pin.reserveLeftovers

	// These are for mend.go.
	cluster kv.Cluster                      // or nil
	mended  atomic.Pointer[retention.Heard] // what the catalog is known to have been mended for
	mending chan struct{}                   // admits one Mend at a time
}

// Cached is a snapshot, and a time at which it was the catalog.
type Cached struct {
	*Snapshot
	ReadAt base.Timestamp

	switches []string
}

func newCached(s *Snapshot, readAt base.Timestamp) *Cached {
	c := &Cached{Snapshot: s, ReadAt: readAt}
	if everybody := Get[*Role](s, Everybody); everybody != nil {
		c.switches = everybody.Switches
	}
	return c
}

// Switched is Snapshot.Switched with no look-up, since every batch asks.
func (c *Cached) Switched(name string) bool { return slices.Contains(c.switches, name) }

// NewStore returns a cache that holds the initial catalog until it is reloaded. Only a Pin needs the lease.
func NewStore(db kv.DB, lease kv.CatalogLease) *Store {
	s := &Store{db: db, lease: lease, catchingUp: make(chan struct{}, 1), mending: make(chan struct{}, 1)}
	s.current.Store(newCached(initial(), 0))
	s.spare.reserving = make(chan struct{}, 1)
	s.past = make(chan *Cached, 1)
	s.past <- nil
	return s
}

// Current makes no trip.
func (s *Store) Current() *Cached { return s.current.Load() }

// confirmed returns a catalog that is no older than a moment, as far as some reads are concerned.
func (s *Store) confirmed(ctx context.Context, moment base.Moment, reads *kv.Footprint) (*Cached, error) {
	if err := s.lease.Witness(ctx, moment); err != nil {
		return s.Current(), err
	}
	now, err := s.lease.Now(ctx)
	if err == nil {
		_, err = s.lease.Confirm(ctx, now, reads)
	}
	return s.Current(), err
}

// asOf returns the catalog of a timestamp that the lease has confirmed. If the node has skipped or forgotten that
// one, it returns a later one, to whose version the caller must move up.
func (s *Store) asOf(at base.Timestamp) *Cached {
	if current := s.Current(); current.version <= at {
		return current
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	later := s.Current()
	for _, c := range slices.Backward(s.replaced) {
		if c.version > at {
			later = c
			continue
		}
		if at <= c.ReadAt || later.counters.Changes == c.counters.Changes+1 {
			return c
		}
		break
	}
	return later
}

// Past returns the catalog of a timestamp that is past. It may cost one read of the whole catalog.
func (s *Store) Past(ctx context.Context, at base.Timestamp) (*Snapshot, error) {
	if known := s.asOf(at); known.version <= at && at <= known.ReadAt {
		return known.Snapshot, nil
	}
	var last *Cached
	select {
	case last = <-s.past:
		defer func() { s.past <- last }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if last != nil && last.version <= at && at <= last.ReadAt {
		return last.Snapshot, nil
	}
	txn := s.db.Begin(kv.Options{At: at, MaxStaleness: 1})
	defer txn.Rollback()
	version, pairs, err := read(ctx, txn, true)
	if err != nil {
		return nil, err
	} else if version.Row == nil {
		return initial(), nil
	}
	then, err := build(s.Current().Snapshot, version, pairs)
	if err == nil {
		last = newCached(then, at)
	}
	return then, err
}

// The bounds on Store.replaced and Store.writes. A transaction needs them only if changes overtake one statement.
const maxReplaced, maxWrites = 4, 64

// writesBetween returns the entries that differ between two committed catalogs, or nil if they are the same.
func (s *Store) writesBetween(before, after *Snapshot) *kv.Footprint {
	if before.Same(after) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := [2]base.Timestamp{before.version, after.version}
	if s.writes[key] == nil {
		if s.writes == nil || len(s.writes) == maxWrites {
			s.writes = map[[2]base.Timestamp]*kv.Footprint{}
		}
		s.writes[key] = writesBetween(before, after, sameRevision)
	}
	return s.writes[key]
}

// Untouched reports whether the cluster has never changed its catalog.
func (s *Snapshot) Untouched() bool { return s.version == 0 }

// Reload returns a catalog with every change that committed before the call. If there is none that
// the cache lacks, it costs one read.
func (s *Store) Reload(ctx context.Context) (*Cached, error) { return s.reload(ctx, 0) }

// ReloadChanged is Reload for a caller that expects a change. It costs one read of the whole catalog.
func (s *Store) ReloadChanged(ctx context.Context) (*Cached, error) {
	return s.reload(ctx, s.Current().version+1)
}

// CatchUp returns a catalog that was read no earlier than atLeast.
func (s *Store) CatchUp(ctx context.Context, atLeast base.Timestamp) (*Cached, error) {
	if current := s.Current(); current.ReadAt >= atLeast {
		return current, nil
	}
	select {
	case s.catchingUp <- struct{}{}:
		defer func() { <-s.catchingUp }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if current := s.Current(); current.ReadAt >= atLeast {
		return current, nil
	}
	return s.reload(ctx, atLeast)
}

func (s *Store) reload(ctx context.Context, atLeast base.Timestamp) (*Cached, error) {
	txn := s.db.Begin(kv.Options{})
	defer txn.Rollback()
	known := s.Current()
	if _, err := txn.Snapshot(ctx, max(atLeast, known.version)); err != nil {
		return nil, err
	}
	// Whoever catches up knows of a change, and a table waits meanwhile, so it asks for everything in one trip.
	version, pairs, err := read(ctx, txn, atLeast != 0)
	if err == nil && atLeast == 0 && version.Written != known.version {
		version, pairs, err = read(ctx, txn, true)
	}
	if err != nil {
		return nil, err
	}
	readAt, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return nil, err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	current := s.Current()
	snapshot := current.Snapshot
	if version.Written < current.version {
		return current, nil
	} else if version.Written > current.version {
		if snapshot, err = build(current.Snapshot, version, pairs); err != nil {
			return nil, err
		}
		s.replaced = append(slices.Delete(s.replaced, 0, max(0, len(s.replaced)+1-maxReplaced)), current)
	}
	next := newCached(snapshot, max(readAt, current.ReadAt))
	s.current.Store(next)
	return next, nil
}

// read returns the row at versionKey, and perhaps the objects'.
func read(ctx context.Context, txn kv.Txn, withObjects bool) (version kv.Pair, objects []kv.Pair, _ error) {
	spans := []base.Span{base.Prefix(objectPrefix), base.Point(versionKey)}
	if !withObjects {
		ops := []kv.Op{{Kind: kv.Get, Key: versionKey}}
		err := txn.Do(ctx, ops)
		return kv.Pair{Row: ops[0].Row, Written: ops[0].Written}, nil, err
	}
	for len(spans) > 0 {
		page, err := txn.Read(ctx, kv.Query{Spans: spans})
		if err != nil {
			return version, nil, err
		}
		objects = append(objects, page.Rows...)
		spans = page.Rest
	}
	if last := len(objects) - 1; last >= 0 && objects[last].Key == versionKey {
		version = objects[last]
		objects = objects[:last]
	}
	return version, objects, nil
}

// stored is an object's row: exactly one of the pointers is set.
type stored struct {
	Revision uint64 `json:",omitempty"` // of a Table
	// Expressions, for a Table, is the version that has stored all its results which are not marked: see outdated.go.
	Expressions exprversion.Version `json:",omitzero"`

	Database *Database `json:",omitempty"`
	Schema   *Schema   `json:",omitempty"`
	Enum     *Enum     `json:",omitempty"`
	Table    *Table    `json:",omitempty"`
	Role     *Role     `json:",omitempty"`
	Routine  *Routine  `json:",omitempty"`
}

func storedOf(object Object, in counters) (o stored) {
	o.Database, _ = object.(*Database)
	o.Schema, _ = object.(*Schema)
	o.Enum, _ = object.(*Enum)
	o.Table, _ = object.(*Table)
	o.Role, _ = object.(*Role)
	o.Routine, _ = object.(*Routine)
	if o.Table != nil {
		o.Expressions = exprversion.RulesFor(in.Expressions).Version()
	}
	return o
}

// build makes a snapshot from rows, sharing with an older one the objects that have not changed.
func build(old *Snapshot, version kv.Pair, pairs []kv.Pair) (*Snapshot, error) {
	s := system.copy()
	for i, part := range s.objects { // all at once, and not for each object
		s.objects[i] = maps.Clone(part)
	}
	s.version = version.Written
	s.unknownIn = map[base.Key][]byte{}
	if err := decode(version.Row, &s.counters); err != nil {
		return nil, err
	}
	oldByKey := make(map[base.Key]Object, len(pairs))
	for id, object := range old.all() {
		oldByKey[objectKey(id)] = object
	}
	var tables []*Table                         // linked last, when their enums are there
	writers := map[*Table]exprversion.Version{} // of those that another version has written
	for _, pair := range pairs {
		s.bytes += int64(len(pair.Row))
		if object := oldByKey[pair.Key]; object != nil && object.Header().Written == pair.Written {
			s.objects.put(idKey(object.Header().ID), object)
			if whole, ok := old.unknownIn[pair.Key]; ok {
				s.unknownIn[pair.Key] = whole
			}
			continue
		}
		var o stored
		if !decodeKnown(pair.Row, &o) {
			o = stored{}
			if err := decode(pair.Row, &o); err != nil {
				return nil, err
			}
			s.unknownIn[pair.Key] = pair.Row
		}
		switch {
		case o.Database != nil:
			o.Database.Written = pair.Written
			s.add(o.Database)
		case o.Schema != nil:
			o.Schema.Written = pair.Written
			s.add(o.Schema)
		case o.Enum != nil:
			o.Enum.Written = pair.Written
			s.add(o.Enum)
		case o.Role != nil:
			o.Role.Written = pair.Written
			if was, ok := oldByKey[pair.Key].(*Role); ok {
				o.Role.shareWith(was)
			}
			s.add(o.Role)
		case o.Routine != nil:
			o.Routine.Written = pair.Written
			s.add(o.Routine)
		case o.Table != nil:
			o.Table.Written = pair.Written
			o.Table.revision = o.Revision
			tables = append(tables, o.Table)
			if o.Expressions != s.Rules().Version() || slices.ContainsFunc(o.Table.Indexes, hasLostRules) {
				writers[o.Table] = cmp.Or(o.Expressions, exprversion.Unnumbered)
			}
		default:
			return nil, fmt.Errorf("the catalog's row %q is of an unknown kind", pair.Key)
		}
	}
	SortForLinking(tables)
	for _, table := range tables {
		s.add(table)
	}
	for table, writer := range writers {
		s.outdate(table, writer)
	}
	s.shareWith(old)
	return s, nil
}

func decode(value []byte, into any) error {
	if err := json.Unmarshal(row.Find(value, 0).Bytes, into); err != nil {
		return fmt.Errorf("reading the catalog: %w", err)
	}
	return nil
}

func encode(value any) []byte {
	data, err := json.Marshal(value)
	assert.NoError(err, "encoding the catalog")
	return row.Append(nil, row.Field{Kind: row.Opaque, Bytes: data})
}

// lock gives txn the turn to change the catalog, and returns the catalog as it then is.
func (s *Store) lock(ctx context.Context, txn kv.Txn, wait kv.WaitPolicy) (*Cached, error) {
	ops := []kv.Op{{Kind: kv.Lock, Wait: wait, Key: RestoreKey}, {Kind: kv.Queue, Wait: wait, Key: turnKey}}
	if !s.Current().Untouched() { // only a new cluster can be restored into
		ops = ops[1:]
	}
	if err := txn.Do(ctx, ops); err != nil {
		return nil, err
	} else if len(ops) == 2 && ops[0].Row != nil {
		return nil, errRestoring
	}
	if err := s.Mend(ctx); err != nil {
		return nil, err
	}
	current, err := s.present(ctx)
	if err == nil { // a definition that is being changed no longer says when it was Written
		_, err = txn.Snapshot(ctx, current.version)
	}
	return current, err
}

// present is Reload, mostly without its trip. Only the removal of pending elements has no notice.
func (s *Store) present(ctx context.Context) (*Cached, error) {
	if !s.Current().HasAnnouncements() {
		current, err := s.confirmed(ctx, s.lease.Moment(), &kv.Footprint{All: true})
		if err != nil || !current.HasAnnouncements() {
			return current, err
		}
	}
	return s.Reload(ctx)
}

// ErrOvertaken is for a schema change that has lost its turn.
var ErrOvertaken = fmt.Errorf("%w: another transaction has changed the schema", kv.ErrConflict)

// write puts the difference between two snapshots into txn, which then commits only if the first is still the
// catalog: its turn is a lock, which can be lost. It gives way to any claim on some tables.
func write(
	ctx context.Context, txn kv.Txn, before, after *Snapshot, gently func(was, now *Table) bool, unclaimed ...ID,
) error {
	ops := []kv.Op{{Kind: kv.Lock, Key: versionKey}}
	for _, table := range unclaimed {
		ops = append(ops, kv.Op{Kind: kv.Queue, Wait: kv.SkipLocked, Key: claimKey(table)})
	}
	var stands counters
	if err := txn.Do(ctx, ops); err != nil {
		return err
	} else if found := ops[0].Row != nil; found == before.Untouched() || found && (decode(ops[0].Row, &stands) != nil || stands != before.counters) {
		return ErrOvertaken
	}
	for i, table := range unclaimed {
		if !ops[1+i].Done {
			return ClaimedError{table}
		}
	}
	if err := checkWithheld(before, after); err != nil {
		return err
	}
	releaseHolds(txn, before, after)
	changes := max(before.counters.Changes, after.counters.Changes) + 1
	for id, object := range after.all() {
		if IsSystem(object) || before.Has(object) && !before.Untouched() {
			continue
		}
		o := storedOf(object, after.counters)
		was := Get[*Table](before, id)
		if was != nil && gently(was, o.Table) {
			o.Revision = was.revision
		} else if o.Table != nil {
			o.Revision = changes
		}
		txn.Put(objectKey(id), encodeOver(before.unknownIn[objectKey(id)], o))
	}
	for id, object := range before.all() {
		if after.byID(id) == nil {
			txn.Put(objectKey(id), nil)
		}
		if table, ok := object.(*Table); ok && !after.Has(table) {
			for _, key := range table.positionKeys() {
				if !slices.Contains(Get[*Table](after, id).positionKeys(), key) {
					txn.Put(key, nil)
				}
			}
		}
	}
	next := after.counters
	next.Changes = changes
	txn.Put(versionKey, encodeOver(ops[0].Row, next))
	return nil
}
