package memkv

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// This file has the ends of a transaction.

// Commit leaves out a window's bounds, as no lease ends here and time moves only with commits.
func (t *txn) Commit(ctx context.Context) error {
	guard := t.options.Guard
	if guard == nil || len(t.log)+len(t.absent)+len(t.barriers)+len(t.blocks) == 0 {
		return t.commit(ctx)
	}
	for {
		window, err := guard.BeginAttempt(ctx)
		if err != nil {
			t.Rollback()
			return err
		}
		t.db.mu.Lock()
		changed := t.db.changedSince([]read{{span: window.Unchanged}}, window.UnchangedSince)
		for _, key := range window.UnchangedKeys {
			changed = changed || t.db.changedSince([]read{{span: base.Point(key)}}, window.KeysSince)
		}
		t.db.mu.Unlock()
		if changed {
			guard.EndAttempt(0, true)
			continue
		}
		err = t.commit(ctx)
		guard.EndAttempt(t.committedAt, true)
		return err
	}
}

func (t *txn) commit(ctx context.Context) error {
	db := t.db
	db.mu.Lock()
	defer db.mu.Unlock()
	defer t.unlockAll()
	if t.speculating && t.options.Speculation.Scouts {
		return kv.ErrScouted
	}
	if len(t.log)+len(t.absent)+len(t.barriers)+len(t.blocks) == 0 {
		return t.validate()
	}
	db.stats.Trips++
	if len(db.failNext) > 0 {
		err := db.failNext[0]
		db.failNext = db.failNext[1:]
		return err
	}
	if t.speculating {
		if err := t.checkPeeks(db.now); err != nil {
			return err
		}
	}
	if err := t.prepare(ctx); err != nil {
		return err
	}
	if err := t.checkBlocks(); err != nil {
		return err
	}
	keys := t.byKey.Keys()
	values := make([][]byte, len(keys))
	for i, key := range keys {
		var fits bool
		values[i], _, fits = t.own(key, db.read(key, db.now).row)
		if !fits {
			return t.misfit()
		}
	}
	db.now++
	db.clock.Store(int64(db.now))
	t.committedAt = db.now
	for i, key := range keys {
		positions, _ := t.byKey.Get(key)
		if slices.ContainsFunc(positions, func(i int) bool { return t.log[i].delta == nil || t.log[i].delta.Writes() }) {
			db.write(key, values[i])
		}
	}
	for _, b := range t.blocks {
		db.stats.Blocks++
		for key, value := range b.rows.All() {
			db.write(key, value)
		}
	}
	for _, span := range t.barriers {
		db.barriers = append(db.barriers, barrier{span, db.now})
		db.stats.Barriers++
	}
	return nil
}

// prepare locks what is written, and then rechecks everything but the changes.
func (t *txn) prepare(ctx context.Context) error {
	var spans []base.Span
	for _, r := range t.reads {
		spans = append(spans, r.span)
	}
	for _, w := range t.log {
		mode := exclusive
		if w.delta != nil {
			mode = shared
		}
		if err := t.lock(ctx, w.key, mode, true); err != nil {
			return err
		}
		spans = append(spans, base.Point(w.key))
	}
	for _, b := range t.blocks {
		if b.rows.Len() > 0 {
			spans = append(spans, b.rows.Span())
		}
	}
	for checked := -1; checked != len(t.db.barriers); {
		checked = len(t.db.barriers)
		for _, span := range spans {
			if err := t.checkBarriers(ctx, span); err != nil {
				return err
			}
		}
	}
	switch {
	case t.keyUsed():
		return t.errKeyUsed()
	case t.db.changedSince(t.reads, t.snapshot),
		slices.ContainsFunc(t.declined, func(w write) bool { return !w.delta.Fits(t.db.read(w.key, t.db.now).row) }):
		return kv.ErrConflict
	case slices.ContainsFunc(t.absent, func(key base.Key) bool { return t.db.read(key, t.db.now).row != nil }):
		return kv.ErrWrongAssumption
	}
	return nil
}

func (t *txn) Rollback() {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.unlockAll()
}
