package exec

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// BatchRows is how many rows share one trip when each needs a look-up: at 150 ms a trip, 27,000 rows a second.
const BatchRows = 4096

// Scan reads a stored table, in the order of one of its indexes.
type Scan struct {
	Table    *catalog.Table
	Alias    string
	Slots    []Slot    // for each column; 0 if nothing reads it
	Key      Slot      // for the row's key, if not 0
	OID      Slot      // for the ID of the row's table, if not 0
	Only     bool      // it leaves out the table's partitions
	Barriers uint8     // how many it was written behind: see Barrier
	Prunings []Pruning // of a partition, one for each of its ancestors whose key has conditions
	// IsPartition says that the scan is one of a Partitions.
	IsPartition bool

	Index   *catalog.Index
	Ranges  []KeyRange // a union; none means the whole index
	Point   bool       // each of Ranges is a set of whole, unique keys
	Reverse bool
	Filter  *Expr
	// Search, if set, is tried first. Index is then the primary key, which is read whole if the search is for nothing.
	Search *Search
	// Clauses are those of Filter's conditions that the ranges can apply too. A Point scan has them only for its locks.
	Clauses [][]Condition
	// Wanted, if set, is how many rows will probably be enough.
	Wanted *Expr
	// Lock, for a Point scan, locks the rows instead of reading them at the snapshot.
	Lock bool
	// ForClause says that Lock stands for FOR UPDATE, which skips a row that its statement has already written.
	ForClause bool
	LocksKeys bool // as LockRows.OfKeys
	Wait      kv.WaitPolicy
	// Habit is what transactions go on to do with the rows that it looks up.
	Habit *kv.Habit
	// Stored, if not 0, is a slot for the row as it is stored, for a LockRows that has it as its Peek.
	Stored Slot
	// Cache, if not 0, is where a Prefetch leaves rows.
	Cache int
	// Last, if not 0, is the cache in which the scan remembers its last run.
	Last int
	// Hashed, if not 0, is the cache of the Hashed whose LookUp the scan is in.
	Hashed int
	// Whole, if not nil, gives the same rows in another order by reading the table, and not a secondary index.
	Whole *Scan
}

// Parts implements Node.
func (s *Scan) Parts() Parts {
	exprs := append([]*Expr{s.Filter}, s.KeyExprs()...)
	if s.Search != nil {
		for _, condition := range s.Search.Conditions {
			exprs = append(exprs, condition.Operand)
		}
		for _, arm := range s.Search.Arms {
			exprs = appendValuesOf(exprs, arm.Ranges)
		}
	}
	return Parts{Exprs: exprs, Makes: append(slices.Clip(s.Slots), s.Key, s.OID, s.Stored)}
}

// maxBatchKeyBytes ends a batch of look-ups early if its keys are long.
const maxBatchKeyBytes = 2 << 20

// Run implements Node.
func (s *Scan) Run(c *Context, emit func() error) error {
	if s.readsOneRow() && c.rehearsal == nil && c.plan != nil && !c.plan.Calls {
		return s.readOneRow(c, emit)
	}
	if c.worker != nil && !s.Point {
		return c.worker.scan(emit)
	}
	if done, err := c.trySweep(s, emit); done {
		return err
	}
	return s.run(c, nil, nil, emit)
}

// readsOneRow reports whether the scan only ever reads or locks one primary key.
func (s *Scan) readsOneRow() bool {
	return s.Cache == 0 && s.Search == nil && s.Index == s.Table.Primary && s.hasOneKey()
}

// hasOneKey reports whether the scan looks up one whole, unique key.
func (s *Scan) hasOneKey() bool {
	return s.Point && len(s.Ranges) == 1 && !slices.ContainsFunc(s.Ranges[0].Equal, func(term KeyTerm) bool { return term.Many })
}

// readOneRow is run for a scan that readsOneRow, without the pages and the batches.
func (s *Scan) readOneRow(c *Context, emit func() error) error {
	spans, err := s.spans(c, make([]base.Span, 0, 1))
	if err != nil || len(spans) == 0 {
		return err
	}
	txn := s.txn(c)
	var selects *row.Pushdown
	if s.Lock {
		selects = s.selects(c)
	} else if _, err := txn.Snapshot(c.ctx(), s.Table.Written); err != nil {
		return err
	}
	ops := []kv.Op{s.rowOp(c, spans[0].Start, selects)}
	op := &ops[0]
	s.noteRead(c, 1)
	err = c.doIn(txn, ops)
	if err == nil && s.ForClause {
		err = c.keepLocks(ops, s.LocksKeys, s.Table)
	}
	if err != nil || op.Row == nil || !op.Done || s.ForClause && c.writes.touched(op.Key) {
		return err
	}
	bytes := 0
	if op.Written != 0 { // the transaction counts its own
		bytes = len(op.Key) + len(op.Row)
	}
	defer c.Grow(-bytes)
	if err := cmp.Or(c.Grow(bytes), c.tick()); err != nil {
		return err
	}
	if ok, err := s.load(c, op.Key, op.Row); !ok {
		return err
	}
	return emit()
}

// run is Run, except that the ranges may count rows instead of sending them. Merge is given their totals, with what the
// group has in common in the slots.
func (s *Scan) run(c *Context, counting *row.Pushdown, merge func([]row.Total) error, emit func() error) error {
	if c.plan != nil && c.plan.Calls {
		if err := c.unsoiled(s.Table); err != nil {
			return err
		}
		emit = c.whileUnsoiled(s.Table, emit)
	}
	spans, err := s.spans(c, nil)
	if err != nil || len(spans) == 0 {
		return err
	}
	var keys buffer
	defer keys.free(c)
	if err := keys.charge(c, spanBytes(spans...)); err != nil {
		return err
	}
	visit := func(_ base.Key, r kv.Pair) error {
		if err := c.tick(); err != nil {
			return err
		} else if ok, err := s.load(c, r.Key, r.Row); !ok {
			return err
		}
		return emit()
	}
	if s.Search != nil {
		if done, err := s.trySearch(c, visit); done || err != nil {
			return err
		}
	}
	if f, err := s.atHand(c, spans); err != nil {
		return err
	} else if f != nil {
		return f.visit(spans, s.Reverse, visit)
	}
	q := kv.Query{Spans: spans, Pushdown: s.pushdown(c, counting)}
	if !q.Pushdown.Counts() {
		q.Limit = s.firstPage(c)
	}
	return s.read(c, q, merge, visit)
}

// firstPage returns how many rows to ask for at first, or 0 for as many as fit.
func (s *Scan) firstPage(c *Context) int {
	if s.Wanted != nil {
		v, err := s.Wanted.Eval(c)
		if n := v.Int(); err == nil && n > 0 && n < BatchRows {
			return int(n)
		}
	}
	return 0
}

// load puts a row into the slots, and reports whether it passes the filter.
func (s *Scan) load(c *Context, key base.Key, stored []byte) (bool, error) {
	if err := s.Table.Decode(key, stored, s.Slots, c.slots); err != nil {
		return false, err
	}
	return s.admit(c, key, stored)
}

// admit is the rest of load, once the row's columns are in the slots.
func (s *Scan) admit(c *Context, key base.Key, stored []byte) (bool, error) {
	if s.Key != 0 {
		c.slots[s.Key] = types.NewString(string(key))
	}
	if s.OID != 0 {
		c.slots[s.OID] = types.NewInt(int64(s.Table.ID))
	}
	if s.Stored != 0 {
		c.slots[s.Stored] = types.NewString(string(stored))
	}
	ok, err := s.Filter.Passes(c)
	if !ok && s.Stored != 0 && c.aside.comeFrom(s) {
		c.aside.of.rejects.Store(true)
	}
	return ok && err == nil, err
}

// txn returns the transaction that the scan reads through.
func (s *Scan) txn(c *Context) kv.FullTxn {
	if s.Stored != 0 && c.aside != nil {
		return c.aside.txn
	}
	return c.Session.Txn()
}

// visitor is given a row, and its key in the index by which it was found.
type visitor func(entry base.Key, r kv.Pair) error

// read visits the rows in a query's spans.
func (s *Scan) read(c *Context, q kv.Query, merge func([]row.Total) error, visit visitor) error {
	if f, err := c.rehearsed(s, q.Spans); err != nil {
		return err
	} else if f != nil {
		return f.visit(q.Spans, s.Reverse, visit)
	}
	if len(q.Spans) == 0 {
		return nil
	}
	// An index or a rewritten table does not exist at snapshots before its definition.
	if c.worker == nil && (!s.Lock || s.Index != s.Table.Primary) && !s.txn(c).DefersSnapshot(s.Table.Written) {
		if _, err := s.txn(c).Snapshot(c.ctx(), s.Table.Written); err != nil {
			return err
		}
	}
	if s.Index != s.Table.Primary && s.Stored == 0 && !q.Pushdown.Counts() && c.worker == nil {
		rows := kv.IndexedRows{Entries: q, Table: s.Table, Locks: s.Lock}
		rows.Entries.Only, rows.Entries.Reverse = s.Index.TableFilter(), s.Reverse
		if err := s.txn(c).Foresee(c.ctx(), rows); err != nil {
			return err
		}
	}
	if !s.Point {
		return s.readSpans(c, q, merge, visit)
	} else if s.Reverse {
		slices.Reverse(q.Spans)
	}
	return s.readPoints(c, q.Spans, visit)
}

func (s *Scan) readSpans(c *Context, q kv.Query, merge func([]row.Total) error, visit visitor) error {
	q.Only = s.Index.TableFilter()
	fence := s.newFence(c, q.Spans)
	if err := fence.consider(c, 0); err != nil {
		return err
	}
	rows := 0
	for q.Reverse = s.Reverse; len(q.Spans) > 0; {
		if s.Stored != 0 && c.aside != nil {
			c.aside.shape(&q)
		}
		page, err := s.readPage(c, q, rows)
		if _, isLost := err.(*kv.LostSpeculation); err == nil || isLost { // so that the next run begins with the fence
			err = cmp.Or(err, fence.consider(c, max(page.Examined, len(page.Rows))))
		}
		if err := cmp.Or(err, s.countLookedUp(c, len(page.Rows))); err != nil {
			return err
		}
		rows += len(page.Rows)
		for _, group := range page.Groups {
			if q.Pushdown.Group.Any() {
				err = s.Table.Decode(base.Key(group.Key), group.Row, s.Slots, c.slots)
			}
			if err != nil {
				return err
			} else if err := merge(group.Totals); err != nil {
				return err
			}
		}
		count := len(page.Rows)
		rest := s.unvisitedOf(c, &q, &page)
		if rest == nil {
			err = s.resolve(c, page.Rows, visit)
		} else {
			err = rest.visitAll(visit)
		}
		if err != nil {
			return err
		} else if rest != nil && rest.isCut {
			rest.goOnAfter(&q)
			continue
		}
		if c.aside.comeFrom(s) { // so that spare rows never cost a trip of their own
			if err := c.aside.of.flushAhead(); err != nil {
				return err
			}
		}
		// A filter above has turned rows down, so ask for more each time.
		q.Spans = page.Rest
		if count >= q.Limit {
			q.Limit *= 4
			if q.Limit > BatchRows {
				q.Limit = 0
			}
		}
	}
	return nil
}

// readPage reads a page that follows so many rows. Totals come from the leaseholders in any case.
func (s *Scan) readPage(c *Context, q kv.Query, rows int) (page kv.Page, err error) {
	read := func(txn kv.FullTxn) (err error) {
		page, err = txn.Read(c.ctx(), q)
		return err
	}
	if q.Pushdown.Counts() {
		err = read(s.txn(c))
	} else if c.aside.comeFrom(s) && !c.aside.begun {
		page, err = c.aside.takeHead(s, q)
	} else {
		err = c.timedRead(s, rows, read)
	}
	if _, isLost := err.(*kv.LostSpeculation); isLost {
		c.wasLong = page.Examined >= manyRows
	}
	c.Env.Work.AddScanned(c.ctx(), page.Examined)
	s.noteRead(c, max(page.Examined, len(page.Rows)))
	return page, err
}

func (s *Scan) rowOp(c *Context, key base.Key, selects *row.Pushdown) kv.Op {
	if s.Lock {
		return kv.Op{Kind: kv.Lock, Wait: s.Wait, Key: key, Selects: selects, Rejects: s.rejects(c)}
	}
	op := s.Table.Primary.Get(key)
	if c.plan != nil && (c.plan.Writes == "" || c.plan.Writes == ForUpdate) {
		op.User = s
	}
	if c.plan != nil && c.plan.Writes == "" { // one that locks the row itself just starts again if it has changed
		op.Habit = s.Habit
		if s.Habit != nil && s.Key == 0 && s.Stored == 0 {
			op.Columns = s.Table.SteadyColumns(s.Slots)
		}
	}
	return op
}

func (s *Scan) readPoints(c *Context, spans []base.Span, visit visitor) error {
	var selects *row.Pushdown
	if s.Lock {
		selects = s.selects(c)
	}
	for batch := firstLookUps; len(spans) > 0; {
		ops := make([]kv.Op, min(len(spans), batch))
		for i := range ops {
			ops[i] = s.Index.Get(spans[i].Start)
			if s.Index == s.Table.Primary {
				ops[i] = s.rowOp(c, spans[i].Start, selects)
			}
		}
		if err := s.lookUp(c, ops); err != nil {
			return err
		}
		s.noteRead(c, len(ops))
		page := slices.Grow(make([]kv.Pair, 0, 1), len(ops)) // a lone row's stays on the stack
		for _, op := range ops {
			if op.Row != nil && op.Done {
				page = append(page, kv.Pair{Key: op.Key, Row: op.Row, Written: op.Written})
			}
		}
		if err := s.resolve(c, page, visit); err != nil {
			return err
		}
		spans = spans[len(ops):]
		batch = nextLookUps(ops)
	}
	return nil
}

// Rows are looked up firstLookUps at a time, and then as many as should take lookUpBytes, going by the last ones.
const firstLookUps, lookUpBytes = 1024, 8 << 20

func nextLookUps(last []kv.Op) int {
	return min(max(lookUpBytes*len(last)/(bytesOfRows(last)+1), 1), BatchRows)
}

func bytesOfRows(ops []kv.Op) (bytes int) {
	for i := range ops {
		bytes += len(ops[i].Row)
	}
	return bytes
}

func bytesOfPage(page []kv.Pair) (bytes int) {
	for i := range page {
		if page[i].Written != 0 { // the transaction counts its own
			bytes += len(page[i].Key) + len(page[i].Row)
		}
	}
	return bytes
}

// resolve visits the rows of a page of the index, fetching them first if it is a secondary one. They count as memory
// meanwhile.
func (s *Scan) resolve(c *Context, page []kv.Pair, visit visitor) error {
	bytes := bytesOfPage(page)
	defer c.Grow(-bytes)
	if err := c.Grow(bytes); err != nil {
		return err
	}
	if s.Index == s.Table.Primary {
		for _, pair := range page {
			if s.ForClause && c.writes.touched(pair.Key) {
				continue
			}
			if err := visit(pair.Key, pair); err != nil {
				return err
			}
		}
		return nil
	}
	var selects *row.Pushdown
	if s.Lock {
		selects = s.selects(c)
	}
	for batch := firstLookUps; len(page) > 0; {
		ops, err := s.fetch(c, page[:min(len(page), batch)], selects)
		if err != nil {
			return err
		}
		if err := s.visitFetched(c, page, ops, visit); err != nil {
			return err
		}
		page = page[len(ops):]
		batch = nextLookUps(ops)
	}
	return nil
}

// fetch looks up the rows that some entries of a secondary index name.
func (s *Scan) fetch(c *Context, entries []kv.Pair, selects *row.Pushdown) ([]kv.Op, error) {
	ops := make([]kv.Op, len(entries))
	for i := range ops {
		ops[i] = s.rowOp(c, s.Table.RowKeyOf(entries[i].Key, entries[i].Row), selects)
	}
	return ops, s.lookUp(c, ops)
}

// visitFetched visits the rows that the first of some entries of a secondary index have led to.
func (s *Scan) visitFetched(c *Context, entries []kv.Pair, ops []kv.Op, visit visitor) error {
	bytes := bytesOfRows(ops)
	defer c.Grow(-bytes)
	if err := c.Grow(bytes); err != nil {
		return err
	}
	for i := range ops {
		if err := s.visitOp(c, entries[i].Key, &ops[i], visit); err != nil {
			return err
		}
	}
	return nil
}

// visitOp visits the row that one entry has led to.
func (s *Scan) visitOp(c *Context, entry base.Key, op *kv.Op, visit visitor) error {
	if !op.Done || s.ForClause && c.writes.touched(op.Key) {
		return nil
	} else if op.Row == nil {
		return sqlerr.New(sqlerr.DataCorrupted, "index %q has an entry for a row that table %q lacks", s.Index.Name, s.Table.Name)
	}
	return visit(entry, kv.Pair{Key: op.Key, Row: op.Row})
}

// VirtualScan reads a virtual table, or the one row of a sequence.
type VirtualScan struct {
	Table *catalog.Table
	Slots []Slot
	Cache int
	Cheap bool // the table's CheapRows will do
}

// Parts implements Node.
func (s *VirtualScan) Parts() Parts { return Parts{Makes: s.Slots} }

// Run implements Node. The first time it streams; if it is run again, as in a subquery, it keeps the rows.
func (s *VirtualScan) Run(c *Context, emit func() error) error {
	visit := emit
	rows, again := c.caches[s.Cache].(*buffer)
	switch {
	case !again:
		c.caches[s.Cache] = new(buffer)
	case rows.rows == 0:
		visit = func() error { return rows.add(c, s.Slots) }
	default:
		return rows.replay(c, s.Slots, emit)
	}
	err := s.rows(c, func(values []types.Value) error {
		for i, slot := range s.Slots {
			if slot != 0 {
				c.slots[slot] = values[i]
			}
		}
		return visit()
	})
	if err != nil || !again {
		return err
	}
	return rows.replay(c, s.Slots, emit)
}

func (s *VirtualScan) rows(c *Context, emit func([]types.Value) error) error {
	if s.Cheap {
		return s.Table.CheapRows(c.Env, emit)
	}
	if s.Table.Kind == catalog.Virtual {
		return s.Table.Rows(c.Env, emit)
	}
	last, called, err := c.Session.SequenceState(s.Table)
	if err != nil {
		return err
	}
	return emit([]types.Value{types.NewInt(last), types.NewInt(0), types.NewBool(called)})
}
