package exec

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

// A sweep runs a pipeline over a large table on many cores. The session's goroutine cuts the table into pieces, and takes
// their results in order. So rows, and the first error, are those of a run on one core.
//
//	session --pieces--> workers (dispatch.go), each with a Context of its own (worker.go)
//	        <--rows---  or only the first rows in some order, or none if they go into groups (groups.go)
//	        <--asks---  for what only the session can do, such as to build a join's table

const (
	// A table is large if it has so many pieces, or a range that has been cut into several.
	manyPieces = 64
	// maxWorkers bounds those of one sweep.
	maxWorkers = 24
	// A piece's rows are handed over in batches of batchBytes, and a worker waits once batchesAhead have not been taken.
	batchBytes, batchesAhead = 128 << 10, 16
	// The one worker of a sweep whose rows are taken slowly waits once slowBatchesAhead have not been.
	slowBatchesAhead, slowWorkerBytes = 1, 512<<10 + 3*batchBytes
	// workerBytes is about the most that a worker holds for the rows that it reads and hands over.
	workerBytes = 1<<20 + batchBytes*batchesAhead
	// A sweep's workers take at most one part in memoryShares of the memory that is free.
	memoryShares = 8
)

// sweep is one run of a pipeline.
type sweep struct {
	c            *Context // the session's
	root, source Node
	stretches    []piece // all that is to be read, in order
	workers      int     // that it is planned for
	reserved     int     // the memory that it has taken for workers
	// isHere says that most of the rows seem to be in large ranges, of which this node has replicas.
	isHere bool

	sweeper  kv.Sweeper
	asks     chan func() error
	tables   map[*Join]builtTable
	lookUps  map[int]lookUps // by Scan.Last
	leftRows map[*Join]int   // that have been looked up for
	tooLarge Node            // whose table has not fitted in memory, or nil
}

// piece is a span of one scan, or else some sorted rows of a window.
type piece struct {
	scan   *Scan
	span   base.Span
	filter *row.Pushdown
	rows   [][]types.Value
}

// planSweep returns nil unless a tree is a pipeline over a large table, and workers can run it.
func (c *Context) planSweep(root Node) *sweep {
	source, scans := sourceOf(root)
	if source == nil || !c.maySweep() {
		return nil
	} else if c.Session.Speculative() && slices.ContainsFunc(scans, (*Scan).isKeyed) {
		return nil // if it is long after all, the next run measures it
	} else if !c.pipelineSuitsWorkers(root, scans) {
		return nil
	}
	s := &sweep{c: c, root: root, source: source}
	for _, scan := range scans {
		if !scan.hasFixedKeys() || c.caches[scan.Last] != nil { // it runs for each row of another
			return nil
		}
		spans, err := scan.spans(c, nil)
		if err != nil { // which the scan will meet again
			return nil
		}
		for _, span := range spans {
			s.stretches = append(s.stretches, piece{scan: scan, span: span, filter: scan.pushdown(c, nil)})
		}
	}
	if !s.measure() {
		return nil
	}
	s.readWholeTables()
	s.workers = c.affordableWorkers()
	if s.workers < 1 {
		return nil
	}
	return s
}

// cores returns among how many goroutines the statement may divide its work.
func (c *Context) cores() int { return min(c.Env.Work.Cores(), maxWorkers) }

// affordableWorkers is cores, as far as there is memory for workers.
func (c *Context) affordableWorkers() int {
	account := c.Env.Account()
	if account == nil {
		return c.cores()
	}
	return min(c.cores(), int((account.Pool.Limit()-account.Pool.Used())/memoryShares/workerBytes))
}

// maySweep is false where something else may come between a statement's reads, or may depend on their order.
func (c *Context) maySweep() bool {
	p := c.plan
	return c.worker == nil && c.rehearsal == nil && p != nil && !p.Calls && p.Changes == nil && p.Writes != ForUpdate
}

// measure looks at the first pieces, and reports whether the table is large.
func (s *sweep) measure() bool {
	spans := make([]base.Span, len(s.stretches))
	for i := range spans {
		spans[i] = s.stretches[i].span
	}
	if len(spans) > 0 && (!s.stretches[0].scan.isKeyed() || s.c.wasLong) {
		s.c.Session.Txn().Survey(s.c.ctx(), spans)
	}
	var counts [kv.PieceKinds]int
	seen := 0
	for _, kind := range s.pieces {
		counts[kind]++
		seen++
		if seen == manyPieces || counts[kv.PartOfRange]+counts[kv.PartElsewhere] == manyPieces/8 {
			break
		}
	}
	s.isHere = counts[kv.RangeElsewhere]+counts[kv.PartElsewhere] == 0 && counts[kv.PartOfRange] > 0
	return seen == manyPieces || counts[kv.PartOfRange]+counts[kv.PartElsewhere] > 0
}

// readWholeTables replaces each scan of an index that names so many rows that it is cheaper to read all the table's.
func (s *sweep) readWholeTables() {
	// Looking up the rows of one piece of an index takes about as long as reading so many pieces of the table.
	const costOfIndex, mostCounted = 48, 128
	var stretches []piece
	for rest := s.stretches; len(rest) > 0; {
		scan, own := rest[0].scan, 1
		for own < len(rest) && rest[own].scan == scan {
			own++
		}
		chosen := rest[:own]
		if whole := scan.Whole; whole != nil {
			all := []piece{{scan: whole, span: whole.Index.Span(), filter: whole.pushdown(s.c, nil)}}
			worth := costOfIndex * (s.countPieces(chosen, mostCounted) - len(chosen)) // a span's last piece may be tiny
			if worth > 0 {
				s.c.Session.Txn().Survey(s.c.ctx(), []base.Span{all[0].span})
			}
			if worth > 0 && s.countPieces(all, worth) < worth {
				chosen = all
			}
		}
		stretches = append(stretches, chosen...)
		rest = rest[own:]
	}
	s.stretches = stretches
}

func (s *sweep) countPieces(stretches []piece, most int) (count int) {
	for range (&sweep{c: s.c, stretches: stretches}).pieces {
		count++
		if count == most {
			break
		}
	}
	return count
}

func (s *sweep) pieces(yield func(piece, kv.PieceKind) bool) {
	for _, stretch := range s.stretches {
		for span, kind := range s.c.Session.Txn().Divide(stretch.span) {
			if !yield(piece{scan: stretch.scan, span: span, filter: stretch.filter}, kind) {
				return
			}
		}
	}
}

// try calls run, unless the tree must be run in the ordinary way. It reports whether there is no more for the caller to do.
// The sweep may be nil.
func (s *sweep) try(run func() error) (done bool, _ error) {
	if s == nil {
		return false, nil
	}
	defer s.reserve(0)
	if s.reserve(s.workers*workerBytes) != nil { // before any trip, in which others might take the memory
		return false, nil
	}
	if ok, err := s.begin(); !ok {
		return err != nil, err
	}
	err := run()
	if err != errTableTooLarge || s.tooLarge == nil { // the error may be that of a sweep whose table this one fills
		return true, err
	}
	s.c.largeJoins = append(s.c.largeJoins, s.tooLarge)
	return false, nil
}

// reserve sets how much memory the sweep has for its workers.
func (s *sweep) reserve(bytes int) error {
	more := bytes - s.reserved
	s.reserved = bytes
	return s.c.Grow(more)
}

// begin readies the transaction, and reports whether that lets workers read.
func (s *sweep) begin() (ok bool, err error) {
	c := s.c
	txn := c.Session.Txn()
	var sets []kv.KeySet
	for _, stretch := range s.stretches {
		if _, err := txn.Snapshot(c.ctx(), stretch.scan.Table.Written); err != nil {
			return false, err
		}
		sets = append(sets, kv.KeySet{Span: stretch.span, Only: stretch.scan.Index.TableFilter()})
	}
	if s.sweeper, err = txn.Sweep(c.ctx(), sets); s.sweeper == nil || err != nil {
		return false, err
	}
	for _, stretch := range s.stretches {
		stretch.scan.noteRead(c, sweptRows)
	}
	err = c.vouchForPlan(kv.Wait)
	return err == nil, err
}

// run has workers call work for each piece, and gives the batches that they hand over to take.
func (s *sweep) run(work func(*worker) error, take func(*buffer) error) error {
	pieces := func(yield func(piece) bool) {
		s.pieces(func(next piece, _ kv.PieceKind) bool { return yield(next) })
	}
	return s.runOver(pieces, work, take)
}

// vouchFrom covers the rest of a piece's table. That may have more ranges than were covered at first, or one that has split.
func (s *sweep) vouchFrom(next piece) error {
	rest := base.Span{Start: next.span.Start, End: base.MaxKey}
	var spans []base.Span
	for _, stretch := range s.stretches {
		if stretch.scan == next.scan {
			spans = append(spans, stretch.span)
		}
	}
	return s.c.Session.Txn().Vouch(s.c.ctx(), rest.Clip(spans), mostVouched, kv.Wait)
}

// gather emits the rows that a tree, which has the sweep's pipeline in it, gives for each piece.
func (s *sweep) gather(tree Node, emit func() error) error {
	slots := slotsOfPipeline(s.root)
	work := func(w *worker) error {
		return w.handOver(slots, func(emit func() error) error { return tree.Run(&w.Context, emit) })
	}
	return s.run(work, func(batch *buffer) error { return batch.replay(s.c, slots, emit) })
}

// trySweep runs a tree on workers if it can, and reports whether there is no more for the caller to do.
func (c *Context) trySweep(root Node, emit func() error) (done bool, _ error) {
	s := c.planSweep(root)
	return s.try(func() error {
		if c.Meters != nil {
			c.Meters.of(root).Workers = s.workers
		}
		return s.gather(root, emit)
	})
}
