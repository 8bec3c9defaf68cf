package route

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/check/faketime"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// leaseholder is the network of a gateway that has three ranges, which begin at "", "b" and "c".
type leaseholder struct {
	router *Router
	serve  func(*rpc.Request)
}

func newLeaseholder(h host.Host) *leaseholder {
	ranges := new(directory.Map)
	bounds := []base.Key{"", "b", "c", base.MaxKey}
	for i := range 3 {
		span := base.Span{Start: bounds[i], End: bounds[i+1]}
		ranges.Learn(&directory.Entry{
			Descriptor: &directory.Descriptor{ID: base.RangeID(i + 1), Span: span},
			Leased:     true, Publisher: base.Process{Node: 2},
		})
	}
	l := new(leaseholder)
	l.router = New(Config{
		Host: h, Network: l, Directory: ranges,
		Running: func(base.Process) bool { return true }, Unanswered: func(base.NodeID) {},
	})
	return l
}

func (l *leaseholder) Send(_ base.NodeID, _ host.Class, _ host.Port, message []byte) {
	q := new(rpc.Request)
	if err := codec.Decode(message[1:], q); err != nil {
		panic(err)
	}
	l.serve(q)
}

func (l *leaseholder) reply(after time.Duration, reply rpc.Reply) {
	time.AfterFunc(after, func() { l.router.Receive(2, codec.AppendSized(nil, &reply)) })
}

func overThreeRanges(kind rpc.Kind, at base.Timestamp) *Call {
	call := NewCall(kind)
	call.Time = at
	call.Items = append(call.Room(3), rpc.Item{Key: "a"}, rpc.Item{Key: "b"}, rpc.Item{Key: "c"})
	return call
}

// countingSignal counts the waits of its task, and those that have a timer.
type countingSignal struct {
	host.Signal
	waits, timers int
}

func (s *countingSignal) Wait(ctx context.Context, timeout time.Duration) {
	s.waits++
	if timeout < host.Forever {
		s.timers++
	}
	s.Signal.Wait(ctx, timeout)
}

func TestACommitAcrossTheWorldWakesItsTaskOnceAndHasNoTimer(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		h := bubble{start: time.Now()}
		l := newLeaseholder(h)
		l.serve = func(q *rpc.Request) { l.reply(time.Duration(q.Range)*60*time.Millisecond, rpc.Reply{ID: q.ID}) }
		signal := &countingSignal{Signal: h.NewSignal()}
		call := overThreeRanges(rpc.Prepare, 0)
		call.Signal = signal
		if err := l.router.Do(t.Context(), call, Handlers{}); err != nil || signal.waits != 1 || signal.timers != 0 {
			t.Errorf("it ended with %v, after %d waits and %d timers", err, signal.waits, signal.timers)
		}
		time.Sleep(time.Second)
		if l.router.watching.Load() {
			t.Error("the watcher outlasts the calls")
		}
	})
}

func TestAParkedCallThatFailsMayHaveBeenDelivered(t *testing.T) {
	for status, undelivered := range map[rpc.Status]bool{rpc.Elsewhere: true, rpc.Dropped: false, rpc.Stored: false} {
		faketime.Test(t, func(t *testing.T) {
			h := bubble{start: time.Now()}
			l := newLeaseholder(h)
			first := true
			l.serve = func(q *rpc.Request) { // only the first copy for the last range has the status
				reply := rpc.Reply{ID: q.ID}
				if q.Range == 3 && first {
					reply.Status = status
					first = false
				} else if q.Range == 3 {
					reply.Status = rpc.Elsewhere
				}
				l.reply(0, reply)
			}
			call := overThreeRanges(rpc.Prepare, 0)
			call.Signal = h.NewSignal()
			if err := l.router.Do(t.Context(), call, Handlers{}); err == nil || call.Undelivered() != undelivered {
				t.Errorf("after status %d it ended with %v, and undelivered is %t", status, err, call.Undelivered())
			}
			time.Sleep(time.Second)
		})
	}
}

type senderFunc func(*Call, error)

func (f senderFunc) Delivered(c *Call, err error) { f(c, err) }

// Replies are late and repeated, while the calls' memory is used over and over. Each names the call that it is for.
func TestCallsThatReuseMemoryHearOnlyTheirOwnReplies(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		h := bubble{start: time.Now()}
		l := newLeaseholder(h)
		var mu sync.Mutex
		dice := rand.New(rand.NewPCG(1, 2))
		lost := map[[2]uint64]bool{}
		applied := map[[2]uint64]bool{}
		l.serve = func(q *rpc.Request) {
			mu.Lock()
			defer mu.Unlock()
			share := [2]uint64{uint64(q.Time), uint64(q.Range)}
			after := time.Duration(dice.IntN(3)) * 40 * time.Millisecond
			if !lost[share] && dice.IntN(20) == 0 {
				lost[share] = true
				l.reply(after+time.Duration(dice.IntN(2))*3*time.Second, rpc.Reply{ID: q.ID, Status: rpc.Dropped})
				return
			}
			applied[share] = true
			for range 2 {
				l.reply(after, rpc.Reply{ID: q.ID, Time: q.Time*10 + base.Timestamp(q.Range)})
				after += time.Duration(dice.IntN(500)) * time.Millisecond
			}
		}
		var all sync.WaitGroup
		delivered := senderFunc(func(c *Call, err error) {
			mu.Lock()
			defer mu.Unlock()
			for r := range uint64(3) {
				if err != nil || !applied[[2]uint64{uint64(c.Time), r + 1}] {
					t.Errorf("outcome %d has ended with %v before range %d had it", c.Time, err, r+1)
				}
			}
			c.Free()
			all.Done()
		})
		for client := range base.Timestamp(50) {
			all.Go(func() {
				signal := h.NewSignal()
				for at := client*1000 + 2; at < client*1000+100; at += 2 {
					call := overThreeRanges(rpc.Prepare, at)
					call.Signal = signal
					heard := 0
					each := func(share rpc.Footprint, reply *rpc.Reply) error {
						heard++
						if reply.Time != at*10+base.Timestamp(share.First()[0]-'a'+1) {
							return fmt.Errorf("%q was answered with %d", share.First(), reply.Time)
						}
						return nil
					}
					err := l.router.Do(t.Context(), call, Handlers{Each: each})
					if err != nil || heard != 3 {
						t.Errorf("call %d has heard %d answers, and ended with %v", at, heard, err)
					}
					outcome := overThreeRanges(rpc.Resolve, at+1)
					outcome.Follow(call)
					call.Free()
					all.Add(1)
					l.router.Deliver(t.Context(), outcome, delivered)
				}
			})
		}
		all.Wait()
		time.Sleep(4 * time.Second)
	})
}
