package txn

import (
	"context"
	"errors"
	"reflect"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// ticket is a kv.Ticket.
type ticket struct {
	*admission.Ticket
	c      *Coordinator
	signal host.Signal // for all the client's transactions, of which one waits at a time
}

// NewTicket returns a client's place at the limiter.
func (c *Coordinator) NewTicket(identify func() uint64) kv.Ticket {
	return ticket{c.cfg.Limiter.NewTicket(identify), c, c.cfg.Host.NewSignal()}
}

func (t ticket) ListMemory(list *prefetch.List) {
	list.Add(t.Ticket)
	list.AddWithParts(t.signal, func(reflect.Type) bool { return false })
}

func (t ticket) Enter(ctx context.Context) error {
	return t.explain(t.c.cfg.Router.Enter(ctx, t.Ticket, t.signal))
}

func (t ticket) BeginShipment(ctx context.Context) error {
	return t.explain(t.Ticket.BeginShipment(ctx))
}

func (t ticket) NoteRunning(held kv.Holdup) { t.Ticket.NoteRunning(admission.Holdup(held)) }

func (t ticket) EndShipment(ctx context.Context, held kv.Holdup) {
	t.Ticket.EndShipment(ctx, admission.Holdup(held))
}

// noteShortRows tells the client's ticket if some operations use a row that is short at the executor.
func (t *Txn) noteShortRows(ops []kv.Op) {
	if !t.c.cfg.Limiter.HasShortRows() || t.isMember() {
		return
	}
	if given, ok := t.options.Ticket.(ticket); ok {
		for i := range ops {
			given.NoteRow(ops[i].Key)
		}
	}
}

// explain turns the limiter's refusal into the error of package kv.
func (t ticket) explain(err error) error {
	if errors.Is(err, admission.ErrRefused) || errors.Is(err, kv.ErrOverloaded) {
		t.c.overloaded.Add(1)
	}
	return t.c.cfg.Router.Explain(t.Ticket, err)
}

func (t ticket) End(err error) {
	if err == nil {
		t.Ticket.End(true)
		return
	}
	leaves := errors.Is(err, kv.ErrAmbiguous) || errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrShorthanded) ||
		errors.Is(err, context.Canceled)
	if leaves {
		t.NoteLeaving()
	}
	refused := errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrBacklogged)
	t.Ticket.End(!leaves && !refused)
}

// admit waits until a call may be sent, and may refuse a transaction's first call.
func (t *Txn) admit(ctx context.Context, call *route.Call) error {
	if t.options.Catalog == nil {
		return nil // transactions without a catalog are the cluster's own, and few
	}
	if call.Flags&rpc.Peek != 0 || isLeased(call) {
		return nil // it stays in this region, and the transaction can still be refused before its prepares
	}
	if t.ticket == nil {
		if given, ok := t.options.Ticket.(ticket); ok {
			t.ticket = given.Ticket
		} else {
			t.ticket = t.c.cfg.Limiter.NewTicket(nil)
		}
	}
	call.Repeatable = t.key != nil
	if call.Repeatable {
		t.ticket.NoteKeyedCommit()
	}
	err := t.c.cfg.Router.Admit(ctx, call, t.ticket)
	if errors.Is(err, kv.ErrOverloaded) {
		t.c.overloaded.Add(1)
	}
	return err
}

// countWaitSince follows a wait that has used up some of the client's patience before admission.
func (t *Txn) countWaitSince(began time.Duration) {
	if given, ok := t.options.Ticket.(ticket); ok {
		given.CountWait(t.c.cfg.Host.Now() - began)
	}
}

// returnCredits gives back those of prepares that were never sent.
func (t *Txn) returnCredits() {
	if t.ticket != nil {
		t.ticket.Release()
	}
}
