package session

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/types"
)

// This file ties package notify to a session's transactions.

// notifier runs a session's LISTEN, UNLISTEN and NOTIFY.
type notifier struct {
	s        *Session
	listener *notify.Listener // nil until its first LISTEN
	onListen func(*notify.Listener)
}

func init() {
	send := function("pg_notify", builtin.Volatile, types.Void, of(types.Text, types.Text),
		func(s *Session, args []types.Value) (types.Value, error) {
			return void, s.notifier.notify(args[0].Str(), args[1].Str())
		})
	send.CalledOnNull = true
	channels := builtin.Func{Name: "pg_listening_channels", Result: types.Text, Volatility: builtin.Stable}
	channels.Rows = func(env *types.Env, _ []types.Value) (builtin.Next, error) {
		rest := env.Session.(*Session).notifier.listener.Channels()
		return func() ([]types.Value, error) {
			if len(rest) == 0 {
				return nil, nil
			}
			name := rest[0].Name
			rest = rest[1:]
			return []types.Value{types.NewString(name)}, nil
		}, nil
	}
	builtin.Register(send, channels)
}

// listenBytes estimates the memory of one channel of a listener.
const listenBytes = 400

// OnListen names a function that is given the session's listener, when it first has one.
func (s *Session) OnListen(f func(*notify.Listener)) { s.notifier.onListen = f }

// notifyingPlan stands for a notification, which is a write to package kv.
var notifyingPlan = &exec.Plan{Writes: "NOTIFY"}

func (n *notifier) notify(channel, payload string) error {
	s := n.s
	t := &s.txn
	if t.stale || t.readOnly && s.settings.current.MaxStaleness > 0 || s.asOf() != 0 { // as on PostgreSQL's standby
		return s.mayWrite("NOTIFY")
	}
	if err := s.runner.expectWrites(notifyingPlan); err != nil {
		return err
	}
	if t.outbox == nil {
		t.outbox = new(notify.Outbox)
	}
	to := notify.Channel{Database: s.database, Name: channel}
	if err := t.outbox.Add(notify.Notification{Channel: to, Payload: payload, Sender: s.id}); err != nil {
		return err
	}
	return s.memory.recountLasting(0)
}

// listen is LISTEN or UNLISTEN, which take effect at the commit.
func (n *notifier) listen(channel string, on bool) error {
	s := n.s
	if n.listener == nil && !on {
		return nil
	}
	if n.listener == nil {
		n.listener = s.engine.notifications.NewListener()
		if n.onListen != nil {
			n.onListen(n.listener)
		}
	}
	change := notify.Change{Channel: notify.Channel{Database: s.database, Name: channel}, Listen: on}
	s.txn.listens = append(slices.Clip(s.txn.listens), change)
	return s.memory.recountLasting(0)
}

// prepareNotifications is the last step before a commit.
func (n *notifier) prepareNotifications() error {
	s := n.s
	t := &s.txn
	if t.listens != nil {
		if err := n.listener.Subscribe(s.env.Context, n.listener.After(t.listens)); err != nil {
			return err
		}
	}
	if t.outbox.Len() == 0 {
		return nil
	}
	s.runner.noteWrite()
	s.Txn()
	return t.outbox.Write(s.env.Context, s.engine.notifications, t.kv)
}

// finishNotifications follows a commit.
func (n *notifier) finishNotifications() {
	t := &n.s.txn
	if t.listens != nil {
		n.listener.Keep(n.listener.After(t.listens))
	}
	if t.outbox.Len() == 0 {
		return
	}
	t.outbox.Committed()
	if n.listener != nil {
		n.listener.AwaitOwn(n.s.env.Context, t.outbox)
	}
}

// commitGuard is the kv.Guard of a session's transaction: its catalog's, the keys that feeds read, and the deadline of
// its notifications.
type commitGuard struct{ s *Session }

func (g commitGuard) BeginAttempt(ctx context.Context) (kv.Window, error) {
	watch, err := g.s.locks.WatchGates(ctx)
	if err != nil {
		return kv.Window{}, err
	}
	g.s.pin.UseFeeds()
	window, err := g.s.pin.BeginAttempt(ctx)
	if err != nil {
		return window, err
	}
	window.Traced = g.s.pin.Traced(g.s.engine.wideSlots.mayExist())
	err = g.s.locks.CheckGates(ctx, &watch, &window)
	if err == nil && window.Traced != nil && slices.ContainsFunc(g.s.txn.unplaced, window.Traced) {
		err = errFedMeanwhile
	}
	if outbox := g.s.txn.outbox; err == nil && outbox.Len() > 0 {
		err = outbox.Narrow(ctx, &window)
	}
	if err != nil {
		g.s.pin.EndAttempt(0, true)
	}
	return window, err
}

// TakePlace implements kv.OrderedGuard.
func (g commitGuard) TakePlace() {
	if outbox := g.s.txn.outbox; outbox.Len() > 0 {
		outbox.TakePlace()
	}
}

func (g commitGuard) EndAttempt(committed base.Timestamp, decided bool) {
	g.s.pin.EndAttempt(committed, decided)
	g.s.locks.OpenGates(committed)
}
