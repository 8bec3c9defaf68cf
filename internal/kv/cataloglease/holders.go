package cataloglease

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

// Each process that may hold a lease has a row. Renewing only reads it, so an idle cluster writes nothing. To end
// the lease of a process that does not answer, any node marks its row. A renewal that reads the mark extends
// nothing, so that lease ends at most Term after the mark, or sooner by guarantors.go.
// If the process is alive after all, it takes the mark
// off at its next renewal, long before its lease has run out.

const holderPrefix = kv.CatalogLeasePrefix + "lease "

// The values of a holder's row.
const (
	activeRow = "active"
	markedRow = "marked"
)

// forgetAfter is how long after the end of its lease a marked row is deleted. A change that has waited for that
// end has committed by then, and so is not made to try again.
const forgetAfter = 30 * time.Second

// holder is one row.
type holder struct {
	process base.Process
	written base.Timestamp
	marked  bool
}

// leaseEnd returns a timestamp that the holder's lease does not cover unless its row is written again.
func (h holder) leaseEnd() base.Timestamp {
	if !h.marked {
		return base.MaxTimestamp
	}
	return h.written.Add(Term)
}

func holderKey(p base.Process) base.Key {
	key := binary.BigEndian.AppendUint32([]byte(holderPrefix), uint32(p.Node))
	return base.Key(binary.BigEndian.AppendUint32(key, p.Incarnation))
}

func holderOf(pair kv.Pair) holder {
	id := []byte(pair.Key[len(holderPrefix):])
	process := base.Process{Node: base.NodeID(binary.BigEndian.Uint32(id)), Incarnation: binary.BigEndian.Uint32(id[4:])}
	return holder{process, pair.Written, string(pair.Row) == markedRow}
}

// ownRows is this process's two rows at one timestamp.
type ownRows struct {
	readAt         base.Timestamp
	exists, active bool
	panels         panels
}

func (l *Lease) readOwnRows(ctx context.Context) (ownRows, error) {
	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	readAt, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return ownRows{}, err
	}
	ops := []kv.Op{{Kind: kv.Get, Key: holderKey(l.cfg.Self)}, {Kind: kv.Get, Key: panelsKey(l.cfg.Self)}}
	err = txn.Do(ctx, ops)
	return ownRows{readAt, ops[0].Row != nil, string(ops[0].Row) == activeRow, decodePanels(ops[1].Row)}, err
}

// register makes this process's row active. If there is none, it also gives the process its first panel.
func (l *Lease) register(ctx context.Context, found ownRows) error {
	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	if !found.exists {
		ops := []kv.Op{{Kind: kv.Get, Key: holderKey(l.cfg.Self)}}
		if err := txn.Do(ctx, ops); err != nil || ops[0].Row != nil {
			return err
		}
		txn.Put(panelsKey(l.cfg.Self), codec.Append(nil, &panels{l.wantedPanel()}))
	}
	txn.Put(holderKey(l.cfg.Self), []byte(activeRow))
	if err := txn.Commit(ctx); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil // another task may have registered it, which the next reading shows
}

// unregister deletes this process's row, once a timestamp is past.
func (l *Lease) unregister(ctx context.Context, after base.Timestamp) error {
	for {
		now, err := l.now(ctx)
		if err != nil {
			return err
		}
		if now.Earliest >= after {
			break
		}
		if err := host.Sleep(ctx, l.cfg.Host, retryEvery); err != nil {
			return err
		}
	}
	txn := l.cfg.DB.Begin(kv.Options{})
	txn.Put(holderKey(l.cfg.Self), nil)
	txn.Put(panelsKey(l.cfg.Self), nil)
	return txn.Commit(ctx)
}

func (l *Lease) readHolders(ctx context.Context) (holders []holder, readAt base.Timestamp, err error) {
	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	readAt, err = txn.Snapshot(ctx, 0)
	for rest := base.Prefix(holderPrefix); err == nil && !rest.Empty(); {
		var pairs []kv.Pair
		pairs, rest, err = txn.Scan(ctx, rest, 0, false)
		for _, pair := range pairs {
			if len(pair.Key) == len(holderKey(l.cfg.Self)) { // a test's probe of a range may write any key
				holders = append(holders, holderOf(pair))
			}
		}
	}
	return holders, readAt, err
}

// rememberFor is how long the holders that one change has validated are tried for the next. It is about the time
// between two statements of a migration.
const rememberFor = 2 * time.Second

// rememberHolders notes the holders whose leases had not ended at a timestamp.
func (l *Lease) rememberHolders(holders []holder, at base.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastHolders = slices.Clone(holders)
	l.lastHoldersAt = at
}

// holdersForChange is readHolders, but saves its trip once after each change that has committed. That is safe since
// the next commit checks that no row has been written since.
func (l *Lease) holdersForChange(ctx context.Context) ([]holder, base.Timestamp, error) {
	l.mu.Lock()
	holders := l.lastHolders
	readAt := l.lastHoldersAt
	l.lastHolders = nil
	l.mu.Unlock()
	if now, ok := l.cfg.Clock.Now(); ok && holders != nil && now.Latest.Sub(readAt) < rememberFor {
		return holders, readAt, nil
	}
	return l.readHolders(ctx)
}

// rewrite gives some holders' rows a new value, or deletes them. It leaves alone a row that has been written since
// it was read.
func (l *Lease) rewrite(ctx context.Context, holders []holder, value []byte) error {
	if len(holders) == 0 {
		return nil
	}
	txn := l.cfg.DB.Begin(kv.Options{})
	defer txn.Rollback()
	ops := make([]kv.Op, len(holders))
	for i, h := range holders {
		ops[i] = kv.Op{Kind: kv.Get, Key: holderKey(h.process)}
	}
	if err := txn.Do(ctx, ops); err != nil {
		return err
	}
	for i, h := range holders {
		if ops[i].Row == nil || ops[i].Written != h.written {
			continue
		}
		txn.Put(ops[i].Key, value)
		if value == nil {
			txn.Put(panelsKey(h.process), nil)
		}
	}
	return txn.Commit(ctx)
}

// revoke ends the leases of some holders, within Term.
func (l *Lease) revoke(ctx context.Context, holders []holder) error {
	var active []holder
	for _, h := range holders {
		if !h.marked {
			active = append(active, h)
		}
	}
	return l.rewrite(ctx, active, []byte(markedRow))
}

// tidy marks the holders that are gone as soon as they are, so that a later change need not wait for them.
func (l *Lease) tidy(ctx context.Context) error {
	holders, readAt, err := l.readHolders(ctx)
	if err != nil {
		return err
	}
	var gone, forgotten []holder
	for _, h := range holders {
		if readAt.Sub(h.leaseEnd()) > forgetAfter {
			forgotten = append(forgotten, h)
		} else if !l.cfg.Running(h.process) {
			gone = append(gone, h)
		}
	}
	if err := l.revoke(ctx, gone); err != nil {
		return err
	}
	return l.rewrite(ctx, forgotten, nil)
}
