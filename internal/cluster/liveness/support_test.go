package liveness

// The rules that leases rest on. Package check/lint lists them.

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// lone is node 1's tracker, to which a test speaks as node 2.
type lone struct {
	host.Machine
	*Tracker
	now     time.Duration
	hasTime bool
	pong    message // the last that it sent
}

// uncertainty is how far Latest is above Earliest.
const uncertainty = 200 * time.Millisecond

type loneClock struct{ *lone }

func (loneClock) Past() base.Timestamp { return 0 }

func (loneClock) NotePast(base.Timestamp) {}

func (c loneClock) Now() (base.Interval, bool) {
	earliest := base.Timestamp(c.now)
	return base.Interval{Earliest: earliest, Latest: earliest.Add(uncertainty)}, c.hasTime
}

func (l *lone) Now() time.Duration { return l.now }

func (l *lone) Send(_ base.NodeID, _ host.Class, _ host.Port, data []byte) {
	var m message
	if codec.Decode(data, &m) == nil && m.Pong {
		l.pong = m
	}
}

func newLone() *lone {
	l := &lone{now: time.Hour, hasTime: true}
	l.Tracker = New(Config{
		Self: base.Process{Node: 1, Incarnation: 1}, Host: l, Network: l, Clock: loneClock{l},
		Period: func() time.Duration { return Period },
		Nodes:  func() []base.NodeID { return []base.NodeID{1, 2} }, Gossip: func() Gossip { return Gossip{} },
		Heard: func(base.Process, Gossip) {}, Changed: func() {},
	})
	return l
}

func (l *lone) hear(run uint32, m message) {
	l.Receive(base.Process{Node: 2, Incarnation: run}, codec.Append(nil, &m))
	l.tick()
}

// ping asks for support from a run of node 2.
func (l *lone) ping(run uint32) Support {
	l.hear(run, message{Echo: l.now, EchoRun: 1, Watching: true, Gossip: Gossip{Fit: true}})
	return l.pong.Support
}

func (l *lone) givenAt(t base.Timestamp) uint64 {
	l.now = time.Duration(t)
	l.tick()
	return l.View().Peers[2].Given
}

func TestAPromiseEndsOnlyOnceItsEndIsPast(t *testing.T) {
	l := newLone()
	support := l.ping(1)
	if l.givenAt(support.Until) != support.Epoch {
		t.Fatal("the node may vote while the other still reads")
	}
	l.hasTime = false
	if l.givenAt(support.Until.Add(time.Hour)) != support.Epoch {
		t.Fatal("it ends without the node knowing the time")
	}
	l.hasTime = true
	if l.givenAt(support.Until.Add(time.Hour)) != 0 {
		t.Error("it never ends")
	}
}

func TestSupportAfterALapseHasANewEpoch(t *testing.T) {
	l := newLone()
	first := l.ping(1)
	l.givenAt(first.Until + 1)
	if l.ping(1).Epoch == first.Epoch {
		t.Error("a leader would count on replicas that have voted for another meanwhile")
	}
}

func TestEpochsOfTwoRunsDiffer(t *testing.T) {
	if before, after := newLone().ping(1), newLone().ping(1); before.Epoch == after.Epoch {
		t.Error("a leader would count on promises that the restart has forgotten")
	}
}

func TestAShorterPeriodDoesNotCutAPromiseShort(t *testing.T) {
	l := newLone()
	first := l.ping(1)
	l.cfg.Period = func() time.Duration { return Period / 10 }
	l.ping(1)
	if l.givenAt(first.Until) == 0 {
		t.Error("the other node may have read up to the first pong's end")
	}
}

func TestAPromiseToAnEarlierRunIsLeftToLapse(t *testing.T) {
	l := newLone()
	first := l.ping(1)
	l.now += Period / 2
	if l.ping(2).Epoch != 0 || l.givenAt(first.Until+1) != 0 {
		t.Error("replicas stay bound to a run that is gone, and its successor cannot release them")
	}
}

func TestAPongForAnEarlierRunGivesNoSupport(t *testing.T) {
	l := newLone()
	l.hear(1, message{Pong: true, Echo: l.now, EchoRun: 7, Support: Support{Epoch: 5, Until: base.MaxTimestamp}})
	if l.View().Peers[2].Received.Epoch != 0 {
		t.Error("it counts on a promise that was given to another")
	}
}
