package notify

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

const (
	// firstAllowance is how long a commit has to reach its ranges. One that is late is tried again with twice as long.
	// Every poll reads the rows of about this much time, so it should be short.
	firstAllowance = 2 * time.Second
	// maxOutboxBytes bounds one transaction's notifications, so that they fit in a listener's queue.
	maxOutboxBytes = maxQueueBytes / 2
	// batchSize is how many notifications share a row: at most 256 KiB.
	batchSize = 32
)

// Outbox holds the notifications of one transaction until it commits. The zero Outbox is empty.
type Outbox struct {
	list  []Notification
	known map[Notification]bool
	bytes int

	// The rest is set by Write.
	hub        *Hub
	txn        kv.FullTxn
	beforeRows kv.Savepoint
	deadline   base.Timestamp
	allowance  time.Duration
}

// Add adds a notification, unless the transaction has sent the same one already.
func (o *Outbox) Add(n Notification) error {
	if err := n.check(); err != nil || o.known[n] {
		return err
	}
	if o.bytes+n.bytes() > maxOutboxBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a transaction's notifications may take %d MiB", maxOutboxBytes>>20)
	}
	if o.known == nil {
		o.known = map[Notification]bool{}
	}
	o.known[n] = true
	o.list = append(o.list, n)
	o.bytes += n.bytes()
	return nil
}

// Len returns the number of notifications. The outbox may be nil, here and in Bytes and Truncate.
func (o *Outbox) Len() int {
	if o == nil {
		return 0
	}
	return len(o.list)
}

// Bytes estimates the outbox's memory.
func (o *Outbox) Bytes() int {
	if o == nil {
		return 0
	}
	return o.bytes
}

// Truncate takes back all but the first n notifications.
func (o *Outbox) Truncate(n int) {
	if n >= o.Len() {
		return
	}
	for _, dropped := range o.list[n:] {
		delete(o.known, dropped)
		o.bytes -= dropped.bytes()
	}
	o.list = slices.Delete(o.list, n, len(o.list))
}

// Write puts the notifications in a transaction, as its last writes. Each of its attempts to commit must then have a
// window that has been through Narrow.
func (o *Outbox) Write(ctx context.Context, hub *Hub, txn kv.FullTxn) error {
	now, err := hub.now(ctx)
	if err != nil {
		return err
	}
	o.hub = hub
	o.txn = txn
	o.beforeRows = txn.Savepoint()
	o.allowance = firstAllowance
	o.put(now)
	return nil
}

func (o *Outbox) put(now base.Timestamp) {
	o.deadline = now.Add(o.allowance)
	o.hub.noteWrite()
	o.putRows()
}

// TakePlace orders the notifications after those of all transactions that have called it earlier on this node.
func (o *Outbox) TakePlace() {
	o.txn.RollbackTo(o.beforeRows)
	o.putRows()
}

func (o *Outbox) putRows() {
	prefix := binary.BigEndian.AppendUint64([]byte(keyAt(o.hub.shard, o.deadline)), o.hub.process)
	// The members of a group commit share a timestamp. Their counts give their order: see TakePlace.
	prefix = binary.BigEndian.AppendUint64(prefix, o.hub.count.Add(1))
	for i := 0; i < len(o.list); i += batchSize {
		key := binary.BigEndian.AppendUint32(slices.Clip(prefix), uint32(i))
		o.txn.Put(base.Key(key), batch(o.list[i:min(i+batchSize, len(o.list))]).row())
	}
}

// Narrow makes an attempt's window end by the deadline in the rows' keys. If that deadline is near, it first moves the
// rows to keys with a later one.
func (o *Outbox) Narrow(ctx context.Context, window *kv.Window) error {
	now, err := o.hub.now(ctx)
	if err != nil {
		return err
	}
	now = max(now, window.After)
	if o.deadline.Sub(now) < o.allowance/2 {
		o.allowance *= 2
		o.txn.RollbackTo(o.beforeRows)
		o.put(now)
		window.Rewritten = true
	}
	if window.Before == 0 || o.deadline < window.Before {
		window.Before = o.deadline
	}
	if window.Extender != nil {
		window.Extender = untilDeadline{window.Extender, o.deadline}
	}
	return nil
}

// untilDeadline extends a window no further than a deadline.
type untilDeadline struct {
	extender kv.Extender
	deadline base.Timestamp
}

// Extend implements kv.Extender.
func (u untilDeadline) Extend() base.Timestamp { return min(u.extender.Extend(), u.deadline) }

// Committed has this node's listeners told without delay.
func (o *Outbox) Committed() { o.hub.pollSoon() }
