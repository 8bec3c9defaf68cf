package session

import (
	"fmt"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has DECLARE, FETCH and MOVE.

func (ps *portals) declare(n *pg.DeclareCursorStmt, from *portal, at *step) error {
	if n.Options&cursorHold == 0 && !ps.s.inBlock(at) {
		return sqlerr.New(sqlerr.NoActiveSQLTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	for _, cte := range n.Query.GetSelectStmt().GetWithClause().GetCtes() {
		if cte.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil {
			return sqlerr.Unsupported("a data-modifying statement in the WITH of a cursor")
		}
	}
	p, err := ps.newPortal(n.Portalname)
	if err != nil {
		return err
	}
	p.prepared, p.values, p.hold = from.prepared, slices.Clone(from.values), n.Options&cursorHold != 0
	p.readAs = slices.Clone(from.readAs)
	if n.Options&cursorBinary != 0 {
		p.formats = []int16{binaryFormat}
	}
	err = ps.s.memory.keepPortal(n.Portalname, p)
	if err == nil {
		err = ps.openCursor(p, 0)
	}
	if err != nil {
		ps.closePortal(n.Portalname)
		return err
	}
	p.cursor.declared = true
	p.cursor.scroll = n.Options&cursorScroll != 0
	p.cursor.forward = n.Options&cursorNoScroll != 0
	if p.cursor.locked != nil {
		p.cursor.forward = true
		if p.hold || p.cursor.scroll {
			ps.closePortal(n.Portalname)
			return sqlerr.Unsupported("FOR UPDATE or FOR SHARE in a cursor with SCROLL or WITH HOLD")
		}
	}
	return nil
}

// fetch runs FETCH or MOVE for a portal.
func (ps *portals) fetch(n *pg.FetchStmt, into *portal, at *step) error {
	from, err := ps.portalNamed(n.Portalname)
	if err == nil && from.cursor == nil {
		if from.statement.class != classQuery || from.done {
			return errCannotRun(n.Portalname)
		}
		err = ps.openCursor(from, 0)
	}
	if err == nil {
		err = ps.beginFetch(from.cursor, n.Portalname)
	}
	if err != nil {
		return err
	}
	into.columns = slices.Clone(from.columns)
	carriers := make([]catalog.Carrier, len(into.columns))
	for i, c := range into.columns {
		carriers[i] = ps.s.pin.Snapshot().CarrierOf(c.Type)
		into.columns[i].Type = carriers[i].Type
	}
	if into.simple && !n.Ismove {
		into.formats = append(into.formats, from.formats...)
		ps.sendColumns(into.columns, into.formats)
	}
	var limited *cursor // over the fetched rows, if the client takes those a part at a time
	if at.request.MaxRows > 0 && !n.Ismove {
		limited = ps.newCursor(into, "FETCH")
		limited.spilling = ps.s.Spilling()
	}
	moved, err := from.cursor.move(n.Direction, n.HowMany, func(row []types.Value) error {
		row = carryRow(carriers, row)
		switch {
		case n.Ismove:
		case limited != nil:
			return limited.keep(row)
		default:
			return ps.sendRow(into, row)
		}
		return nil
	})
	if err != nil {
		if limited != nil {
			limited.close()
		}
		return err
	}
	switch {
	case n.Ismove:
		ps.complete(countedTag("MOVE", moved))
	case limited != nil:
		into.cursor = limited
		return ps.resume(into, at)
	default:
		ps.complete(countedTag("FETCH", moved))
	}
	return nil
}

// move moves a cursor as FETCH does, visits the rows that it comes to, and counts them.
func (c *cursor) move(direction pg.FetchDirection, count int64, visit func([]types.Value) error) (moved int64, _ error) {
	stride := int64(1)
	first := c.position + 1
	switch {
	case count == 0 && c.position == 0: // it stays before the first row, which is no move backwards
		return 0, nil
	case direction == pg.FetchDirection_FETCH_ABSOLUTE && count < 0:
		rows, err := c.reach(math.MaxInt64)
		if err != nil {
			return 0, err
		}
		first = rows + 1 + count
		count = 1
	case direction == pg.FetchDirection_FETCH_ABSOLUTE:
		first = count
		count = 1
	case direction == pg.FetchDirection_FETCH_RELATIVE || count == 0:
		first = c.position + count
		count = 1
	case (direction == pg.FetchDirection_FETCH_BACKWARD) == (count > 0):
		first = c.position - 1
		stride = -1
	}
	for ; moved < max(count, -count); moved++ {
		row, ok, err := c.moveTo(first + moved*stride)
		if err != nil || !ok {
			return moved, err
		}
		if err := visit(row); err != nil {
			return moved, err
		}
	}
	return moved, nil
}

// newCursorName names a cursor that a routine opens without one.
func (ps *portals) newCursorName() string {
	ps.unnamedCursors++
	return fmt.Sprintf("<unnamed portal %d>", ps.unnamedCursors)
}

// swapUnnamedPortal replaces the unnamed portal without closing it.
func (ps *portals) swapUnnamedPortal(with portal) (was portal) {
	was, ps.portal = ps.portal, with
	return was
}
