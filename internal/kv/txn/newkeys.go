package txn

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// An INSERT must know that its unique keys are free, so it locks them at their leaseholders. That is a trip for each
// statement of an ORM, which holds its accounts' locks meanwhile. Nothing cheaper can be right for every key, since only a
// leaseholder knows of the latest commits and of open transactions.
//
// But nobody else can have a key that was just drawn at random, and an application may accept a late error for any key:
// see kv.Options.MayPresume. If the replica in this region has never seen such keys, the transaction presumes that they
// are free, takes no lock, and has its commit check:
//
//	--peek--> a replica near by          no version, and no prepare: the INSERT is answered
//	--prepare, if absent--> leaseholder  refused, if a twin has got there first
//	--read the key--------> leaseholder  the twin's row, and so a kv.DuplicateError
//
// A wrong presumption only puts off the INSERT's own error. It must not cause another answer, as when the repeat of a
// payment is told that the money has gone. So the keys are confirmed before the client is shown an error, or anything
// that was written after the replica's view. That check travels beside the request that reads.

// maxPresumed bounds a transaction's presumed keys. A larger one has much to lose at its commit, and can afford trips.
const maxPresumed = 256

// presumptions is the keys that a transaction has presumed to be free.
type presumptions struct {
	keys []presumedKey
	// The first so many keys count in Validate, like any answer of a leaseholder. The others had no row up to freeUntil.
	confirmed int
	freeUntil base.Timestamp
	isDue     bool // it has been shown something from after that

	beside      *sideRequest // the latest that confirms keys, or nil
	besideCount int          // how many keys there were then

	failure error // once a key has turned out to be taken
}

type presumedKey struct {
	entry     *buffer.Entry
	duplicate *kv.DuplicateError
	isRandom  bool
}

// presumeFree runs some operations, if all are inserts of keys that a replica near by has never seen, and that spares a
// trip to another region. It reports whether it has.
func (t *Txn) presumeFree(ctx context.Context, ops []*kv.Op) (bool, error) {
	if !t.mayPresume(ops) {
		return false, nil
	}
	now, err := t.c.now(ctx)
	if err != nil {
		return false, err
	}
	entries := make([]*buffer.Entry, len(ops))
	for i, op := range ops {
		entries[i] = t.buf.Entry(op.Key)
	}
	freeUntil := now.Latest.Add(-maxPeekLag)
	call := newCall(rpc.Request{Kind: rpc.Get, Flags: rpc.Stale | rpc.Peek, Time: freeUntil})
	call.Footprint = buffer.Keys(entries, nil)
	seen := false
	err = t.call(ctx, call, func(_ rpc.Footprint, reply *rpc.Reply) error {
		// A key with a version but no row may be under a deletion that will not commit.
		seen = seen || slices.ContainsFunc(reply.Rows, func(got rpc.Row) bool { return got.Row != nil || got.Written != 0 })
		return nil
	})
	if err != nil || seen {
		return false, err
	}
	probe.Hit("a new key is presumed to be free")
	p := &t.presumed
	if p.confirmed == len(p.keys) {
		p.freeUntil = freeUntil
	}
	for _, op := range ops {
		op.Row = nil
		op.Done = true
		e := t.buf.Entry(op.Key)
		e.Absent = true
		op.Duplicate = new(kv.DuplicateError)
		p.keys = append(p.keys, presumedKey{e, op.Duplicate, op.IsRandom})
	}
	return true, nil
}

func (t *Txn) mayPresume(ops []*kv.Op) bool {
	if len(ops) == 0 || !ops[0].MayPresume || len(t.presumed.keys)+len(ops) > maxPresumed {
		return false
	}
	// A statement that has read may have looked for these very rows. Only under a lock could it start again.
	if !t.isLocking() || t.job != nil || !t.inStatement || t.buf.Reads() > t.buf.KeptReads() {
		return false
	}
	sparesTrip, areRandom := false, true
	for _, op := range ops {
		e := t.buf.Entry(op.Key)
		entry := t.c.cfg.Router.RangeOf(op.Key)
		if !op.MayPresume || op.OnlyVacant || e.Stored != nil || e.Absent || e.Exists || entry == nil {
			return false
		}
		if t.c.cfg.Router.HasNearerReplica(entry) {
			sparesTrip = true
		} else if t.c.cfg.Router.IsFar(entry) {
			return false
		}
		areRandom = areRandom && op.IsRandom
	}
	return sparesTrip && t.options.MayPresume != nil && t.options.MayPresume(areRandom)
}

// keepFirst forgets the keys of a statement that starts again.
func (p *presumptions) keepFirst(count int) {
	if count >= len(p.keys) {
		return
	}
	for _, undone := range p.keys[count:] {
		undone.entry.Absent = false
		undone.entry.ReportedAt = 0
	}
	p.keys = p.keys[:count]
	p.confirmed = min(p.confirmed, count)
	p.isDue = p.isDue && p.confirmed < count
	p.beside = nil
}

// noteShown follows an answer that the client may be shown, and that holds from a timestamp on.
func (p *presumptions) noteShown(from base.Timestamp) {
	p.isDue = p.isDue || p.confirmed < len(p.keys) && from > p.freeUntil
}

// confirmBeside comes just before a call. If that may show rows, the presumed keys are checked at its timestamp.
func (t *Txn) confirmBeside(call *route.Call) {
	p := &t.presumed
	if p.confirmed == len(p.keys) || call.Flags&rpc.Peek != 0 || isLeased(call) {
		return
	}
	isAsked := p.beside != nil && p.besideCount == len(p.keys) && p.beside.at >= call.Time
	if isAsked || call.Kind != rpc.Lock && call.Kind != rpc.Get && call.Kind != rpc.Scan {
		return
	}
	var entries []*buffer.Entry
	for _, key := range p.keys[p.confirmed:] {
		entries = append(entries, key.entry)
	}
	p.beside = new(sideRequest)
	p.besideCount = len(p.keys)
	p.beside.start(t, recheckRequest(call.Time, rpc.Footprint{}, entries), func(rpc.Footprint, *rpc.Reply) {})
}

// countPresumptions makes Validate answer for the presumed keys, if that is due.
func (t *Txn) countPresumptions(ctx context.Context) {
	p := &t.presumed
	if !p.isDue {
		return
	}
	until := p.freeUntil
	if p.beside != nil && p.besideCount == len(p.keys) && p.beside.await(ctx) {
		until = max(until, p.beside.at)
	}
	for _, key := range p.keys[p.confirmed:] {
		t.noteUnshownReport(key.entry, validity{until: until})
	}
	p.confirmed = len(p.keys)
	p.isDue = false
}

// findTwin reads the presumed keys afresh. If one has a row, it returns that key's kv.DuplicateError, or a conflict if
// something else that the transaction was told does not hold beside that row. The transaction can then never commit.
func (t *Txn) findTwin(ctx context.Context) error {
	p := &t.presumed
	// A statement that fails at one of its rows does not describe the keys of later ones, which it would not have written.
	if i := slices.IndexFunc(p.keys, func(key presumedKey) bool { return key.duplicate.Err == nil }); i >= 0 {
		p.keepFirst(i)
	}
	if p.failure != nil || len(p.keys) == 0 {
		return p.failure
	}
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	keys := p.keys
	var entries []*buffer.Entry
	for _, key := range keys {
		entries = append(entries, key.entry)
	}
	written := map[base.Key]base.Timestamp{}
	before := *p
	*p = presumptions{} // so that the calls below neither confirm them nor come back here
	call := newCall(rpc.Request{Kind: rpc.Get, Time: max(now.Latest, t.view.seen.from), Footprint: buffer.Keys(entries, nil)})
	err = t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		for i, got := range reply.Rows {
			if got.Row != nil {
				written[share.Items[i].Key] = got.Written
			}
		}
		return nil
	})
	first := slices.IndexFunc(keys, func(key presumedKey) bool { return written[key.entry.Key] != 0 })
	if err != nil || first < 0 {
		*p = before
		return err
	}
	probe.Hit("a key that was presumed to be free is taken")
	for _, key := range keys {
		key.entry.ReportedAt = 0
	}
	t.view.seen.from = max(t.view.seen.from, written[keys[first].entry.Key])
	p.failure = cmp.Or[error](t.Validate(ctx), keys[first].duplicate)
	return p.failure
}
