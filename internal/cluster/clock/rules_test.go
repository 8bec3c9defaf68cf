package clock

// Safety rules whose absence the random runs do not show. Package check/lint lists them.

import (
	"testing"
	"time"

	"regionfast/internal/base"
)

const someTime = time.Minute

// firstOfFive returns the machine of node 1, in a cluster where node i+1 holds seat i and has inherited it.
func firstOfFive() *machine {
	var d durable
	d.epoch = clockEpoch{round: 1}
	for i := range Seats {
		d.holders[i] = tenure{generation: 2, node: base.NodeID(i + 1)}
		d.inherited[i] = 2
		d.sureFrom[i] = 1
	}
	return newMachine(base.Process{Node: 1}, d)
}

// hearOthers has the other four time servers answer a poll of some moment, each with a server table.
func (m *machine) hearOthers(asked, now time.Duration, r serverTable) {
	for i := 1; i < Seats; i++ {
		reply := &message{isReply: true, asked: asked, servers: r, memory: m.memory, counter: firstTimestamp}
		reply.speaking.add(i)
		from := base.Process{Node: base.NodeID(i + 1)}
		m.contacts[from.Node] = contact{reply: reply}
		m.observe(now, from, reply)
	}
}

func TestBoundsDoNotOutliveAKeepersSilence(t *testing.T) {
	old := view{reply: message{isReply: true}, speaking: true, bounds: boundsOf(firstTimestamp, 0, 0)}
	now := expiry + time.Second
	restarted := boundsOf(firstTimestamp.Add(now-10*time.Millisecond), now-100*time.Millisecond, now)
	if got, _ := old.tighten(restarted); got != restarted {
		t.Error("the bounds of one counter are narrowed by those of the counter before it")
	}
}

func TestAKeeperInheritsOnlyFromLaterPolls(t *testing.T) {
	m := firstOfFive()
	m.seats[0].quietUntil = someTime
	m.hearOthers(someTime-time.Second, someTime, m.serverTable)
	m.takeSeat(someTime, 0)
	if m.seats[0].lowerBound != 0 {
		t.Fatal("its predecessor may have helped to make later timestamps past, or to store a later record")
	}
	m.hearOthers(someTime, someTime, m.serverTable)
	m.takeSeat(someTime, 0)
	if m.seats[0].lowerBound == 0 {
		t.Error("it never inherits")
	}
}

func TestAKeeperSpeaksOnlyOnceItHasStoredWhatItInherits(t *testing.T) {
	m := firstOfFive()
	m.counter = counter{since: someTime, value: firstTimestamp}
	m.ceiling = ceilingFor(firstTimestamp)
	m.inherit(0, someTime, firstTimestamp)
	m.takeSeat(someTime, 0)
	if m.seats[0].speaking {
		t.Fatal("a cold start that counts on this slot would miss the ceiling")
	}
	m.stored = m.durable
	m.takeSeat(someTime, 0)
	if !m.seats[0].speaking {
		t.Error("it never speaks")
	}
}

// The seats have moved away from their nodes, and back.
func TestAReplyOfAnEarlierTenureDoesNotCount(t *testing.T) {
	m := firstOfFive()
	earlier := m.serverTable
	for i := range earlier.holders {
		earlier.holders[i].generation = 1
	}
	m.hearOthers(someTime, someTime, earlier)
	if m.running(someTime) {
		t.Error("it takes its time from counters that have been replaced")
	}
}

func TestAColdStartWaitsUntilItsEraIsStored(t *testing.T) {
	m := firstOfFive()
	earlier := m.serverTable
	m.enter(someTime, clockEpoch{round: 2, by: m.self})
	m.stored = m.durable
	m.cold.giveUpAt = someTime + coldStartTimeout
	m.hearOthers(someTime, someTime, earlier)
	m.startCold(someTime, nil)
	if m.cold.openAt != 0 {
		t.Fatal("the earlier era may still have three keepers")
	}
	m.hearOthers(someTime, someTime, m.serverTable)
	m.startCold(someTime, nil)
	if m.cold.openAt == 0 {
		t.Error("it never goes on")
	}
}
