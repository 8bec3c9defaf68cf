package txn

import (
	"cmp"
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// UseKey puts the transaction under an idempotency key.
func (t *Txn) UseKey(ctx context.Context, key base.Key, value []byte) error {
	if t.isMember() {
		return t.useKeyAsMember(ctx, key, value)
	}
	if !t.mode.Assumes() {
		if err := t.forgoSpeculation(); err != nil {
			return err
		}
		// No lock: an earlier attempt whose gateway has stalled must not hold up the retry.
		ops := []kv.Op{{Kind: kv.Get, Key: key}}
		if err := t.Do(ctx, ops); err != nil {
			return err
		} else if ops[0].Row != nil {
			t.c.heat.Repeats.Note(true)
			return kv.KeyUsed(ops[0].Row, value)
		}
	}
	t.key = t.buf.Entry(key)
	t.key.Absent = true
	t.Put(key, value)
	return nil
}

// explain returns ErrKeyUsed in place of a failure that an earlier use of the key may have caused, and likewise the
// error of a key that was wrongly presumed to be free.
func (t *Txn) explain(ctx context.Context, err error) error {
	if ctx.Err() != nil || errors.Is(err, kv.ErrKeyUsed) || errors.Is(err, kv.ErrUnavailable) ||
		errors.Is(err, kv.ErrAmbiguous) {
		return err
	}
	if used := t.checkKey(ctx); used != nil {
		return used
	}
	return cmp.Or(t.findTwin(ctx), err)
}

// checkKey reads the idempotency key afresh, and so at or after anything that the transaction has seen.
func (t *Txn) checkKey(ctx context.Context) error {
	if t.key == nil || !t.key.Put || t.mode.Assumes() {
		return nil
	}
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	return t.readKey(ctx, route.NewCall(rpc.Get), now.Latest)
}

// readKey returns kv.ErrKeyUsed if a transaction has committed under the idempotency key by a timestamp.
func (t *Txn) readKey(ctx context.Context, call *route.Call, at base.Timestamp) error {
	call.Time = at
	call.Items = append(call.Room(1), rpc.Item{Key: t.key.Key})
	return t.call(ctx, call, func(_ rpc.Footprint, reply *rpc.Reply) error {
		if reply.Rows[0].Row != nil {
			return kv.KeyUsed(reply.Rows[0].Row, t.key.Row)
		}
		return nil
	})
}

// lookUpKeyIfRepeatsAreCommon returns kv.ErrKeyUsed for an optimistic transaction that it finds to be a repeat. The
// read waits for an earlier attempt under the key that is still undecided. See heat.Repeats.
func (t *Txn) lookUpKeyIfRepeatsAreCommon(ctx context.Context) error {
	if t.key == nil || !t.key.Put || !t.mode.Assumes() || !t.c.heat.Repeats.High() {
		return nil
	}
	// Only a transaction's first call can be held back or refused. If that were the read, the prepares would pass
	// leaseholders that have no room, and would wait for a missing one until the client had hung up. The credits are kept
	// during the read, or one free credit would let all who wait for it through.
	if err := t.awaitRoomForPrepares(ctx); err != nil {
		return err
	}
	now, err := t.c.now(ctx) // it needs no witness, since the commit finds a key that this has missed
	if err != nil {
		return err
	}
	t.c.keyLookUps.Add(1)
	call := route.NewCall(rpc.Get)
	call.BeforePrepares = true
	used := t.readKey(ctx, call, now.Latest)
	if !errors.Is(used, kv.ErrKeyUsed) {
		return used
	}
	_, err = t.now(ctx) // as after any refusal
	return cmp.Or(err, used)
}
