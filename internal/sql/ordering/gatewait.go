package ordering

import (
	"context"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A writer that shares a gate joins no group. If all the clients of a hot row did that at once, their queue for its lock
// would last far longer than the LOCK TABLE. So a one-shot transaction that is contended waits once for the gate to open,
// with no lock in hand, and then starts again. It does not if a reader keeps the gate closed.

// ErrAwaitGates ends a run of a transaction that is to wait for some gates, and then start again.
var ErrAwaitGates = fmt.Errorf("%w: LOCK TABLE has locked a table that this transaction writes", kv.ErrConflict)

// MinPatience is the wait, and a second for the run after it. Under a shorter timeout a transaction shares the gate
// instead, or it would fail although nobody may have the table locked.
const MinPatience = closedFor + time.Second

// AwaitGates returns once some gates have opened, or have been closed again.
func (l *Locks) AwaitGates(ctx context.Context, closed []Passage) error {
	return l.tryGates(ctx, closed, kv.Wait)
}

// tryGates opens those of some gates that can be shared once their closings are old enough. Whoever locks one after
// that must close it again.
func (l *Locks) tryGates(ctx context.Context, closed []Passage, policy kv.WaitPolicy) error {
	n := l.node
	for _, p := range closed {
		due := p.closedAt.Add(closedFor) + 1
		if err := n.cluster.AwaitPast(ctx, due); err != nil {
			return err
		}
		txn := n.db.Begin(kv.Options{Session: l.env.ID()})
		locked, err := txn.Share(ctx, []base.Key{catalog.GateKey(p.table)}, policy, nil)
		txn.Rollback()
		if err != nil {
			return err
		}
		now, err := n.lease.Now(ctx)
		if err != nil {
			return err
		}
		if len(locked) == 0 {
			n.gates.open(p, now)
		}
	}
	return nil
}

// openOverdueGates is for a member, since the executor's node may have no sharer to open its gates.
func (l *Locks) openOverdueGates(tables []catalog.ID, found []gate) ([]gate, error) {
	ctx := l.env.Context()
	var overdue []Passage
	for i, g := range found {
		if g.isOpen() {
			continue
		}
		now, err := l.node.lease.Now(ctx)
		if err != nil || now <= g.closedAt.Add(closedFor) {
			return found, err
		}
		overdue = append(overdue, Passage{tables[i], g.closedAt})
	}
	if overdue == nil {
		return found, nil
	}
	defer l.env.Member().Stall()()
	if err := l.tryGates(ctx, overdue, kv.SkipLocked); err != nil {
		return nil, err
	}
	return l.node.gatesOf(ctx, tables, nil)
}
