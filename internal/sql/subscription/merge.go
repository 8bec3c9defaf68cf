package subscription

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
)

// This file reduces the changes of one commit to each row's net change, so that a table needs a few statements however
// many changes it has had. Nobody sees the states in between. No trigger fires and no foreign key is checked, so the
// order among tables matters only to a routine that reads another: see merger.keepsOrder.
//
// A change feed does see the states in between. So in a table that one may send, each later change of a row goes into a
// later round of statements.

// merger turns changes into statements.
type merger struct {
	scope   catalog.Scope
	members map[catalog.ID]member
	isFed   func(*catalog.Table) bool
	// careful has a table pass only through states that it has had at the source. Otherwise rows that swap the values of
	// a unique index may seem to conflict.
	careful    bool
	byRelation map[*relation]*mergedTable
	tables     []*mergedTable
	last       *mergedTable // of the last change
	statements []Statement
}

// netChange is what has become of one row.
type netChange struct {
	old, new tuple  // nil if there was no row before, or is none after
	origin   string // the key of old
	round    int    // how many earlier changes of the row are kept apart from this one
}

// mergedTable is the changes of one relation that are not yet statements.
type mergedTable struct {
	*target
	rows    []*netChange
	live    map[string][]*netChange // by their present keys
	origins map[string]bool
	shape   string // of the last change, if the merger is careful
	ordered bool   // its changes keep their places among those of other tables
	// A table that is fed has no net changes. vacated has the keys that are deleted after the first round.
	fed     bool
	vacated map[string]bool
}

// add takes the changes of a transaction, but for those that the copy of their table has.
func (m *merger) add(commit lsn, changes []change) error {
	for _, c := range changes {
		if c.truncated != nil {
			if err := m.truncate(commit, c); err != nil {
				return err
			}
			continue
		}
		t, err := m.tableFor(commit, c.relation)
		if err != nil {
			return err
		} else if t == nil {
			continue
		} else if err := t.check(c); err != nil {
			return err
		}
		if m.last != nil && m.last != t && (t.ordered || m.last.ordered) {
			m.flushAll()
		}
		m.last = t
		m.merge(t, c)
	}
	return nil
}

// tableFor returns nil if a transaction's changes to the relation are not to be applied.
func (m *merger) tableFor(commit lsn, r *relation) (*mergedTable, error) {
	if t := m.byRelation[r]; t != nil { // commits only rise
		return t, nil
	}
	table, err := m.subscribed(commit, r)
	if table == nil {
		return nil, err
	}
	to, err := newTarget(m.scope, table, r)
	if err != nil {
		return nil, err
	}
	// The source may have described the table anew, or may now send a partition's rows under another name.
	if slices.ContainsFunc(m.tables, func(other *mergedTable) bool { return m.overlap(other.table, table) }) {
		m.finish()
	}
	if m.byRelation == nil {
		m.byRelation = map[*relation]*mergedTable{}
	}
	t := &mergedTable{target: to, ordered: m.keepsOrder(to), fed: slices.ContainsFunc(m.scope.Tree(table), m.isFed)}
	t.reset()
	m.byRelation[r] = t
	m.tables = append(m.tables, t)
	return t, nil
}

// keepsOrder reports whether a routine computes some value of a table. One that only checks a value counts once a
// commit has failed, since to keep the order may take a statement for each row.
func (m *merger) keepsOrder(to *target) bool {
	checks := func(t *catalog.Table) bool {
		return m.careful && slices.ContainsFunc(t.Checks, func(c *catalog.Check) bool {
			return ddl.ExprCallsRoutines(m.scope, t, c.Expr)
		})
	}
	computes := func(c *catalog.Column) bool {
		text := c.Generated
		if text == "" && !slices.Contains(to.columns, c) {
			text = c.Default
		}
		return ddl.ExprCallsRoutines(m.scope, to.table, text) || c.Domain != 0 && checks(m.scope.Domain(c.Domain))
	}
	return slices.ContainsFunc(to.table.Columns, computes) || slices.ContainsFunc(m.scope.Tree(to.table), checks)
}

// mayComeOfMerging reports whether a careful merger might avoid an error: a constraint's, or any that the code of a
// CHECK can raise for a row that it does not find.
func mayComeOfMerging(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && (e.Raised || !passes(err) && !tooLarge(err))
}

func (m *merger) overlap(a, b *catalog.Table) bool {
	return a == b || slices.Contains(m.scope.Ancestors(a), b) || slices.Contains(m.scope.Ancestors(b), a)
}

func (m *merger) subscribed(commit lsn, r *relation) (*catalog.Table, error) {
	table, err := findTable(m.scope, r.name())
	if err != nil {
		return nil, err
	}
	if known, ok := m.members[table.ID]; ok && commit >= known.Since {
		return table, nil
	} else if ok {
		return nil, nil
	}
	for _, other := range m.members {
		if other.Source == r.name() {
			return nil, errReplaced(r.name())
		}
	}
	return nil, nil
}

func (m *merger) truncate(commit lsn, c change) error {
	var byOwner [][]*catalog.Table
	names := map[*catalog.Table]tableName{}
	for _, r := range c.truncated {
		table, err := m.subscribed(commit, r)
		if err != nil {
			return err
		} else if table == nil {
			continue
		}
		names[table] = r.name()
		i := slices.IndexFunc(byOwner, func(same []*catalog.Table) bool { return same[0].OwnerID() == table.OwnerID() })
		if i < 0 {
			i = len(byOwner)
			byOwner = append(byOwner, nil)
		}
		byOwner[i] = append(byOwner[i], table)
	}
	for _, tables := range byOwner {
		// A table that is not named may refer to these, such as a partitioned one, or one with another owner.
		s := Statement{Table: tables[0].ID, IgnoresReferences: true}
		s.SQL = "TRUNCATE " + list(tables, func(t *catalog.Table) string { return names[t].quoted() })
		if c.restart {
			s.SQL += " RESTART IDENTITY"
		}
		m.statements = append(m.finish(), s)
	}
	return nil
}

// keyOf is empty if there is no row, or the table has no key.
func (t *target) keyOf(values tuple) string {
	if values == nil || t.key == nil {
		return ""
	} else if len(t.key) == 0 {
		return "()"
	}
	var key []byte
	for _, i := range t.key {
		value := values[i]
		key = binary.AppendUvarint(append(key, value.DataType), uint64(len(value.Data)))
		key = append(key, value.Data...)
	}
	return string(key)
}

func (m *merger) merge(t *mergedTable, c change) {
	from, to := t.keyOf(c.old), t.keyOf(c.new)
	if m.careful {
		if shape := t.shapeOf(&netChange{old: c.old, new: c.new, origin: from}); shape != t.shape {
			m.flush(t)
			t.shape = shape
		}
	}
	// Statements find rows by their origins. So an origin stands for one row, and no other row may move there.
	reused := t.origins[from] && len(t.live[from]) == 0
	if t.unique && c.old != nil && (reused || t.hasNamesake(from, c.old) || from != to && t.origins[to]) {
		m.flush(t)
	} else if reused && c.lacksOld { // the row that has left that origin must not pass for this one
		m.flush(t)
	} else if t.fed && !m.fitsRounds(t, c, from, to) {
		m.flush(t)
	}
	var row *netChange
	if known := t.live[from]; len(known) > 0 {
		row = known[len(known)-1]
		t.live[from] = known[:len(known)-1]
	}
	if row == nil {
		row = &netChange{old: c.old, origin: from}
		t.rows = append(t.rows, row)
	} else if t.fed {
		row = &netChange{old: c.old, origin: from, round: row.round + 1}
		t.rows = append(t.rows, row)
		t.vacated[from] = c.new == nil
	}
	if row.old != nil {
		t.origins[row.origin] = true
	}
	row.new = overlay(row.new, c.new)
	if to != "" {
		t.live[to] = append(t.live[to], row)
	}
}

// fitsRounds reports whether a change may join those of a fed table so far. Only the first round brings rows to keys.
// A careful merger has no other, and moves one row at a time.
func (m *merger) fitsRounds(t *mergedTable, c change, from, to string) bool {
	arrives := c.new != nil && from != to
	if len(t.live[from]) > 0 {
		return !m.careful && !arrives
	}
	moves := c.old != nil && c.new != nil && (arrives || !t.unique)
	return !(arrives && t.vacated[to]) && !(m.careful && moves)
}

// hasNamesake reports whether the row that has come to a key is not the one that a change names. Our key need not be
// unique at the source, as when its constraint there is deferrable.
func (t *mergedTable) hasNamesake(key string, old tuple) bool {
	for _, row := range t.live[key] {
		for i, value := range row.new {
			if t.identifies(i) && (value.DataType != old[i].DataType || !bytes.Equal(value.Data, old[i].Data)) {
				return true
			}
		}
	}
	return false
}

func isUnchanged(value *pglogrepl.TupleDataColumn) bool {
	return value.DataType == pglogrepl.TupleDataTypeToast
}

// overlay returns the later of two versions of a row, with the values that it leaves out taken from the earlier.
func overlay(earlier, later tuple) tuple {
	if earlier == nil || !slices.ContainsFunc(later, isUnchanged) {
		return later
	}
	whole := slices.Clone(later)
	for i, value := range later {
		if isUnchanged(value) {
			whole[i] = earlier[i]
		}
	}
	return whole
}

// A shape is what the rows of one statement have in common. That of an update has a mark for each column.
const (
	shapeInsert, shapeDelete = "insert", "delete"
	markSet, markKept        = 'x', '-'
)

func (t *target) shapeOf(row *netChange) string {
	if row.old == nil {
		return shapeInsert
	} else if row.new == nil {
		return shapeDelete
	}
	keepsKey := t.unique && t.keyOf(row.new) == row.origin
	marks := make([]byte, len(row.new))
	for i, value := range row.new {
		marks[i] = markSet
		if isUnchanged(value) || keepsKey && slices.Contains(t.key, i) {
			marks[i] = markKept
		}
	}
	return string(marks)
}

func (m *merger) flush(t *mergedTable) {
	var rounds [][]*netChange
	for _, row := range t.rows {
		if row.round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[row.round] = append(rounds[row.round], row)
	}
	for _, round := range rounds {
		m.writeRound(t, round)
	}
	t.reset()
}

func (t *mergedTable) reset() {
	t.rows = nil
	t.live, t.origins, t.vacated = map[string][]*netChange{}, map[string]bool{}, map[string]bool{}
}

// writeRound deletes first and inserts last, so that keys are free before they are used again.
func (m *merger) writeRound(t *mergedTable, round []*netChange) {
	byShape := map[string][]*netChange{shapeDelete: {}, shapeInsert: {}}
	order := []string{shapeDelete}
	for _, row := range round {
		if row.old == nil && row.new == nil {
			continue
		}
		shape := t.shapeOf(row)
		if byShape[shape] == nil {
			order = append(order, shape)
		}
		byShape[shape] = append(byShape[shape], row)
	}
	for _, shape := range append(order, shapeInsert) {
		for rows := byShape[shape]; len(rows) > 0; {
			n := statementRows(rows)
			if s := t.expectFound(rows[:n]); s.SQL != "" {
				m.statements = append(m.statements, s)
			}
			if s := t.write(shape, rows[:n], m.careful); s.SQL != "" {
				m.statements = append(m.statements, s)
			}
			rows = rows[n:]
		}
	}
}

// statementRows returns how many of some rows one statement takes. That keeps its arrays well below the largest value.
func statementRows(rows []*netChange) (n int) {
	for weight := 0; n < len(rows); n++ {
		weight += change{old: rows[n].old, new: rows[n].new}.weight()
		if weight > batchWeight && n > 0 {
			break
		}
	}
	return n
}

func (m *merger) flushAll() {
	for _, t := range m.tables {
		if t.rows != nil {
			m.flush(t)
		}
	}
}

// finish returns the statements for all the changes so far.
func (m *merger) finish() []Statement {
	m.flushAll()
	m.tables, m.byRelation = nil, nil
	return m.statements
}
