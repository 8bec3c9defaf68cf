package catalog

import (
	"bytes"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv"
)

// A transaction depends on every answer that the catalog has given it, "there is no such name" included. So that no
// kind of object can be forgotten, the notes are taken in Snapshot's few look-up methods, and a change is described
// by comparing two snapshots. Both come down to entries of a kv.Footprint, which are hashes of the questions. A
// collision can only make a transaction wait or run again.

// The kinds of entry.
const (
	objectEntry     = iota // what has this ID?
	nameEntry              // what has this name under this parent?
	referencesEntry        // which foreign keys point at this table?
	positionEntry          // where is this sequence? Only setval writes it
	changeEntry            // every change writes it, so that whoever has read the whole catalog is affected
	gateEntry              // is this table's gate open? Only LOCK TABLE writes it
	feedEntry              // which tables do change feeds read? See FeedChange
	demandsEntry           // what must a writer of this table obey?
	policiesEntry          // which policies has this table?
)

// entry is the FNV-1a hash of its arguments. It must be the same on every node.
func entry(kind byte, id ID, name string) uint64 {
	const offset, prime = 14695981039346656037, 1099511628211
	hash := uint64(offset)
	for _, b := range [...]byte{kind, byte(id), byte(id >> 8), byte(id >> 16), byte(id >> 24)} {
		hash = (hash ^ uint64(b)) * prime
	}
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * prime
	}
	return hash
}

// Position is what setval writes, and what each block of a sequence's values depends on.
func Position(sequence ID) *kv.Footprint {
	position := new(kv.Footprint)
	position.Add(entry(positionEntry, sequence, ""))
	return position
}

// Closings is what LOCK TABLE writes when it closes the gates of some tables.
func Closings(tables ...ID) *kv.Footprint {
	closings := new(kv.Footprint)
	for _, id := range tables {
		closings.Add(entry(gateEntry, id, ""))
	}
	return closings
}

// HasClosing reports whether a set, which may be nil, has the closing of a table's gate.
func HasClosing(set *kv.Footprint, table ID) bool {
	if set == nil {
		return false
	}
	return set.All || set.Lists(entry(gateEntry, table, ""))
}

// ReadClosings returns the Closings of all the gates that have ever been closed.
func ReadClosings(ctx context.Context, txn kv.Txn) (*kv.Footprint, error) {
	var tables []ID
	for spans := []base.Span{base.Prefix(closingPrefix)}; len(spans) > 0; {
		page, err := txn.Read(ctx, kv.Query{Spans: spans})
		if err != nil {
			return nil, err
		}
		for _, pair := range page.Rows {
			tables = append(tables, parseNumber([]byte(pair.Key[len(closingPrefix):])))
		}
		spans = page.Rest
	}
	return Closings(tables...), nil
}

// Reads is what a plan or a transaction has read of the catalog. A nil *Reads takes no notes.
type Reads struct {
	footprint kv.Footprint
	of        *contents // for a plan: the catalog that it was made from
	sealed    bool      // the plan is finished and may be shared, so nothing more is noted
	// included are the plans whose reads were added last. It spares a loop from adding them again at every lap.
	included [8]*Reads
	next     int // the place in included that is used next

	recent *kv.Footprint // if not nil, it gets what is read too: see Pin.WatchReads
}

func (r *Reads) note(kind byte, id ID, name string) {
	if r != nil && !r.sealed {
		r.add(entry(kind, id, name))
	}
}

func (r *Reads) add(entry uint64) {
	r.footprint.Add(entry)
	if r.recent != nil {
		r.recent.Add(entry)
	}
}

func (r *Reads) noteAll() {
	if r == nil || r.sealed {
		return
	}
	r.footprint.All = true
	if r.recent != nil {
		r.recent.All = true
	}
}

func (r *Reads) include(other *Reads) {
	if r == nil || r.sealed || other == nil {
		return
	}
	for _, known := range r.included {
		if known == other {
			return
		}
	}
	r.included[r.next] = other
	r.next = (r.next + 1) % len(r.included)
	r.footprint.Merge(&other.footprint)
	if r.recent != nil {
		r.recent.Merge(&other.footprint)
	}
}

// ListMemory adds finished reads, which may be nil, to a list.
func (r *Reads) ListMemory(list *prefetch.List) {
	if r != nil && len(r.footprint.Entries()) > 0 {
		list.Add(&r.footprint, &r.footprint.Entries()[0])
	}
}

// readsMark is a state of a Reads, which only grows.
type readsMark struct {
	entries int
	all     bool
}

func (r *Reads) mark() readsMark { return readsMark{len(r.footprint.Entries()), r.footprint.All} }

// rewind forgets what was noted after a mark.
func (r *Reads) rewind(to readsMark) {
	r.footprint.Truncate(to.entries)
	r.footprint.All = to.all
	clear(r.included[:])
	r.next = 0
}

// overlapsBefore reports whether anything that was noted before a mark is among some writes.
func (r *Reads) overlapsBefore(mark readsMark, writes *kv.Footprint) bool {
	if mark.all {
		return !writes.Empty()
	}
	return slices.ContainsFunc(r.footprint.Entries()[:mark.entries], writes.Lists)
}

// Record returns the same catalog, noting what is read of it in a new Reads. That is for a plan, which later
// transactions will use without asking the catalog again. Finish must be called when planning ends, however it ends.
func (s *Snapshot) Record() (*Snapshot, *Reads) {
	reads := &Reads{of: s.contents}
	return &Snapshot{s.contents, reads}, reads
}

// Finish ends a Record of this snapshot, and counts what was read as read through this snapshot too.
func (s *Snapshot) Finish(recorded *Reads) {
	recorded.sealed = true
	s.reads.include(recorded)
}

// Reuse counts a cached plan's reads as read through this snapshot.
func (s *Snapshot) Reuse(recorded *Reads) { s.reads.include(recorded) }

// NoteWriter notes that the reader writes a table. A change of its Demands then outdates it, and not those who only read.
func (s *Snapshot) NoteWriter(table ID) { s.reads.note(demandsEntry, table, "") }

// ReadAll notes that the reader depends on the whole catalog.
func (s *Snapshot) ReadAll() { s.reads.noteAll() }

// Same reports whether two snapshots are one catalog. Their pointers differ if they note reads in different places.
func (s *Snapshot) Same(other *Snapshot) bool { return s.contents == other.contents }

// Unnoted returns the same catalog for a reader that accepts an answer which is out of date.
func (s *Snapshot) Unnoted() *Snapshot { return &Snapshot{contents: s.contents} }

// writesBetween returns the entries whose answers differ between two catalogs, or nil if they are the same. A table
// that has only changed gently (see Pin.Gently) still counts as the same table, though with other indexes.
func writesBetween(before, after *Snapshot, gently func(was, now *Table) bool) *kv.Footprint {
	if before.Same(after) {
		return nil
	}
	writes := new(kv.Footprint)
	if !after.isFuture() {
		writes.Add(entry(changeEntry, 0, ""))
	}
	if before.counters.Forthcoming != after.counters.Forthcoming && after.counters.Forthcoming != "" {
		addObject(writes, after.forthcoming())
	}
	for id, was := range before.all() {
		now := after.byID(id)
		if now == was {
			continue
		}
		wasTable, _ := was.(*Table)
		nowTable, _ := now.(*Table)
		if wasTable != nil && nowTable != nil && gently(wasTable, nowTable) {
			addIndexes(writes, wasTable)
			addIndexes(writes, nowTable)
			if wasTable.Demands != nowTable.Demands {
				writes.Add(entry(demandsEntry, id, ""))
			}
			continue
		}
		wasRole, _ := was.(*Role)
		nowRole, _ := now.(*Role)
		if wasRole != nil && nowRole != nil && addRegranted(writes, wasRole, nowRole, after) {
			continue
		}
		addObject(writes, was)
		if now != nil {
			addObject(writes, now)
		}
	}
	for id, now := range after.all() {
		if before.byID(id) == nil {
			addObject(writes, now)
		}
	}
	return writes
}

// addRegranted is for a role that has changed. Nearly every transaction reads its roles, and PUBLIC. So that a lesser
// role cannot fail them all, a grant on a temporary object, or to PUBLIC on an object of no superuser's, counts as a
// change of only that object. It reports whether nothing else has changed that a transaction relies on. Settings and
// Defaults are only read by a new session, under the catalog's lock, or with the whole catalog.
func addRegranted(writes *kv.Footprint, was, now *Role, after *Snapshot) bool {
	rest := func(r Role) Role {
		r.Written, r.Grants, r.Waived, r.Settings, r.Defaults = 0, nil, nil, nil, nil
		return r
	}
	if !bytes.Equal(encode(rest(*was)), encode(rest(*now))) {
		return false
	}
	for _, entries := range []map[ID]Privileges{was.Grants, was.Waived, now.Grants, now.Waived} {
		for id := range entries {
			object := after.byID(id)
			if object == nil || was.Grants[id] == now.Grants[id] && was.Waived[id] == now.Waived[id] {
				continue
			}
			schema, _ := after.byID(object.Header().Parent).(*Schema)
			owner, _ := after.byID(object.Header().OwnerID()).(*Role)
			isTemporary := schema != nil && schema.IsTemporary()
			if !isTemporary && (now.ID != Everybody || owner == nil || owner.Superuser) {
				return false
			}
			addObject(writes, object)
		}
	}
	return true
}

// sameRevision reports whether all the committed changes between two definitions of a table were gentle.
func sameRevision(was, now *Table) bool { return was.revision == now.revision }

// addObject adds every question whose answer includes an object. It mirrors Snapshot.derive.
func addObject(writes *kv.Footprint, object Object) {
	key := nameOf(object)
	writes.Add(entry(objectEntry, object.Header().ID, ""))
	writes.Add(entry(nameEntry, key.parent, key.name))
	if table, ok := object.(*Table); ok {
		addIndexes(writes, table)
		if table.Policy != nil {
			writes.Add(entry(policiesEntry, table.Policy.Table, ""))
		}
		for _, fk := range table.ForeignKeys {
			writes.Add(entry(referencesEntry, fk.Parent, ""))
		}
	}
}

func addIndexes(writes *kv.Footprint, table *Table) {
	for _, index := range table.AllIndexes() {
		writes.Add(entry(objectEntry, index.ID, ""))
		writes.Add(entry(nameEntry, table.Parent, index.Name))
	}
}
