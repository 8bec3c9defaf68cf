package exec

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"regionfast/internal/base/priority"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/types"
)

// dispatcher gives the pieces of a sweep to workers, and takes their rows in order.
//
// The workers, with all that they have read ahead, are a budget.Spare. When that is shed they end. The pieces that were
// under way are then run again, the first without the rows that have been taken, and by one worker. The number of
// workers doubles with each piece that is taken in time.
type dispatcher struct {
	*sweep
	budget.Spare
	work func(*worker) error
	take func(*buffer) error // nil if the workers hand over no rows
	env  types.Env           // the statement's, which a cursor's session changes between two fetches

	pending []*job // in order
	given   int    // how many of those have been queued
	width   int    // how many workers there should be
	isSlow  bool   // it has been shed, and no piece has ended since with memory to spare
	taking  bool   // a batch

	// These are of the workers that are running.
	running []*worker
	queue   chan *job
	ctx     context.Context
	cancel  func()
	ended   sync.WaitGroup
}

// job is a piece that is given to a worker.
type job struct {
	piece
	number  int
	skip    int          // how many of its first rows the worker leaves out
	taken   int          // how many the session has had, with those
	batches chan *buffer // closed at the end, after the next two are set
	err     error
	panic   any
}

func (s *sweep) runOver(pieces iter.Seq[piece], work func(*worker) error, take func(*buffer) error) error {
	c := s.c
	s.asks = make(chan func() error)
	s.tables = map[*Join]builtTable{}
	s.lookUps = map[int]lookUps{}
	s.leftRows = map[*Join]int{}
	d := &dispatcher{sweep: s, work: work, take: take, width: s.workers}
	d.env = types.Env{
		Zone: c.Env.Zone, Rules: c.Env.Rules, Styles: c.Env.Styles, TxnTime: c.Env.TxnTime, StatementTime: c.Env.StatementTime,
	}
	if take != nil && s.isRepeatable() {
		d.Shed = d.shed
	}
	defer d.end()

	number, vouchedAt := 0, 0
	for next := range pieces {
		if err := d.awaitAllBut(d.ahead(s.workers) - 1); err != nil {
			return err
		}
		if next.scan != nil && number-vouchedAt >= manyPieces && !c.Session.Txn().IsVouched(next.span) {
			vouchedAt = number
			if err := s.vouchFrom(next); err != nil {
				return err
			}
		}
		d.pending = append(d.pending, &job{piece: next, number: number})
		number++
		if err := d.dispatch(); err != nil {
			return err
		}
	}
	return d.awaitAllBut(0)
}

// isRepeatable reports whether a piece gives the same rows in the same order if it is run again. A join that changes from
// look-ups to a hash table may not, if it looks up several keys for a row.
func (s *sweep) isRepeatable() bool {
	for n := s.root; n != nil; n = upstream(n) {
		if j, ok := n.(*Join); ok && j.Again && j.Fallback != nil && !j.pointLookUp().hasOneKey() {
			return false
		}
	}
	return s.root != nil && s.c.Meters == nil
}

// ahead returns how many pieces so many workers may have under way.
func (d *dispatcher) ahead(workers int) int {
	if d.take == nil { // a piece that is done holds nothing, so the others need not wait for a slow one
		return workers * 32
	}
	return workers
}

// dispatch starts the workers that are lacking, and queues the pieces that they may have.
func (d *dispatcher) dispatch() error {
	room, bytes := batchesAhead, d.width*workerBytes
	if d.isSlow {
		room, bytes = slowBatchesAhead, slowWorkerBytes
	}
	if bytes > d.reserved {
		if err := d.reserve(bytes); err != nil {
			return err
		}
	}
	if len(d.running) < d.width {
		d.startWorkers()
	}
	for ; d.given < min(len(d.pending), d.ahead(d.width)); d.given++ {
		j := d.pending[d.given]
		j.batches = make(chan *buffer, room)
		d.queue <- j
	}
	return nil
}

func (d *dispatcher) startWorkers() {
	if d.running == nil {
		// A cursor outlives the context of the statement that opens it, so only the session watches that.
		d.ctx, d.cancel = context.WithCancel(context.Background())
		d.queue = make(chan *job, d.ahead(d.workers))
		d.offer()
	}
	priority.AddTasks(d.width - len(d.running))
	for queue := d.queue; len(d.running) < d.width; {
		w := d.newWorker(d.ctx, len(d.running), &d.env)
		d.running = append(d.running, w)
		d.ended.Go(func() {
			for j := range queue {
				w.do(j, d.work)
			}
		})
	}
}

func (d *dispatcher) offer() {
	if d.Shed != nil {
		d.c.Env.Account().Offer(&d.Spare)
	}
}

func (d *dispatcher) stopWorkers() {
	if d.running == nil {
		return
	}
	d.cancel()
	close(d.queue)
	d.ended.Wait()
	priority.AddTasks(-len(d.running))
	for _, w := range d.running {
		w.end()
	}
	d.running = nil
}

func (d *dispatcher) end() {
	d.c.Env.Account().Withdraw(&d.Spare)
	d.stopWorkers()
	for _, built := range d.tables {
		built.release(d.c)
	}
	_ = d.reserve(0) // it only frees
}

func (d *dispatcher) shed() {
	if !d.taking { // the session is answering a worker
		return
	}
	d.stopWorkers()
	for i, j := range d.pending {
		d.pending[i] = &job{piece: j.piece, number: j.number, skip: j.taken, taken: j.taken}
	}
	d.given = 0
	d.width = 1
	d.isSlow = true
	_ = d.reserve(0) // it only frees
	d.c.shrink()
}

// awaitAllBut takes the batches of the first jobs until so many are left, and meanwhile does what any worker asks for.
func (d *dispatcher) awaitAllBut(left int) (err error) {
	for err == nil && len(d.pending) > left {
		if err := d.dispatch(); err != nil {
			return err
		}
		select {
		case batch, more := <-d.pending[0].batches:
			if !more {
				err = d.endFirst()
				break
			}
			d.pending[0].taken += batch.rows
			d.taking = true
			err = d.take(batch)
			d.taking = false
		case asked := <-d.asks:
			err = asked()
		case <-d.c.ctx().Done():
			err = context.Cause(d.c.ctx())
		}
	}
	return err
}

// endFirst follows the last batch of the first job.
func (d *dispatcher) endFirst() error {
	j := d.pending[0]
	if j.panic != nil {
		panic(j.panic)
	}
	d.pending = slices.Delete(d.pending, 0, 1)
	d.given--
	if !d.isSlow && d.width < d.workers {
		d.width = min(2*d.width, d.width+max(d.c.affordableWorkers(), 0), d.workers)
	}
	d.isSlow = d.isSlow && d.c.affordableWorkers() < 1
	d.offer()
	return cmp.Or(j.err, d.c.tick())
}
