package exec

import (
	"bytes"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
)

// A scan reads megabytes at a time, to save trips. If it only reads, it can read them again, so what it has not yet
// visited is a budget.Spare. It goes on after the last row that it did visit, with short pages at first.

// fewPageBytes is a page that is not worth shedding.
const fewPageBytes = 64 << 10

// unvisited is the rest of a scan's page.
type unvisited struct {
	budget.Spare
	c       *Context
	scan    *Scan
	entries []kv.Pair // of the scan's index
	next    int       // in entries
	// rows is what some entries of a secondary index have led to, from the one at rowsFrom on.
	rows                 []kv.Op
	rowsFrom             int
	entryBytes, rowBytes int // that are counted for those

	// Once it has been cut short, the scan goes on after the key last, and asks for so many rows.
	isCut bool
	last  base.Key
	limit int
}

// unvisitedOf takes a page over, unless that is small or cannot be read again.
func (s *Scan) unvisitedOf(c *Context, q *kv.Query, page *kv.Page) *unvisited {
	const fewLookUps = 32
	if len(page.Rows) < 2 || !c.maySweep() || s.Lock || s.Stored != 0 || q.Pushdown.Counts() {
		return nil
	}
	size := bytesOfPage(page.Rows)
	if size <= 2*fewPageBytes && (s.Index == s.Table.Primary || len(page.Rows) <= fewLookUps) {
		return nil
	}
	u := &unvisited{c: c, scan: s, entries: page.Rows, entryBytes: size}
	u.Shed = u.shed
	page.Rows = nil
	if size > 2*fewPageBytes && !c.Env.Account().HasRoomToSpare(size) {
		u.keepFew()
	}
	return u
}

// keepFew cuts the page short. It copies what it keeps, which may share its memory with the rest.
func (u *unvisited) keepFew() {
	few := make([]kv.Pair, max(len(u.entries)*fewPageBytes/u.entryBytes, 1))
	for i := range few {
		few[i] = kv.Pair{Key: u.entries[i].Key.Clone(), Row: bytes.Clone(u.entries[i].Row), Written: u.entries[i].Written}
	}
	u.entries = few
	u.entryBytes = bytesOfPage(few)
	u.cutAfter(len(few), len(few))
}

func (u *unvisited) cutAfter(entries, limit int) {
	u.isCut = true
	u.last = u.entries[entries-1].Key.Clone()
	u.limit = limit
}

// visitAll is Scan.resolve, but may be cut short. It keeps the page only in u, so that shedding really frees it.
func (u *unvisited) visitAll(visit visitor) error {
	c, s := u.c, u.scan
	defer u.release()
	if err := c.Grow(u.entryBytes); err != nil {
		return err
	}
	c.Env.Account().Offer(&u.Spare)
	defer c.Env.Account().Withdraw(&u.Spare)
	for u.next < len(u.entries) {
		entry := u.entries[u.next]
		var err error
		if s.Index == s.Table.Primary {
			u.next++
			err = visit(entry.Key, entry)
		} else if u.next < u.rowsFrom+len(u.rows) {
			u.next++
			err = s.visitOp(c, entry.Key, &u.rows[u.next-1-u.rowsFrom], visit)
		} else {
			err = u.fetch()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetch looks up the rows of the next entries.
func (u *unvisited) fetch() error {
	c := u.c
	batch := firstLookUps
	if u.rows != nil {
		batch = nextLookUps(u.rows)
	}
	if !c.Env.Account().HasRoomToSpare(lookUpBytes) {
		batch = max(batch*fewPageBytes/lookUpBytes, 1)
	}
	c.used -= int64(u.rowBytes)
	u.rowBytes = 0
	rows, err := u.scan.fetch(c, u.entries[u.next:min(u.next+batch, len(u.entries))], nil)
	if err != nil {
		return err
	}
	u.rows, u.rowsFrom, u.rowBytes = rows, u.next, bytesOfRows(rows)
	return c.Grow(u.rowBytes)
}

func (u *unvisited) release() {
	u.c.used -= int64(u.entryBytes + u.rowBytes)
	u.entries, u.rows = nil, nil
	u.entryBytes, u.rowBytes = 0, 0
}

// shed is called in the visit of a row.
func (u *unvisited) shed() {
	const fewestRows = 16
	u.cutAfter(u.next, min(max(u.next/2, fewestRows), BatchRows))
	u.release()
	u.c.shrink()
}

// goOnAfter has a query go on after a page that was cut short.
func (u *unvisited) goOnAfter(q *kv.Query) {
	rest := base.Span{Start: u.last.Next(), End: base.MaxKey}
	if q.Reverse {
		rest = base.Span{End: u.last}
	}
	q.Spans = rest.Clip(q.Spans)
	q.Limit = u.limit
}
