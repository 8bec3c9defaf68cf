package exec

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Target is a table that a statement writes, with its constraints and indexes compiled. Their
// expressions read the row being written, from Row.
type Target struct {
	Table     *catalog.Table
	Row       []Slot  // for each column; consecutive
	Generated []*Expr // for each column, or nil
	// GeneratedFrom has, for each of Generated, the positions of the columns that it reads.
	GeneratedFrom [][]int
	Outdated      []OutdatedColumn
	Checks        []Check // in order of name, as PostgreSQL tries them
	Given         []Check // those of them, of domains, that a row must pass before a trigger sees it
	// MovesFrom has each row's old key, in a rewrite of a table that neither had nor has a primary key. The row keeps its
	// ID, and so its place among the others.
	MovesFrom struct {
		Key    *Expr // a slot
		Prefix base.Key
	}
	// Policies, if there are any, has for an insert and for an update what fails unless row security admits the row.
	Policies map[catalog.Event]*Expr
	// CheckOptions is like Policies, for the conditions of the views that the row is written through.
	CheckOptions map[catalog.Event]*Expr
	// HidesRows says that a policy or a barrier view hides some of the table's rows from the writer: see claimKeys.
	HidesRows bool
	// Builds says that the rows are old ones, written for a change of the schema. None of their checks may be put off.
	Builds   bool
	Primary  *Index
	Indexes  []*Index
	Parents  []*Parent
	Children []*Child
	Triggers []*Trigger // FOR EACH ROW
	Arbiters []*Index   // the unique indexes that ON CONFLICT watches
	Router   *Router    // of a partitioned table, which writes through the targets of its partitions
	OID      Slot       // for the ID of the table that a row is written to, if not 0
}

// Check is a compiled CHECK constraint. One with no name and no domain says that a row is within a partition's bounds.
type Check struct {
	Def    *catalog.Check
	Expr   *Expr
	Domain *catalog.Table // if it is a domain's
	Column int            // the position of the column that has the domain, for one of a Target's Checks
}

// OutsideDomain returns the error for a value that fails a domain's check. That of NOT NULL has no name.
func (k Check) OutsideDomain() error {
	if k.Def.Name == "" {
		return sqlerr.New(sqlerr.NotNullViolation, "domain %s does not allow null values", k.Domain.Name)
	}
	err := sqlerr.New(sqlerr.CheckViolation, "value for domain %s violates check constraint %q", k.Domain.Name, k.Def.Name)
	err.Constraint = k.Def.Name
	return err
}

// Index is a compiled index.
type Index struct {
	Def   *catalog.Index
	Keys  []*Expr
	Names []string // of Keys, for messages
	Where *Expr
	// Rules, if not nil, are those by which its entries are computed. They may not be the ones in force.
	Rules *exprversion.Rules
	// Records says that the index keeps a catalog.EntryRecord for each row: see recorded.go.
	Records bool
	// Unchecked, if not nil, is the index without the checks of the domains that it casts to. It finds an old row's entry,
	// since a check changes no value, and may have been added after the row. CallingChecks are those that call routines.
	Unchecked     *Index
	CallingChecks []Check
	// IsInferred, if not nil, reports whether one of the Arbiters is that in a session. A plan is shared between time
	// zones, so it cannot tell whether '2030-01-01' is the very instant that the index has.
	IsInferred func(*types.Env) bool
}

func (t *Target) values(c *Context) []types.Value {
	if len(t.Row) == 0 {
		return nil
	}
	return c.slots[t.Row[0]:][:len(t.Row)]
}

func (t *Target) errorAt(c *Context, code sqlerr.Code, constraint, format string, args ...any) *sqlerr.Error {
	err := sqlerr.New(code, format, args...)
	err.Table, err.Constraint = t.Table.Name, constraint
	c.reveal(err, t.Table)
	return err
}

// reveal marks an error whose detail will quote a table's values. It notes the session's roles, since a rollback, or the
// end of a routine, may bring back others before the error is sent.
func (c *Context) reveal(err *sqlerr.Error, table *catalog.Table) {
	err.Reveals = table.ID
	if c.Env.Roles != nil {
		err.RaisedFor = c.Env.Roles()
	}
}

// Rechecks reports whether an update must pass one of the target's checks. As in PostgreSQL, a domain's holds only for
// a new value, and a table's for every new row.
func (t *Target) Rechecks(check Check, set []*Expr) bool {
	assigned := func(position int) bool { return set[position] != nil }
	return check.Domain == nil || assigned(check.Column) || slices.ContainsFunc(t.Triggers, (*Trigger).mayChangeUpdate) ||
		check.Column < len(t.GeneratedFrom) && slices.ContainsFunc(t.GeneratedFrom[check.Column], assigned)
}

// keepsValueOf reports whether the row in t.Row has an old row's very value in the column of a domain's check. That value
// has passed it, so nobody runs the check's routines again.
func (t *Target) keepsValueOf(c *Context, old oldRow, check Check) bool {
	return t.keepsValues(c, old, t.Table.Columns[check.Column].ID)
}

func (k Check) violated(c *Context) (bool, error) {
	v, err := k.Expr.Eval(c)
	return err == nil && !v.IsNull() && !v.Bool(), err
}

func (x *Trigger) mayChangeUpdate() bool { return x.Def.Before && x.Event == catalog.OnUpdate }

// complete computes the generated columns of the row in t.Row, and checks NOT NULL and CHECK. In a row that is not
// new, it computes only those that are NULL: see forgetGenerated. If set is not nil, it is what an update has assigned.
func (t *Target) complete(c *Context, event catalog.Event, old oldRow, set []*Expr) (err error) {
	values := t.values(c)
	for i, e := range t.Generated {
		if e != nil && (event == catalog.OnInsert || values[i].IsNull()) {
			if values[i], err = e.Eval(c); err != nil {
				return err
			} else if t.Outdated != nil && t.mayMissDuplicate(c, i) {
				return catalog.ErrClosed
			}
		}
	}
	if t.Outdated != nil && set != nil {
		t.keepRounded(c, old, set)
	}
	if err := t.Table.CheckKinds(values); err != nil {
		return err
	}
	if t.Policies != nil {
		if _, err := t.Policies[event].Holds(c); err != nil {
			return err
		}
	}
	for i, column := range t.Table.Columns {
		if column.NotNull && values[i].IsNull() {
			err := t.errorAt(c, sqlerr.NotNullViolation, "", "null value in column %q of relation %q violates not-null constraint", column.Name, t.Table.Name)
			err.Column = column.Name
			return t.withRow(c, err)
		}
	}
	for _, check := range t.Checks {
		if set != nil && !t.Rechecks(check, set) {
			continue
		}
		if set != nil && check.Domain != nil && set[check.Column] == nil && t.keepsValueOf(c, old, check) {
			continue
		}
		switch violated, err := check.violated(c); {
		case check.Def.Adding && (violated || ownFault(err)):
			return catalog.ErrUnfinished
		case err != nil:
			return err
		case violated && check.Domain != nil:
			return check.OutsideDomain()
		case violated && check.Def.Name == "":
			return t.withRow(c, t.errorAt(c, sqlerr.CheckViolation, "", "new row for relation %q violates partition constraint", t.Table.Name))
		case violated:
			return t.withRow(c, t.errorAt(c, sqlerr.CheckViolation, check.Def.Name, "new row for relation %q violates check constraint %q", t.Table.Name, check.Def.Name))
		}
	}
	if event == catalog.OnInsert { // an upsert may not store the row that it proposes
		return nil
	}
	return t.checkOptions(c, event)
}

// checkOptions fails unless the row in t.Row is in the views that it is written through, where they ask for that.
func (t *Target) checkOptions(c *Context, event catalog.Event) (err error) {
	if t.CheckOptions != nil {
		_, err = t.CheckOptions[event].Holds(c)
	}
	return err
}

// insert writes the row that has been proposed.
func (t *Target) insert(c *Context) error {
	if err := t.checkOptions(c, catalog.OnInsert); err != nil {
		return err
	} else if c.Sink != nil {
		return t.load(c)
	}
	return t.write(c, oldRow{})
}

func (t *Target) withRow(c *Context, err *sqlerr.Error) error {
	texts := make([]string, len(t.Row))
	for i, v := range t.values(c) {
		texts[i] = t.Table.Columns[i].Type.Format(c.Env, v)
		if len(texts[i]) > 64 {
			texts[i] = strings.ToValidUTF8(texts[i][:64], "") + "..."
		}
	}
	return err.WithDetail("Failing row contains (%s).", strings.Join(texts, ", "))
}

// duplicate returns the error for a row whose key in an index is taken.
func (t *Target) duplicate(c *Context, index *Index, key base.Key, stored []byte) error {
	if index.Def.Building {
		return catalog.ErrUnfinished
	} else if err := t.Table.Decode(key, stored, t.Row, c.slots); err != nil {
		return err
	}
	if index.Rules != nil {
		defer c.Env.PinRules(*index.Rules)()
	}
	var texts []string
	for _, e := range index.Keys {
		v, err := e.Eval(c)
		if err != nil {
			return err
		}
		texts = append(texts, e.Type.Format(c.Env, v))
	}
	return t.errorAt(c, sqlerr.UniqueViolation, index.Def.Name, "duplicate key value violates unique constraint %q", index.Def.Name).
		WithDetail("Key (%s)=(%s) already exists.", strings.Join(index.Names, ", "), strings.Join(texts, ", "))
}

// futureDuplicate is duplicate for a key that may yet turn out to be taken. It leaves t.Row as it was.
func (t *Target) futureDuplicate(c *Context, index *Index, key base.Key, stored []byte) error {
	values := t.values(c)
	start := len(c.stack)
	c.stack = append(c.stack, values...)
	err := t.duplicate(c, index, key, stored)
	copy(values, c.stack[start:])
	c.stack = c.stack[:start]
	return err
}

// entry is a row's entry in a secondary index. Its key is empty if a partial index leaves the row out.
type entry struct {
	key    base.Key
	value  []byte
	unique bool
	terms  []base.Key // in place of key, for an inverted index: all its entries, sorted, which share the value
	later  int        // for a deferrable constraint that applies to it, how much of key must be unique
}

// entry computes the entry of the row in t.Row.
func (t *Target) entry(c *Context, index *Index, rowKey base.Key) (_ entry, err error) {
	if index.Def.IsOfOtherMachine() {
		return entry{}, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
			"index %q was built on a machine whose mathematical functions give other last digits", index.Def.Name).
			WithHint("Give all nodes the same C library and kind of processor, and run REINDEX INDEX.")
	}
	defer func() {
		if index.Def.Building && ownFault(err) {
			err = catalog.ErrUnfinished
		}
	}()
	if index.Rules != nil {
		defer c.Env.PinRules(*index.Rules)()
	}
	if ok, err := index.Where.Passes(c); !ok || err != nil {
		return entry{}, err
	}
	if index.Def.Inverted {
		return t.invertedEntry(c, index, rowKey)
	}
	e := entry{unique: index.Def.Unique || index.Def.Deferrable}
	c.scratch = append(c.scratch[:0], index.Def.Prefix()...)
	for i, expr := range index.Keys {
		v, err := expr.Eval(c)
		if err != nil {
			return entry{}, err
		}
		c.scratch = expr.Type.AppendKey(c.scratch, v, index.Def.Keys[i].Order)
		e.unique = e.unique && (!v.IsNull() || index.Def.NullsNotDistinct)
	}
	if e.unique && index.Def.Deferrable {
		e.unique = false
		e.later = len(c.scratch)
	}
	if c.Sink == nil {
		e.key, e.value = t.Table.Entry(c.scratch, e.unique, rowKey)
	} else { // it is copied at once
		var keyBytes int
		c.scratch, keyBytes = t.Table.AppendEntry(c.scratch, e.unique, rowKey)
		e.key, e.value = viewOf(c.scratch[:keyBytes]), c.scratch[keyBytes:]
	}
	return e, checkKeySize(e.key, index)
}

// maxKeyBytes is a little above PostgreSQL's limit, which applies after compression.
const maxKeyBytes = 8191

func checkKeySize(key base.Key, index *Index) error {
	if len(key) <= maxKeyBytes {
		return nil
	}
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "index row size %d exceeds maximum %d for index %q", len(key), maxKeyBytes, index.Def.Name)
}

// rowKey returns the key of the row in t.Row, which had oldKey if it is not new.
func (t *Target) rowKey(c *Context, oldKey base.Key) base.Key {
	switch {
	case t.Table.HasPrimaryKey():
		c.scratch = t.Table.AppendRowKey(c.scratch[:0], t.values(c))
		if string(c.scratch) != string(oldKey) {
			return base.Key(c.scratch)
		}
	case oldKey == "":
		return t.Table.Primary.Prefix() + base.Key(t.rowID(c))
	}
	return oldKey
}

// rowID returns the ID of a row that is inserted into a table with no primary key.
func (t *Target) rowID(c *Context) string {
	if from := t.MovesFrom; from.Key != nil {
		return c.slots[from.Key.Slot].Str()[len(from.Prefix):]
	}
	return c.Session.NewRowID()
}

// claim stages a write to a key that must be free.
func (t *Target) claim(c *Context, index *Index, key base.Key, value []byte, rowKey base.Key, stored []byte) error {
	if index == t.Primary {
		if err := c.noteDisplaced(key); err != nil {
			return err
		}
	}
	if earlier := c.writes.pending(key); earlier == nil {
		op := kv.Op{Kind: kv.Absent, Key: key, MayPresume: !index.Def.Building && c.Sink == nil}
		op.IsRandom = t.hasRandomKey(c, index)
		c.ask(op, question{target: t, unique: index, entry: value, rowKey: rowKey, row: stored})
	} else if earlier.exists() {
		return t.duplicate(c, index, rowKey, stored)
	} else if earlier.state == put && index == t.Primary {
		earlier.reinserts = !catalog.ViewerOf(c.Env).Scope().Replicates // a subscription makes some updates in this way
	}
	return c.stage(key, value, put)
}

// hasRandomKey reports whether the key of the row in t.Row has a column whose value the statement has drawn at random.
func (t *Target) hasRandomKey(c *Context, index *Index) bool {
	drawn := c.Env.RandomUUIDs[:]
	if drawn[0] == "" || index.Records { // whose entries are claimed when t.Row has moved on
		return false
	}
	return slices.ContainsFunc(index.Keys, func(key *Expr) bool {
		isUUID := key.Op == Column && key.Type == types.UUID && !c.slots[key.Slot].IsNull()
		return isUUID && slices.Contains(drawn, c.slots[key.Slot].Str())
	})
}

// oldRow is a row that is being updated or deleted. The zero oldRow stands for none.
type oldRow struct {
	key    base.Key
	values []types.Value
}

// write stages the completed row in t.Row, in place of old.
func (t *Target) write(c *Context, old oldRow) error {
	if err := c.checkFirstChange(old, "updated"); err != nil {
		return err
	}
	// Many columns may hold one value, which has been counted once and is now copied for each.
	if err := c.checkRoom(SizeOf(t.values(c))); err != nil {
		return err
	}
	if t.OID != 0 {
		c.slots[t.OID] = types.NewInt(int64(t.Table.ID))
	}
	var room [4]entry
	oldEntries, err := t.entriesOf(c, old, room[:0])
	if err != nil {
		return err
	}
	key := t.rowKey(c, old.key)
	if old.key != "" && (key != old.key || t.changesUniqueKey(c, old)) {
		if err := t.giveUpKey(c, old); err != nil {
			return err
		}
	}
	c.scratch = t.Table.AppendRow(c.scratch[:0], t.values(c))
	stored := append(make([]byte, 0, len(c.scratch)), c.scratch...)
	if key == old.key || !t.Table.HasPrimaryKey() {
		err = c.stage(key, stored, put)
	} else if err = checkKeySize(key, t.Primary); err == nil {
		if err = t.claim(c, t.Primary, key, stored, key, stored); err == nil && old.key != "" {
			err = cmp.Or(c.stage(old.key, nil, put), c.noteMove(t.Table, old.key, key))
		}
	}
	for i := 0; i < len(t.Indexes) && err == nil; i++ {
		switch index := t.Indexes[i]; {
		case index.Records:
			err = t.changeRecorded(c, index, old, key, stored)
		case old.key == "":
			err = t.moveEntry(c, index, entry{}, key, stored)
		default:
			err = t.moveEntry(c, index, oldEntries[i], key, stored)
		}
	}
	if err != nil {
		return err
	}
	if old.key == "" {
		return t.after(c, catalog.OnInsert, old, key)
	}
	return t.after(c, catalog.OnUpdate, old, key)
}

// noteForeignKeys records what the foreign keys must do for a row that has been staged under a key, or deleted.
func (t *Target) noteForeignKeys(c *Context, event catalog.Event, old oldRow, key base.Key) error {
	if event == catalog.OnDelete {
		return t.noteOrphans(c, old.values, nil)
	}
	if event == catalog.OnUpdate {
		if err := t.noteOrphans(c, old.values, t.values(c)); err != nil {
			return err
		}
	}
	for _, parent := range t.Parents {
		same := event == catalog.OnUpdate && sameIn(parent.Columns, old.values, t.values(c))
		if same && (key == old.key || parent.excuses(c, old.key)) {
			continue
		}
		if err := parent.require(c, t.values(c), key, same); err != nil {
			return err
		}
	}
	return nil
}

// entriesOf appends an old row's entry in each index, or an empty one where a record has it. It leaves t.Row as it was.
func (t *Target) entriesOf(c *Context, old oldRow, entries []entry) ([]entry, error) {
	if old.key == "" || len(t.Indexes) == 0 {
		return nil, nil
	}
	defer t.restoreRow(c, t.replaceRow(c, old))
	for _, index := range t.Indexes {
		if index.Records {
			entries = append(entries, entry{})
			continue
		}
		e, err := t.entry(c, cmp.Or(index.Unchecked, index), old.key)
		if index.Def.Stale && ownFault(err) { // the row may keep the index from being rebuilt, so it must be able to go
			e, err = entry{}, c.Env.Interrupted()
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// replaceRow puts an old row in t.Row, and returns where on the stack it has kept what was there.
func (t *Target) replaceRow(c *Context, old oldRow) (keptAt int) {
	keptAt = len(c.stack)
	c.stack = append(c.stack, t.values(c)...)
	copy(t.values(c), old.values)
	return keptAt
}

func (t *Target) restoreRow(c *Context, keptAt int) {
	copy(t.values(c), c.stack[keptAt:])
	c.stack = c.stack[:keptAt]
}

func (t *Target) moveEntry(c *Context, index *Index, was entry, rowKey base.Key, stored []byte) error {
	now, err := t.entry(c, index, rowKey)
	if err != nil {
		return err
	}
	return t.replaceEntry(c, index, was, now, rowKey, stored)
}

// replaceEntry stages a row's new entry in place of its old one. Either may be empty.
func (t *Target) replaceEntry(c *Context, index *Index, was, now entry, rowKey base.Key, stored []byte) error {
	if index.Def.Inverted {
		return moveTerms(c, index, was, now)
	}
	if now.key == was.key && bytes.Equal(now.value, was.value) {
		return nil
	}
	if err := t.removeEntry(c, index, was); err != nil || now.key == "" || index.Def.Clearing {
		return err
	}
	if err := index.Def.Enforceable(); err != nil && (now.unique || now.later > 0) {
		return err
	}
	if now.unique {
		return t.claim(c, index, now.key, now.value, rowKey, stored)
	} else if now.later > 0 {
		check := DeferredCheck{table: t.Table, index: index.Def, key: now.key[:now.later], atOnce: t.Builds}
		c.writes.deferredChecks = append(c.writes.deferredChecks, check)
	}
	return c.stage(now.key, now.value, put)
}

func (t *Target) removeEntry(c *Context, index *Index, e entry) error {
	if e.key == "" {
		return moveTerms(c, index, e, entry{})
	}
	if e.unique && index.Def.Building {
		// Rows may still be duplicates, and then the entry may be the other one's. If there is none yet, the
		// deletion is what stops the build from making it.
		if c.writes.touched(e.key) {
			return nil
		}
		ops := []kv.Op{{Kind: kv.Lock, Key: e.key}}
		if err := c.do(ops); err != nil || ops[0].Row != nil && !bytes.Equal(ops[0].Row, e.value) {
			return err
		}
	}
	t.holdFreed(c, index, e)
	return c.stage(e.key, nil, put)
}

// remove stages the deletion of a row.
func (t *Target) remove(c *Context, old oldRow) error {
	if err := t.before(c, catalog.OnDelete, old); err != nil {
		return err
	} else if err := c.checkFirstChange(old, "deleted"); err != nil {
		return err
	} else if err := t.giveUpKey(c, old); err != nil {
		return err
	}
	var room [4]entry
	entries, err := t.entriesOf(c, old, room[:0])
	for i := 0; i < len(entries) && err == nil; i++ {
		if index := t.Indexes[i]; index.Records {
			err = t.changeRecorded(c, index, old, "", nil)
		} else {
			err = t.removeEntry(c, index, entries[i])
		}
	}
	if err == nil {
		err = c.stage(old.key, nil, put)
	}
	if err != nil {
		return err
	}
	return t.after(c, catalog.OnDelete, old, "")
}

func sameIn(columns []int, a, b []types.Value) bool {
	return !slices.ContainsFunc(columns, func(i int) bool { return types.Compare(a[i], b[i]) != 0 })
}
