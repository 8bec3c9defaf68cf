package subscription

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file commits the source's transactions. Whatever has arrived during one commit goes into the next, so the rate
// does not depend on the round trip, and readers see only states that the source has had.

// batchWeight bounds a commit of many transactions, and a part of a large one, to about 40,000 narrow rows.
const batchWeight = 32 << 20

// weight estimates the bytes that a change takes until it has committed.
func (c change) weight() int {
	const perRow, perValue, perByte = 400, 64, 3
	weight := perRow
	values := c.new
	if values == nil {
		values = c.old
	}
	for _, value := range values {
		weight += perValue + perByte*len(value.Data)
	}
	for _, value := range c.old {
		weight += len(value.Data)
	}
	return weight
}

type applier struct {
	*worker
	session      Session
	queue        *queue
	publications string // those of the stream
	at           position
	held         []Statement // for the parts of a large transaction that have arrived
}

func (a *applier) run(ctx context.Context) error {
	for {
		var batch []*transaction
		weight := 0
		for len(batch) == 0 || len(a.queue.waiting) > 0 && weight < batchWeight && len(batch) < queueLength {
			select {
			case t := <-a.queue.waiting:
				batch = append(batch, a.admit(t))
				weight += t.weight
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		a.queue.weight.Add(-int64(weight))
		if err := a.take(ctx, batch); err != nil {
			return err
		} else if err := a.endSkip(ctx); err != nil {
			return err
		}
	}
}

// admit empties a transaction that is to be skipped, or has been applied. It comes before every way of applying one.
func (a *applier) admit(t *transaction) *transaction {
	if t.commit == a.def.Skip || t.commit < a.at.LSN {
		t.changes = nil
	}
	return t
}

// apply commits a batch. If it cannot, it commits all that comes before the transaction which fails, and names that.
func (a *applier) apply(ctx context.Context, batch []*transaction) error {
	err := a.commit(ctx, batch)
	if err == nil || ctx.Err() != nil || passes(err) || errors.Is(err, errFenced) {
		return err
	}
	if t := batch[0]; len(batch) == 1 {
		if !tooLarge(err) || len(t.changes) < 2 {
			return failedAt(t, err)
		}
		return a.afterTooLarge(t, err)
	}
	half := len(batch) / 2
	if err := a.apply(ctx, batch[:half]); err != nil {
		return err
	}
	return a.apply(ctx, batch[half:])
}

func failedAt(t *transaction, err error) error {
	return fmt.Errorf("applying the transaction that finished at %s: %w", t.commit, err)
}

func (a *applier) commit(ctx context.Context, batch []*transaction) error {
	err := a.commitMerged(ctx, batch, false)
	if mayComeOfMerging(err) {
		err = a.commitMerged(ctx, batch, true)
	}
	return err
}

func (a *applier) commitMerged(ctx context.Context, batch []*transaction, careful bool) error {
	work, to, err := a.translate(batch, careful)
	for i := 0; i < len(work) && to.Partial != 0 && err == nil; i++ {
		work[i].IsPart = true
		err = a.withhold(ctx, work[i].Table)
	}
	if err != nil {
		return err
	}
	return a.commitUpTo(ctx, work, to)
}

// translate returns the statements for a batch, and the position after them.
func (a *applier) translate(batch []*transaction, careful bool) (_ []Statement, to position, _ error) {
	m := merger{scope: a.scope(), members: a.def.Tables, careful: careful}
	m.isFed = func(t *catalog.Table) bool { return m.scope.MayBeFed(t, a.FeedsAllTables()) }
	to = a.at
	for _, t := range batch {
		if err := m.add(t.commit, t.changes); err != nil {
			return nil, to, err
		}
		to = to.after(t, a.publications)
	}
	return m.finish(), to, nil
}

func (a *applier) commitUpTo(ctx context.Context, work []Statement, to position) error {
	if to == a.at {
		return nil
	}
	if err := advance(ctx, a.worker, a.session, work, a.keys.position(), a.at, to, nil); err != nil {
		return err
	}
	if to.Partial != 0 && to.Partial != a.at.Partial {
		a.log.Warn("a transaction is too large for one commit, and is applied in parts", "finished_at", to.Partial)
	}
	a.reach(to)
	return nil
}

func (a *applier) reach(committed position) {
	a.at = committed
	a.queue.committed.Store(uint64(committed.LSN))
}

// after returns the position that follows a transaction of a stream of some publications.
func (p position) after(t *transaction, publications string) position {
	if t.end > p.LSN && p.Publications != publications {
		p.Publications, p.Last = publications, mark{End: p.LSN}
	}
	p.Marked = max(p.Marked, t.marked)
	if t.end > p.LSN && t.commit != 0 {
		p.Last = mark{Commit: t.commit, End: t.end, Time: t.committed.UnixMicro()}
	}
	if t.end > p.LSN {
		p.LSN, p.At = t.end, t.sent.UnixMicro()
	} else if t.end == 0 && t.commit >= p.LSN {
		p.Partial, p.Changes = t.commit, t.earlier+len(t.changes)
	}
	if p.LSN > p.Partial {
		p.Partial, p.Changes = 0, 0
	}
	return p
}

// endSkip forgets what ALTER SUBSCRIPTION ... SKIP has said, once the position is past it.
func (a *applier) endSkip(ctx context.Context) error {
	if a.def.Skip == 0 || a.at.LSN <= a.def.Skip {
		return nil
	}
	a.log.Info("a subscription has passed the transaction that it was to skip", "finished_at", a.def.Skip)
	a.def.Skip = 0
	return a.update(ctx, func(txn kv.Txn) error {
		return a.editDefinition(ctx, txn, func(d *definition) { d.Skip = 0 })
	})
}
