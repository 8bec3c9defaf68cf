package sim

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/history"
)

// This file plays SQL's part towards the catalog's lease. The catalog is a few rows, the views, which no range has a
// barrier for. A transaction reads them from its node's cache, and the history records that as a read like any other.
// So the check of the history demands that the cached row was the row at the transaction's place in the serial order.

var views = []base.Key{"v0", "v1", "v2"}

func footprintOf(view base.Key) *kv.Footprint {
	footprint := new(kv.Footprint)
	footprint.Add(uint64(slices.Index(views, view)))
	return footprint
}

// viewCache is a node's copy of the views. It implements kv.CatalogCache.
type viewCache struct {
	db     kv.DB
	lease  kv.CatalogLease
	readAt base.Timestamp
	rows   []kv.Op // one Get for each view; replaced, never modified
}

// attachViews gives a node that has just started an empty cache. Its lease is taken when it is first needed.
func (n *node) attachViews() {
	n.views = &viewCache{db: n.DB(), lease: n.Cluster().CatalogLease(), rows: make([]kv.Op, len(views))}
	n.views.lease.Attach(n.views)
}

func (v *viewCache) ReadAt() base.Timestamp   { return v.readAt }
func (v *viewCache) Invalidate(*kv.Footprint) {}

func (v *viewCache) Load(ctx context.Context, _ bool) error {
	txn := v.db.Begin(kv.Options{})
	defer txn.Rollback()
	var rows []kv.Op
	for _, view := range views {
		rows = append(rows, kv.Op{Kind: kv.Get, Key: view})
	}
	at, err := txn.Snapshot(ctx, 0)
	if err == nil {
		err = txn.Do(ctx, rows)
	}
	if err == nil && at > v.readAt {
		v.readAt = at
		v.rows = rows
	}
	return err
}

// viewPin is one transaction's use of a cached view. It is the least that the lease asks of catalog.Pin, and is a
// kv.Guard.
type viewPin struct {
	cache *viewCache
	view  int // its place in views
	used  kv.Op
	reads *kv.Footprint
	at    base.Timestamp // up to which the view is known to hold
}

// pinView returns a view as it is at present.
func (v *viewCache) pinView(ctx context.Context, began base.Moment, view base.Key) (*viewPin, error) {
	p := &viewPin{cache: v, view: slices.Index(views, view), reads: footprintOf(view)}
	err := v.lease.Witness(ctx, began)
	if err != nil {
		return nil, err
	}
	if p.at, err = v.lease.Now(ctx); err != nil {
		return nil, err
	}
	if _, err = v.lease.Confirm(ctx, p.at, p.reads); err != nil {
		return nil, err
	}
	p.used = v.rows[p.view]
	p.at = max(p.at, p.used.Written) // the cache may be newer
	return p, nil
}

func (p *viewPin) unchanged() error {
	if p.cache.rows[p.view].Written != p.used.Written {
		return errReplan
	}
	return nil
}

// confirm makes sure that the view holds at the timestamp of all that the transaction has seen.
func (p *viewPin) confirm(ctx context.Context, txn kv.Txn) error {
	if _, latest := txn.Observed(); latest != 0 {
		if _, err := txn.Snapshot(ctx, p.used.Written); err != nil {
			return err
		}
	}
	_, latest := txn.Observed()
	if latest <= p.at {
		return nil // the lease has vouched for that timestamp already
	}
	if _, err := p.cache.lease.Confirm(ctx, latest, p.reads); err != nil {
		return err
	}
	if err := p.unchanged(); err != nil {
		return err
	}
	p.at = latest
	return nil
}

func (p *viewPin) BeginAttempt(ctx context.Context) (kv.Window, error) {
	before, err := p.cache.lease.Hold(ctx, p.reads)
	if err != nil {
		return kv.Window{}, err
	}
	if err := p.unchanged(); err != nil {
		p.cache.lease.Release(p.reads, true)
		return kv.Window{}, err
	}
	return kv.Window{Before: before, Extender: p}, nil
}

func (p *viewPin) Extend() base.Timestamp { return p.cache.lease.Extend(p.reads) }

func (p *viewPin) EndAttempt(_ base.Timestamp, decided bool) { p.cache.lease.Release(p.reads, decided) }

// guardViews sets the options of a transaction that uses a view, or replaces one.
func (s *session) guardViews(o *order, options *kv.Options) (err error) {
	s.pin = nil
	if o.replacesView != "" {
		options.Guard = unlabelled{s.views.lease.Define(footprintOf(o.replacesView)), s.c}
	} else if o.usesView != "" {
		options.Began = cmp.Or(options.Began, s.views.lease.Moment())
		if s.pin, err = s.views.pinView(s.ctx, options.Began, o.usesView); err != nil {
			return err
		}
		options.Guard = s.pin
		options.NotBefore = s.pin.used.Written
	}
	return nil
}

// unlabelled keeps the transactions that a guard makes from being taken for attempts of the one that it guards.
type unlabelled struct {
	kv.Guard
	c *cluster
}

func (u unlabelled) BeginAttempt(ctx context.Context) (kv.Window, error) {
	defer u.c.SetLabel(u.c.Label())
	u.c.SetLabel(nil)
	return u.Guard.BeginAttempt(ctx)
}

// confirmView is called before a statement's results are shown.
func (s *session) confirmView(err error) error {
	if s.pin == nil {
		return err
	}
	if unconfirmed := s.pin.confirm(s.ctx, s.txn); unconfirmed != nil {
		return errReplan // the statement's writes cannot be undone any more, so the transaction must end
	}
	return err
}

func (s *session) noteView() {
	if s.pin != nil {
		s.note(history.Step{Kind: history.Get, Key: views[s.pin.view], Row: s.pin.used.Row})
	}
}

// useView is a program that reads a view from the cache, and then perhaps rows, or writes them.
func useView(c *cluster, o *order) {
	if !c.oneIn(4) {
		oneOf[program](c.rand, transfer, adjust, read, staleRead, rewrite, lockAndRewrite)(c, o)
	}
	o.usesView = oneOf(c.rand, views...)
	o.planned = false // that other cache is checked only by ranges, which this transaction may never ask
}

// replaceView is a program that changes the catalog, and perhaps a row with it, as a migration does.
func replaceView(c *cluster, o *order) {
	if !c.oneIn(3) {
		useView(c, o)
		return
	}
	*o = *replacing(oneOf(c.rand, views...))
	if c.oneIn(2) {
		o.statements = append(o.statements, overwriting(c.key()))
	}
}

func replacing(view base.Key) *order {
	return &order{replacesView: view, statements: []statement{updating(view, kv.Lock, kv.Wait)}}
}
