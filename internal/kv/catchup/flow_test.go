package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
)

const ms = time.Millisecond

// model is senders with endless work, on one link that live traffic shares, in made-up time.
type model struct {
	capacity  float64                         // bytes a second
	live      func(now time.Duration) float64 // share of it
	roundTrip time.Duration
	senders   int
	cap       int64
	urgent    bool
	noise     time.Duration // added to every answer, whatever is sent
	hiccups   float64       // the share of tenths of a second in which answers are 40 ms late
	busy      time.Duration // answers are late by up to this, by an amount that changes every tenth of a second
	jitter    time.Duration // the same, but this is the mean, and the odd one is far longer
	slow      time.Duration // answers are held at the receiver by up to this
	deaf      bool          // the receiver answers nothing
	// stall, if not nil, returns by how much more answers are late at a time, whatever is sent.
	stall func(now time.Duration) time.Duration
}

// run returns the bytes a second that were sent in the second half, and the p99 of live traffic's queueing then.
func (m model) run(length time.Duration) (rate float64, p99 time.Duration) {
	type sender struct {
		*Stream
		node base.NodeID
		at   time.Duration
	}
	type answer struct {
		Probe
		to       *sender
		at, held time.Duration
	}
	var senders []*sender
	for node := range m.senders {
		lane := new(Flow)
		for range 8 {
			senders = append(senders, &sender{Stream: lane.NewFlow(), node: base.NodeID(node), at: time.Duration(node) * 300 * ms})
		}
	}
	var (
		gate         = Receiver{Cap: m.cap}
		dice         = rand.New(rand.NewPCG(1, 2))
		busyUntil    time.Duration
		answers      []answer
		waits        []time.Duration
		hiccup, held time.Duration
	)
	gate.Synced(0, ms)
	carry := func(now time.Duration, bytes float64) time.Duration {
		busyUntil = max(busyUntil, now) + time.Duration(bytes/m.capacity*float64(time.Second))
		return busyUntil
	}
	for now := time.Second; now < length; now += ms {
		if now%(100*ms) == 0 {
			if hiccup = 0; dice.Float64() < m.hiccups {
				hiccup = 40 * ms
			}
			if m.busy > 0 {
				hiccup = time.Duration(dice.Int64N(int64(m.busy)))
			}
			hiccup += time.Duration(dice.ExpFloat64() * float64(m.jitter))
			held = time.Duration(dice.Float64() * float64(m.slow))
		}
		late := hiccup
		if m.stall != nil {
			late += m.stall(now)
		}
		counts := now >= length/2
		if wait := carry(now, m.live(now)*m.capacity*2*dice.Float64()/1000) - now; counts {
			waits = append(waits, wait)
		}
		for ; len(answers) > 0 && answers[0].at <= now; answers = answers[1:] {
			a := answers[0]
			a.to.Answered(now, now, m.roundTrip, gate.Answer(now, a.to.node, a.Probe, a.held))
		}
		for _, s := range senders {
			if now < s.at {
				continue
			}
			var bytes int
			if bytes, s.at = s.Allow(now, m.urgent); bytes == 0 {
				continue
			}
			if a := (answer{s.Sent(now, bytes), s, carry(now, float64(bytes)) + m.roundTrip + m.noise + late + held, held}); !m.deaf {
				answers = append(answers, a)
			}
			if counts {
				rate += float64(bytes) / (length / 2).Seconds()
			}
		}
	}
	slices.Sort(waits)
	return rate, waits[len(waits)*99/100]
}

func half(time.Duration) float64 { return 0.5 }

func TestLanesFillTheSpareBandwidthWithoutAQueue(t *testing.T) {
	for _, capacity := range []float64{4e6, 50e6, 1e9} {
		for _, roundTrip := range []time.Duration{ms, 30 * ms, 150 * ms} {
			for _, senders := range []int{1, 5} {
				m := model{capacity: capacity, live: half, roundTrip: roundTrip, senders: senders}
				rate, p99 := m.run(40 * time.Second)
				used := rate / (capacity / 2)
				t.Logf("%4.0f MB/s, %5v, %d senders: %3.0f%% of the spare, p99 %v", capacity/1e6, roundTrip, senders, 100*used, p99.Round(ms))
				if used < 0.75 || p99 > 45*ms {
					t.Errorf("that is too little, or too long")
				}
			}
		}
	}
}

func TestALaneMakesWayAndComesBack(t *testing.T) {
	m := model{capacity: 10e6, roundTrip: 70 * ms, senders: 1}
	step := func(before, after float64) func(time.Duration) float64 {
		return func(now time.Duration) float64 {
			if now < 15*time.Second {
				return before
			}
			return after
		}
	}
	m.live = step(0.2, 0.8)
	if _, p99 := m.run(40 * time.Second); p99 > 60*ms {
		t.Errorf("5 s after live traffic grew, it waits %v", p99)
	}
	m.live = step(0.9, 0.2)
	if rate, _ := m.run(40 * time.Second); rate < 6e6 {
		t.Errorf("5 s after live traffic shrank, the lane sends %.0f of 8e6", rate)
	}
}

func TestQueueingThatIsNotALanesDoingDoesNotStopIt(t *testing.T) {
	if rate, p99 := (model{capacity: 10e6, live: half, roundTrip: 70 * ms, senders: 1, noise: 60 * ms}).run(40 * time.Second); rate < 3e6 || p99 > 45*ms {
		t.Errorf("it sends %.0f of 5e6, and live traffic waits %v", rate, p99)
	}
}

func TestABusyMachineDoesNotHoldALaneAtACrawl(t *testing.T) {
	if rate, p99 := (model{capacity: 50e6, live: half, roundTrip: 70 * ms, senders: 1, busy: 60 * ms}).run(80 * time.Second); rate < 4*minRate || p99 > 45*ms {
		t.Errorf("it sends %.0f, and live traffic waits %v", rate, p99)
	}
}

// The two delays are what eight cores did to five nodes.
func TestAJitteryMachineDoesNotSlowALane(t *testing.T) {
	for _, m := range []model{{jitter: 6 * ms}, {slow: 30 * ms}} {
		m.capacity, m.live, m.roundTrip, m.senders = 3e6, half, 30*ms, 1
		rate, p99 := m.run(60 * time.Second)
		if t.Logf("it sends %.0f of 1.5e6, and live traffic waits %v", rate, p99); rate < 1.1e6 || p99 > 45*ms {
			t.Fail()
		}
	}
}

// On separate machines one flow in some tens stayed at its slowest, for as long as the load lasted.
func TestHeavyJitterDoesNotHoldALaneAtItsSlowest(t *testing.T) {
	for _, m := range []model{{jitter: 10 * ms}, {jitter: 25 * ms}, {busy: 30 * ms}, {busy: 60 * ms}, {slow: 120 * ms}} {
		for _, m.capacity = range []float64{3e6, 100e6} {
			for _, m.roundTrip = range []time.Duration{30 * ms, 90 * ms} {
				m.live, m.senders = half, 1
				rate, p99 := m.run(60 * time.Second)
				used := rate / (m.capacity / 2)
				t.Logf("%3.0f MB/s, %v, delays of %v %v %v: %3.0f%% of the spare, p99 %v",
					m.capacity/1e6, m.roundTrip, m.jitter, m.busy, m.slow, 100*used, p99.Round(ms))
				if used < 1.0/3 || p99 > 300*ms {
					t.Errorf("that is too little, or too long")
				}
			}
		}
	}
}

// The flow begins behind a queue of others' making, as it does when a node returns and is sent the directory.
func TestALaneStartsAgainOnceABurstHasPassed(t *testing.T) {
	m := model{capacity: 3e6, roundTrip: 30 * ms, senders: 1, jitter: 3 * ms, live: func(now time.Duration) float64 {
		if now < 2*time.Second {
			return 1.5
		}
		return 0.5
	}}
	rate, p99 := m.run(12 * time.Second)
	if t.Logf("it sends %.0f of 1.5e6, and live traffic waits %v", rate, p99); rate < 1e6 {
		t.Fail()
	}
}

func TestHiccupsDoNotStopALane(t *testing.T) {
	rate, p99 := (model{capacity: 1e6, live: half, roundTrip: 30 * ms, senders: 1, hiccups: 0.2}).run(60 * time.Second)
	if t.Logf("it sends %.0f of 5e5, and live traffic waits %v", rate, p99); rate < 3e5 || p99 > 45*ms {
		t.Fail()
	}
}

func TestTheCapIsSharedAndYieldsToUrgency(t *testing.T) {
	m := model{capacity: 100e6, live: half, roundTrip: 70 * ms, senders: 4, cap: 2e6}
	if rate, _ := m.run(20 * time.Second); rate < 1.8e6 || rate > 2.05e6 {
		t.Errorf("under a cap of 2e6 they send %.0f", rate)
	}
	m.urgent = true
	if rate, p99 := m.run(20 * time.Second); rate < 30e6 || p99 > 600*ms {
		t.Errorf("when it is urgent they send %.0f, with a queue of %v", rate, p99)
	}
}

func TestASilentReceiverGetsATrickle(t *testing.T) {
	if rate, _ := (model{capacity: 100e6, live: half, roundTrip: ms, senders: 1, deaf: true}).run(40 * time.Second); rate == 0 || rate > minWindow {
		t.Errorf("it is sent %.0f bytes a second", rate)
	}
}

func TestAQueueGoesByPriorityAndThenByAge(t *testing.T) {
	var q Queue[string]
	q.Push(OneSpare, "c")
	q.Push(Safe, "e")
	q.Push(NoSpare, "b")
	q.Push(OneSpare, "d")
	q.Push(Needed, "a")
	order := ""
	for work, p := q.First(); p != 0; work, p = q.First() {
		order += work
		q.Pop(p)
	}
	if order != "abcde" {
		t.Errorf("the order is %s", order)
	}
}

// A node that has just restarted stalls for a second now and then. On separate machines, a flow that met such a stall
// then grew by a tenth each second, and its ranges were still behind when all others had long been done.
func TestAFlowRecoversFromAStallOfItsReceiver(t *testing.T) {
	for _, from := range []time.Duration{1200 * ms, 1600 * ms, 2500 * ms} {
		stall := func(now time.Duration) time.Duration {
			if now < from || now > from+time.Second {
				return 0
			}
			return 30*ms + (now-from)/10
		}
		for _, roundTrip := range []time.Duration{30 * ms, 90 * ms} {
			m := model{capacity: 100e6, live: half, roundTrip: roundTrip, senders: 1, jitter: 4 * ms, stall: stall}
			if rate, _ := m.run(20 * time.Second); rate < 20e6 {
				t.Errorf("10 s after a stall at %v, over %v, it sends %.0f of 50e6", from, roundTrip, rate)
			}
		}
	}
}

// The receiver's clients wait a millisecond for each MB/s that it takes in, and more if it is busy anyway.
func TestAReceiverTakesInWhatItsClientsLeaveRoomFor(t *testing.T) {
	for _, c := range []struct {
		name        string
		wait        func(rate float64) time.Duration
		least, most float64
	}{
		{"no clients", func(float64) time.Duration { return 0 }, 100e6, 100e6},
		{"some room", func(rate float64) time.Duration { return time.Duration(rate) }, 5e6, 10e6},
		{"no room", func(float64) time.Duration { return time.Second }, leastIntake, leastIntake},
	} {
		var r Receiver
		r.Synced(0, ms)
		rate := 0.0
		for now := time.Second; now < 6*time.Second; now += 10 * ms {
			r.SetLoad(Load{ClientWait: c.wait(rate)})
			answer := r.Answer(now, 1, Probe{Bytes: int(rate / 100)}, 0)
			rate = min(float64(answer.Share), 100e6)
		}
		if rate < c.least || rate > c.most {
			t.Errorf("with %s it takes in %.0f bytes a second", c.name, rate)
		}
	}
}

func TestAReceiverTakesInLittleWhileItsClientsComeBack(t *testing.T) {
	var r Receiver
	r.Synced(0, ms)
	r.SetLoad(Load{Cores: 4})
	rate := 0.0
	rateAfter := func(from, to time.Duration) float64 {
		for now := from; now < to; now += 10 * ms {
			rate = min(float64(r.Answer(now, 1, Probe{Bytes: int(rate / 100)}, 0).Share), 100e6)
		}
		return rate
	}
	before := rateAfter(time.Second, 3*time.Second)
	r.ExpectClients(3 * time.Second)
	during, after := rateAfter(3*time.Second, 5*time.Second), rateAfter(5*time.Second, 8*time.Second)
	if before < 100e6 || during > leastIntake || after < 100e6 {
		t.Errorf("it takes in %.0f, %.0f and then %.0f bytes a second", before, during, after)
	}
}

// Its clients take half of its core, and each MB/s a twentieth. Nothing queues until the core is full.
func TestAReceiverLeavesSomeOfItsCoresIdle(t *testing.T) {
	var r Receiver
	r.Synced(0, ms)
	rate, most := 0.0, 0.0
	for now := time.Second; now < 10*time.Second; now += 10 * ms {
		r.SetLoad(Load{Cores: 1, Busy: 0.5 + rate/20e6})
		rate = float64(r.Answer(now, 1, Probe{Bytes: int(rate / 100)}, 0).Share)
		most = max(most, rate)
	}
	if rate < 4e6 || most > 6e6 {
		t.Errorf("it takes in %.0f bytes a second, and %.0f at most", rate, most)
	}
}

func TestAFewUrgentBytesDoNotLiftTheShareOfTheRest(t *testing.T) {
	const share = 100_000
	var flow Flow
	urgent, routine := flow.NewFlow(), flow.NewFlow()
	sent := 0
	for now := time.Hour; now < time.Hour+10*time.Second; now += ms {
		if now%(500*ms) < 50*ms {
			if allowed, _ := urgent.Allow(now, true); allowed > 0 {
				urgent.Answered(now, now, 0, Answer{Probe: urgent.Sent(now, 100), Share: share})
			}
		}
		if allowed, _ := routine.Allow(now, false); allowed > 0 {
			sent += allowed
			routine.Answered(now, now, 0, Answer{Probe: routine.Sent(now, allowed), Share: share})
		}
	}
	if sent < 8*share || sent > 12*share {
		t.Errorf("%d bytes were sent in ten seconds", sent)
	}
}
