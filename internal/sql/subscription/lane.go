package subscription

import (
	"bytes"
	"context"
	"fmt"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file is one lane of a table's first copy, on any node. It commits a chunk at a time, so memory does not grow with
// a table.

// chunkBytes and chunkRows bound a commit. A lane then holds about 40 MiB, for a table with two indexes.
const chunkBytes, chunkRows = 4 << 20, 32768

// Lane names some pieces of a table: the one with its Number, and each that comes copyPlan.Lanes after another.
type Lane struct {
	Subscription catalog.Meta
	Epoch        uint64
	Snapshot     exported
	Table        catalog.ID
	Number       int64
}

// laneProgress is how far a lane has come.
type laneProgress struct {
	Rows        int64 // in all
	Piece, Into int64 // the last that it has loaded from, and how many of that one's rows
}

// RunLane loads what is left of a lane.
func (n *Node) RunLane(ctx context.Context, of Lane) error {
	l := &lane{ctx: ctx, worker: n.newWorker(of.Subscription), Lane: of}
	l.epoch = of.Epoch
	if _, err := n.Catalog.Reload(ctx); err != nil {
		return err
	} else if err := l.readState(); err != nil {
		return err
	}
	for {
		failure := l.run()
		// A commit of a node that was taken for dead may have come after all.
		if known := l.done; failure == nil || l.readState() != nil || l.done == known {
			return failure
		}
	}
}

// lane is a Lane at work.
type lane struct {
	Lane
	*worker
	ctx     context.Context
	session Session
	plan    copyPlan
	done    laneProgress

	piece int64
	chunk []byte
	rows  int
	err   error // of loading
}

func (l *lane) readState() error {
	return l.update(l.ctx, func(txn kv.Txn) error {
		table := l.keys.copyOf(l.Table)
		return read(l.ctx, txn, slot{l.keys.definition(), &l.def}, slot{table.plan(), &l.plan},
			slot{table.lane(l.Number), &l.done})
	})
}

func (l *lane) run() error {
	from, _, err := l.join(l.ctx, l.Snapshot)
	if err != nil {
		return err
	}
	defer from.close()
	if _, err := from.lock(l.ctx, l.def.Tables[l.Table].Source); err != nil {
		return err
	}
	return l.copyPieces(from)
}

func (l *lane) copyPieces(from source) (err error) {
	if l.session, err = l.openSession(l.ctx); err != nil {
		return err
	}
	defer l.session.Close()
	for l.piece = max(l.done.Piece, l.Number); l.piece < l.plan.Pieces && err == nil; l.piece += l.plan.Lanes {
		err = l.copyPiece(from)
	}
	return err
}

func (l *lane) loadedOfPiece() int64 {
	if l.done.Piece != l.piece {
		return 0
	}
	return l.done.Into
}

func (l *lane) copyPiece(from source) error {
	l.chunk, l.rows, l.err = l.chunk[:0], 0, nil
	_, err := from.CopyTo(l.ctx, l, fmt.Sprintf("COPY (%s OFFSET %d) TO STDOUT", l.plan.queryOf(l.piece), l.loadedOfPiece()))
	if l.err != nil {
		return l.err
	} else if err != nil {
		return sourceError(l.ctx, "could not read from the publisher", err)
	}
	return l.load(l.chunk)
}

// Write takes one row.
func (l *lane) Write(line []byte) (int, error) {
	l.chunk = append(l.chunk, line...)
	l.rows++
	if len(l.chunk) >= chunkBytes || l.rows >= chunkRows {
		l.err = l.load(l.chunk)
		l.chunk, l.rows = l.chunk[:0], 0
	}
	return len(line), l.err
}

// checkPlan fences a lane whose table is being copied from a newer snapshot, as may happen within one epoch.
func (l *lane) checkPlan(txn kv.Txn) error {
	var now copyPlan
	if err := read(l.ctx, txn, slot{l.keys.copyOf(l.Table).plan(), &now}); err != nil {
		return err
	} else if now != l.plan || l.def.Tables[l.Table].Since != l.Snapshot.Since {
		return errFenced
	}
	return nil
}

// load commits some lines, in halves if they do not fit in the node's memory.
func (l *lane) load(lines []byte) error {
	rows := int64(bytes.Count(lines, []byte{'\n'}))
	if rows == 0 {
		return nil
	}
	table := l.keys.copyOf(l.Table)
	next := laneProgress{Rows: l.done.Rows + rows, Piece: l.piece, Into: l.loadedOfPiece() + rows}
	work := []Statement{{SQL: l.plan.Load, Data: lines, Table: l.Table}}
	err := advance(l.ctx, l.worker, l.session, work, table.lane(l.Number), l.done, next, func(txn kv.Txn) error {
		if err := l.checkPlan(txn); err != nil {
			return err
		}
		return addStamps(l.ctx, txn, table.stamps(l.Number), rows)
	})
	if err == nil {
		l.done = next
		return nil
	} else if rows == 1 || !tooLarge(err) {
		return err
	}
	half := 0
	for range rows / 2 {
		half += bytes.IndexByte(lines[half:], '\n') + 1
	}
	if err := l.load(lines[:half]); err != nil {
		return err
	}
	return l.load(lines[half:])
}
