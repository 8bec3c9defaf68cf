package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"

	"regionfast/internal/assert"
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/row"
)

// Store is one node's cache of the catalog. It is safe for concurrent use.
type Store struct {
	db      kv.DB
	current atomic.Pointer[Cached]
	install sync.Mutex
	// catchingUp admits one CatchUp at a time, since a fence sends every session there at once.
	catchingUp chan struct{}
}

// Cached is a snapshot, and a time at which it was the catalog.
type Cached struct {
	*Snapshot
	ReadAt base.Timestamp
}

// NewStore returns a cache that holds the initial catalog until it is reloaded.
func NewStore(db kv.DB) *Store {
	s := &Store{db: db, catchingUp: make(chan struct{}, 1)}
	s.current.Store(&Cached{Snapshot: initial()})
	return s
}

// Current makes no trip.
func (s *Store) Current() *Cached { return s.current.Load() }

// Untouched reports whether the cluster has never changed its catalog.
func (s *Snapshot) Untouched() bool { return s.version == 0 }

// Reload returns a catalog with every change that committed before the call. If there is none that
// the cache lacks, it costs one read.
func (s *Store) Reload(ctx context.Context) (*Cached, error) { return s.reload(ctx, 0) }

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

	s.install.Lock()
	defer s.install.Unlock()
	current := s.Current()
	next := &Cached{current.Snapshot, max(readAt, current.ReadAt)}
	if version.Written < current.version {
		return current, nil
	} else if version.Written > current.version {
		if next.Snapshot, err = build(current.Snapshot, version, pairs); err != nil {
			return nil, err
		}
	}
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
		objects, spans = append(objects, page.Rows...), page.Rest
	}
	if last := len(objects) - 1; last >= 0 && objects[last].Key == versionKey {
		version, objects = objects[last], objects[:last]
	}
	return version, objects, nil
}

// stored is an object's row: exactly one field is set.
type stored struct {
	Database *Database `json:",omitempty"`
	Schema   *Schema   `json:",omitempty"`
	Enum     *Enum     `json:",omitempty"`
	Table    *Table    `json:",omitempty"`
	Role     *Role     `json:",omitempty"`
	Routine  *Routine  `json:",omitempty"`
}

// build makes a snapshot from rows, sharing with an older one the objects that have not changed.
func build(old *Snapshot, version kv.Pair, pairs []kv.Pair) (*Snapshot, error) {
	s := system.copy()
	s.version = version.Written
	if err := decode(version.Row, &s.counters); err != nil {
		return nil, err
	}
	oldByKey := make(map[base.Key]Object, len(old.objects))
	for id, object := range old.objects {
		oldByKey[objectKey(id)] = object
	}
	var tables []*Table // linked last, when their enums are there
	for _, pair := range pairs {
		if object := oldByKey[pair.Key]; object != nil && object.Header().Written == pair.Written {
			s.objects[object.Header().ID] = object
			continue
		}
		var o stored
		if err := decode(pair.Row, &o); err != nil {
			return nil, err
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
			s.add(o.Role)
		case o.Routine != nil:
			o.Routine.Written = pair.Written
			s.add(o.Routine)
		case o.Table != nil:
			o.Table.Written, tables = pair.Written, append(tables, o.Table)
		default:
			return nil, fmt.Errorf("the catalog's row %q is of an unknown kind", pair.Key)
		}
	}
	for _, table := range tables {
		s.add(table)
	}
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
	current, err := s.Reload(ctx)
	if err == nil { // a definition that is being changed no longer says when it was Written
		_, err = txn.Snapshot(ctx, current.version)
	}
	return current, err
}

// ErrOvertaken is for a schema change that has lost its turn.
var ErrOvertaken = fmt.Errorf("%w: another transaction has changed the schema", kv.ErrConflict)

// write puts the difference between two snapshots into txn, which then commits only if the first is still the
// catalog: its turn is a lock, which can be lost.
func write(ctx context.Context, txn kv.Txn, before, after *Snapshot) error {
	ops := []kv.Op{{Kind: kv.Lock, Key: versionKey}}
	var stands counters
	if err := txn.Do(ctx, ops); err != nil {
		return err
	} else if found := ops[0].Row != nil; found == before.Untouched() || found && (decode(ops[0].Row, &stands) != nil || stands != before.counters) {
		return ErrOvertaken
	}
	for id, object := range after.objects {
		if IsSystem(object) || before.Has(object) && !before.Untouched() {
			continue
		}
		var o stored
		o.Database, _ = object.(*Database)
		o.Schema, _ = object.(*Schema)
		o.Enum, _ = object.(*Enum)
		o.Table, _ = object.(*Table)
		o.Role, _ = object.(*Role)
		o.Routine, _ = object.(*Routine)
		txn.Put(objectKey(id), encode(o))
	}
	for id, object := range before.objects {
		if after.objects[id] == nil {
			txn.Put(objectKey(id), nil)
		}
		if table, ok := object.(*Table); ok && !after.Has(table) {
			if now := Get[*Table](after, id); table.Kind == Sequence && (now == nil || now.SequenceKey() != table.SequenceKey()) {
				txn.Put(table.SequenceKey(), nil)
			}
		}
	}
	next := after.counters
	next.Changes = before.counters.Changes + 1
	txn.Put(versionKey, encode(next))
	return nil
}

// fence fences the ranges that a user of the relation would come to.
func fence(txn kv.Txn, s *Snapshot, table *Table) {
	switch {
	case table == nil:
	case table.Kind == Stored:
		txn.Fence(table.Span())
	case table.Kind == View:
		for _, source := range table.View.Sources {
			fence(txn, s, Get[*Table](s, source.Table))
		}
	case table.Kind == Sequence:
		fence(txn, s, Get[*Table](s, table.Sequence.OwnerTable))
	}
}
