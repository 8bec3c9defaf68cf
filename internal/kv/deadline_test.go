package kv

import (
	"testing"
	"time"
)

// timedDeadline is a Deadline on a clock that the test moves.
type timedDeadline struct {
	Deadline
	now time.Duration
}

func startDeadline() *timedDeadline {
	d := new(timedDeadline)
	d.Now = func() time.Duration { return d.now }
	d.Start()
	return d
}

// queue waits for a lock that changes hands at an interval, and returns how long it has stayed.
func (d *timedDeadline) queue(length, interval time.Duration) (stayed time.Duration) {
	d.NoteWork()
	for stayed < length {
		d.now += time.Second
		stayed += time.Second
		if d.NoteQueue(stayed%interval == 0, 0) {
			break
		}
	}
	return stayed
}

func TestHowLongATransactionMayQueueAfterEachKindOfStretch(t *testing.T) {
	work := func(d *timedDeadline, length time.Duration) {
		d.BeginRun()
		d.now += length
	}
	outage := func(d *timedDeadline, length time.Duration) {
		d.NoteWork()
		d.now += length
		d.NoteAnswer()
	}
	for name, test := range map[string]struct {
		before func(*timedDeadline)
		want   time.Duration // in a queue that moves every second
	}{
		"nothing":          {func(*timedDeadline) {}, 21},
		"admission":        {func(d *timedDeadline) { d.now += 8 * time.Second; d.BeginRun() }, 13},
		"a long statement": {func(d *timedDeadline) { work(d, time.Hour) }, 21},
		"a lost run":       {func(d *timedDeadline) { work(d, 3*time.Second); d.LoseRun() }, 18},
		"a long lost run":  {func(d *timedDeadline) { work(d, time.Hour); d.LoseRun() }, 11},
		"a migration":      {func(d *timedDeadline) { d.now += time.Hour; d.Excuse(); d.BeginRun() }, 21},
		"one failover":     {func(d *timedDeadline) { outage(d, 9*time.Second) }, 21},
		"two failovers":    {func(d *timedDeadline) { outage(d, 9*time.Second); outage(d, 9*time.Second) }, 13},
		"a long outage":    {func(d *timedDeadline) { outage(d, time.Hour) }, 5},
		"an idle holder":   {func(d *timedDeadline) { d.queue(time.Hour, time.Hour) }, 18},
		"another node":     {func(d *timedDeadline) { d.Adopt(12 * time.Second) }, 9},
	} {
		d := startDeadline()
		test.before(d)
		if got := d.queue(time.Minute, time.Second); got != test.want*time.Second {
			t.Errorf("after %s it queued for %v; want %d s", name, got, test.want)
		}
	}
}

func TestALateTransactionStillWaitsForOneHolderForEver(t *testing.T) {
	d := startDeadline()
	d.queue(time.Minute, time.Second)
	if stayed := d.queue(time.Hour, 2*time.Hour); d.Left() >= 0 || stayed != time.Hour {
		t.Errorf("with %v left, it gave up after %v", d.Left(), stayed)
	}
}
