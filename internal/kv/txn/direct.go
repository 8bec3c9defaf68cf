package txn

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// This file reads rows that have been vouched for straight from this node's store. So a report takes no time from the
// shards, which serve payments, and can use all the cores.

const (
	// directPageBytes is how much is read between two looks at the replica, which is about a millisecond's work.
	directPageBytes = 512 << 10
	// A task looks up between these numbers of one range's keys at a time. Fewer are cheaper to send to the shard.
	fewestDirectGets, mostDirectGets = 4, 256
	// mostBytesPerRow is the mean size above which rows are not looked up here.
	mostBytesPerRow = 2 << 10
	// getTasks is how many tasks share the look-ups of one call.
	getTasks = 8
)

// Replicas is this node's replicas. Package replica says what the methods do.
type Replicas interface {
	ReadVouched(ctx context.Context, read rpc.VouchedRead, do func(*mvcc.Store) error) bool
	Halve(span base.Span, bytes int64) (middle base.Key, ok bool)
}

// ReadFrom must be called before any transaction begins.
func (c *Coordinator) ReadFrom(replicas Replicas) { c.replicas = replicas }

// pages holds memory for direct reads.
var pages = sync.Pool{New: func() any { return new(mvcc.Page) }}

// sweeper is a kv.Sweeper. It shares nothing with its transaction but the vouchers.
type sweeper struct {
	c        *Coordinator
	vouchers *vouchers // or nil, and then it reads nothing
	catalog  base.Timestamp
	reserver base.TxnID // the transaction, if it has a reservation
}

func (t *Txn) sweeper() sweeper {
	s := sweeper{c: t.c, vouchers: t.vouchers()}
	if s.vouchers != nil && t.options.Catalog != nil {
		s.catalog = t.options.Catalog.ReadAt()
	}
	if t.isReserved() {
		s.reserver = t.owner
	}
	return s
}

// Sweep is as in kv.BulkReads.
func (t *Txn) Sweep(ctx context.Context, sets []kv.KeySet) (kv.Sweeper, error) {
	for _, set := range sets {
		if t.buf.Holds(set.Span) {
			return nil, nil
		}
	}
	if v, err := t.openVouchers(ctx); v == nil {
		return nil, err
	}
	for _, set := range sets {
		t.noteEntriesRead(&kv.Query{Spans: []base.Span{set.Span}, Only: set.Only})
		t.noteRead([]base.Span{set.Span}, set.Only)
	}
	return t.sweeper(), t.account()
}

// Divide is as in kv.BulkReads.
func (t *Txn) Divide(span base.Span) iter.Seq2[base.Span, kv.PieceKind] {
	return func(yield func(base.Span, kv.PieceKind) bool) {
		for rest := span; !rest.Empty(); {
			part, here := t.c.inOneRange(rest)
			if here && !t.c.halveDown(part, kv.SmallRange, yield) || !here && !t.cutAsSurveyed(part, yield) {
				return
			}
			rest.Start = part.End
		}
	}
}

// halveDown yields the pieces of a span, which is of some kind if it needs no cutting.
func (c *Coordinator) halveDown(span base.Span, kind kv.PieceKind, yield func(base.Span, kv.PieceKind) bool) bool {
	middle, ok := c.replicas.Halve(span, rpc.PieceBytes)
	if !ok {
		return yield(span, kind)
	}
	return c.halveDown(base.Span{Start: span.Start, End: middle}, kv.PartOfRange, yield) &&
		c.halveDown(base.Span{Start: middle, End: span.End}, kv.PartOfRange, yield)
}

// Scan implements kv.Sweeper.
func (s sweeper) Scan(
	ctx context.Context, set kv.KeySet, filter *row.Pushdown, visit func(base.Key, []byte) error,
) (base.Span, error) {
	for !set.Span.Empty() {
		rest, err := s.scanPage(ctx, set, filter, visit)
		if rest == set.Span || err != nil {
			return rest, err
		}
		set.Span = rest
	}
	return set.Span, nil
}

// ScanPage implements kv.Sweeper.
func (s sweeper) ScanPage(ctx context.Context, set kv.KeySet, visit func(base.Key, []byte) error) (base.Span, error) {
	return s.scanPage(ctx, set, nil, visit)
}

func (s sweeper) scanPage(
	ctx context.Context, set kv.KeySet, filter *row.Pushdown, visit func(base.Key, []byte) error,
) (rest base.Span, _ error) {
	page := pages.Get().(*mvcc.Page)
	defer pages.Put(page)
	if end, ok := s.fill(ctx, page, []base.Span{set.Span}, set.Only); ok {
		if err := visitPage(page, filter, visit); err != nil {
			return set.Span, err
		}
		return base.Span{Start: end, End: set.Span.End}, nil
	}
	sent, end, ok := s.askNearby(ctx, set, filter)
	if !ok {
		return set.Span, nil
	}
	for i := range sent {
		if err := visit(sent[i].Key, sent[i].Row); err != nil {
			return set.Span, err
		}
	}
	return base.Span{Start: end, End: set.Span.End}, nil
}

// visitPage stops filtering once many rows in a row have passed, since the visitor tests those again.
func visitPage(page *mvcc.Page, filter *row.Pushdown, visit func(base.Key, []byte) error) error {
	const manyPassed = 32
	passed := 0
	for i := range page.Len() {
		key, stored, _ := page.Row(i)
		if passed < manyPassed && !filter.Sift(string(key), stored, nil) {
			passed = 0
			continue
		}
		passed++
		if err := visit(key, stored); err != nil {
			return err
		}
	}
	return nil
}

// read reports whether this node's replica has honoured a voucher.
func (s sweeper) read(ctx context.Context, v *voucher, do func(*mvcc.Store) error) bool {
	if v == nil || v.notHere.Load() {
		return false
	}
	read := rpc.VouchedRead{Voucher: *v.given, Span: v.span, Time: s.vouchers.at, Catalog: s.catalog}
	ok := s.c.replicas.ReadVouched(ctx, read, do)
	if !ok && ctx.Err() == nil {
		v.notHere.Store(true)
	}
	return ok
}

// fill reads a page from the start of some spans, if this node can. The page is complete below end.
func (s sweeper) fill(
	ctx context.Context, page *mvcc.Page, spans []base.Span, only row.TableFilter,
) (end base.Key, ok bool) {
	v := s.vouchers.of(spans[0].Start)
	ok = s.read(ctx, v, func(rows *mvcc.Store) (err error) {
		end, err = rows.Fill(page, v.span.Clip(spans), s.vouchers.at, only, min(directPageBytes, s.c.cfg.Sizes.Page()))
		return err
	})
	return end, ok
}

// askNearby is fill for a replica on another node. That is the leaseholder, if none in this region honours the voucher.
func (s sweeper) askNearby(
	ctx context.Context, set kv.KeySet, filter *row.Pushdown,
) (rows []rpc.Row, end base.Key, ok bool) {
	v := s.vouchers.of(set.Span.Start)
	if v == nil {
		return nil, "", false
	}
	call := s.newCall(rpc.Scan)
	defer call.Free()
	call.Pushdown = filter
	call.SpanItems = []rpc.SpanItem{{Span: set.Span.Intersect(v.span), Only: set.Only}}
	take := func(share rpc.Footprint, reply *rpc.Reply) error {
		if reply.Status != rpc.OK || share.First() != set.Span.Start { // the range may have split
			return nil
		}
		rows, end, ok = reply.Rows, share.Bounds().End, true
		if !reply.Rest.Empty() {
			end = reply.Rest.Start
		}
		return nil
	}
	err := s.c.cfg.Router.Do(ctx, call, route.Handlers{Each: take})
	return rows, end, ok && err == nil
}

// readDirectly is readRows, if this node's replica can serve the query's start.
func (t *Txn) readDirectly(ctx context.Context, q kv.Query) (rows []kv.Pair, covered base.Span, ok bool) {
	if q.Reverse || q.Limit > 0 || t.vouchers() == nil {
		return nil, covered, false
	}
	page := pages.Get().(*mvcc.Page)
	defer pages.Put(page)
	end, ok := t.sweeper().fill(ctx, page, q.Spans, q.Only)
	if !ok {
		return nil, covered, false
	}
	for i := range page.Len() {
		key, stored, written := page.Row(i)
		if q.Pushdown.Sift(string(key), stored, nil) {
			rows = append(rows, kv.Pair{Key: key.Clone(), Row: bytes.Clone(stored), Written: written})
		}
	}
	t.scans.examined += page.Len()
	return rows, base.Span{Start: q.Spans[0].Start, End: end}, true
}

// getBatch is some keys that one voucher covers, or that none does.
type getBatch struct {
	voucher *voucher
	items   []rpc.Item
	rows    []rpc.Row // one for each item, or nil if they have not been read
}

// batches cuts some items, which are in order.
func (s sweeper) batches(items []rpc.Item) (batches []getBatch) {
	for len(items) > 0 {
		v := s.vouchers.of(items[0].Key)
		count := 1
		if v != nil {
			count = min(rpc.Footprint{Items: items}.From(v.span.End), mostDirectGets)
		}
		batches = append(batches, getBatch{voucher: v, items: items[:count]})
		items = items[count:]
	}
	return batches
}

// Get implements kv.Sweeper.
func (s sweeper) Get(ctx context.Context, ops []kv.Op) {
	order := make([]*kv.Op, len(ops))
	for i := range ops {
		order[i] = &ops[i]
	}
	slices.SortFunc(order, func(a, b *kv.Op) int { return strings.Compare(string(a.Key), string(b.Key)) })
	items := make([]rpc.Item, 0, len(ops))
	for i, op := range order {
		if i == 0 || op.Key != order[i-1].Key {
			items = append(items, rpc.Item{Key: op.Key})
		}
	}
	take := func(items []rpc.Item, rows []rpc.Row) {
		next := sort.Search(len(order), func(i int) bool { return order[i].Key >= items[0].Key })
		for i, got := range rows {
			for ; next < len(order) && order[next].Key == items[i].Key; next++ {
				order[next].Row, order[next].Written, order[next].Done = got.Row, got.Written, true
			}
		}
	}
	var elsewhere []rpc.Item
	for _, batch := range s.batches(items) {
		s.lookUp(ctx, &batch)
		if batch.rows != nil {
			take(batch.items, batch.rows)
		} else if batch.voucher != nil {
			elsewhere = append(elsewhere, batch.items...)
		}
	}
	if elsewhere != nil {
		s.getNearby(ctx, elsewhere, take)
	}
}

var errLargeRows = errors.New("the rows are too large to be read uncounted")

// getNearby asks other replicas for some keys that have been vouched for, until it meets any trouble.
func (s sweeper) getNearby(ctx context.Context, items []rpc.Item, take func([]rpc.Item, []rpc.Row)) {
	call := s.newCall(rpc.Get)
	defer call.Free()
	call.Items = items
	room := mostBytesPerRow * len(items)
	_ = s.c.cfg.Router.Do(ctx, call, route.Handlers{Each: func(share rpc.Footprint, reply *rpc.Reply) error {
		for i := range reply.Rows {
			room -= len(reply.Rows[i].Row)
		}
		if room < 0 {
			return errLargeRows
		} else if reply.Status == rpc.OK {
			take(share.Items, reply.Rows)
		}
		return nil
	}})
}

func (s sweeper) newCall(kind rpc.Kind) *route.Call {
	call := route.NewCall(kind)
	call.Time = s.vouchers.at
	call.Catalog = s.catalog
	call.Vouchers = s.vouchers
	if s.reserver.Time != 0 {
		call.Flags = rpc.Holding
		call.Owner = s.reserver
	}
	call.Signal = s.c.cfg.Host.NewSignal()
	return call
}

// getDirectly reads those of some items, which are in order, that this node's replicas can serve.
func (s sweeper) getDirectly(ctx context.Context, items []rpc.Item) []getBatch {
	batches := s.batches(items)
	var next, running atomic.Int64
	finished := s.c.cfg.Host.NewSignal()
	work := func() {
		for i := int(next.Add(1)); i <= len(batches); i = int(next.Add(1)) {
			s.lookUp(ctx, &batches[i-1])
		}
		running.Add(-1)
		finished.Notify()
	}
	tasks := min(len(batches), getTasks)
	running.Store(int64(tasks))
	for range tasks - 1 {
		s.c.cfg.Host.Go(work)
	}
	work()
	for running.Load() > 0 {
		finished.Wait(context.WithoutCancel(ctx), host.Forever)
	}
	return batches
}

// lookUp leaves large rows to the ordinary way, which counts their memory as they come.
func (s sweeper) lookUp(ctx context.Context, batch *getBatch) {
	if len(batch.items) < fewestDirectGets {
		return
	}
	rows := make([]rpc.Row, 0, len(batch.items))
	ok := s.read(ctx, batch.voucher, func(store *mvcc.Store) error {
		reader := store.NewReader()
		defer reader.Close()
		for room := mostBytesPerRow * len(batch.items); len(rows) < len(batch.items); {
			stored, version, err := reader.Get(batch.items[len(rows)].Key, s.vouchers.at)
			room -= len(stored)
			if err != nil || room < 0 {
				return err
			}
			rows = append(rows, rpc.Row{Row: stored, Written: version.Time})
		}
		return nil
	})
	if ok && len(rows) == len(batch.items) {
		batch.rows = rows
	}
}
