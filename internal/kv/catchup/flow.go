// Package catchup paces what a node sends to bring another's replicas up to date, so that it fills the
// bandwidth that live traffic leaves, and no more. It has no I/O and no clock.
//
// A sender has one Flow to each receiver, which its shards take turns at. Each turn is a few milliseconds'
// worth of bytes, with a Probe behind them. The probe queues wherever they do, and comes back as an Answer:
//
//	shard --piece, probe--> link --> receiver's shard --> its disk --Answer--> Flow
//
// Whatever that took beyond the bare round trip is queueing, on the link or at the receiver, and live traffic
// suffers it too. The flow speeds up while there is none, and slows down when either passes its target.
// All senders see the queues that
// they share, so they need not know of each other. The receiver has the last word, through its Receiver: only a
// window of bytes may be unanswered, and an answer may carry a share of its limit: the operator's cap, or what
// its cores have room for (intake.go).
//
// A Queue says whose turn is next. What is sent, log or snapshot, is package replica's business.
package catchup

import (
	"sync"
	"time"
)

// journal/catching-up.md has the measurements behind these. Rates are bytes a second.
const (
	// target is the queueing that a flow may cause: a transfer may meet it twice, and has 40 ms to spare.
	target = 10 * time.Millisecond
	// The receiver may queue for this many times as long. No majority has to wait for it, and on a busy machine
	// it takes over 10 ms to get a shard, a sync and the shard again, whatever is sent.
	receiverSlack = 4
	// urgentTarget holds while some range cannot commit until the receiver has caught up. More would bring no
	// more bandwidth, and the receiver would take it for an overload and turn its clients away.
	urgentTarget = 30 * time.Millisecond
	// slack is how late answers may be before a flow stops, and how far off an urgent turn may be.
	slack      = 150 * time.Millisecond
	maxAmbient = 200 * time.Millisecond

	minRate, maxRate           = 48 << 10, 1 << 30
	firstRate, firstUrgentRate = 128 << 10, 512 << 10

	// A turn is worth this much time, since live traffic may have to wait behind the whole of it.
	turn     = 4 * time.Millisecond
	minPiece = 1400
	// minWindow may be sent before the receiver has said anything.
	minWindow = 32 << 10
	// sampling is how long a rate is tried for. The lowest queueing seen counts, which leaves out hiccups.
	sampling, minSamples = 50 * time.Millisecond, 4
	// lostAfter is when unanswered bytes are given up for lost.
	lostAfter = 2 * time.Second
	// largeRate is the least at which a value that cannot be cut is charged until it is answered. The answer may be lost.
	largeRate = 1 << 20
	// forgetAfter is how long a rate that is not used stays good.
	forgetAfter = 10 * time.Second
)

// Flow is the way to one receiver. The zero value is ready, and it is safe for concurrent use.
type Flow struct {
	mu    sync.Mutex
	flows []*Stream

	setting
	uncut     *setting // as it was, if the last round ended in a cut
	share     float64  // of the receiver's limit, or zero
	capped    float64  // see Answer.Capped
	roundTrip time.Duration
	// ambient is queueing that stays when the flow is at its slowest, and so is not its doing.
	ambient    time.Duration
	queueing   time.Duration  // in the last round
	guaranteed guaranteedRate // under rate

	paid     time.Duration // when all that has been sent is covered by the rate
	booked   time.Duration // when the last turn that has been promised ends
	urgentAt time.Duration
	// While the flow is urgent, its pace ignores the share. The bytes that are not urgent have kept to it by sharePaid.
	sharePaid time.Duration

	round round
	speed float64 // what it has really sent, smoothed
}

type setting struct {
	rate    float64
	ceiling float64 // the rate that last made a queue, or zero
	calm    int     // rounds since the last cut that were short of bandwidth, with no queue
}

// round is one try of a rate. It ends when the probes of its first 50 ms are back.
type round struct {
	began time.Duration
	bytes int
	// The least queueing that its probes have met.
	onLink, atReceiver time.Duration
	samples            int
}

func (r *round) queueing() time.Duration { return max(r.onLink, r.atReceiver/receiverSlack) }

// Stream is one shard's use of a flow.
type Stream struct {
	flow        *Flow
	turnAt      time.Duration // promised, or zero
	turnEnd     time.Duration
	urgent      bool // its last turn was
	sent, taken int64
	heardAt     time.Duration
}

// NewFlow adds a user of the flow.
func (l *Flow) NewFlow() *Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flows = append(l.flows, &Stream{flow: l})
	return l.flows[len(l.flows)-1]
}

// Allow returns how many bytes to send now, after which the caller must call Sent; or else when to ask
// again. Urgent bytes ignore the cap, and put up with more queueing.
func (f *Stream) Allow(now time.Duration, urgent bool) (bytes int, again time.Duration) {
	l := f.flow
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rate == 0 || now-l.paid > forgetAfter {
		l.setting = setting{rate: firstRate}
		l.uncut = nil
		l.ambient = 0
		l.speed = 0
		l.guaranteed = newGuaranteedRate(now)
		l.paid = now - turn
		l.round = round{began: now}
	}
	if urgent {
		// Under a low cap, what was booked or overdrawn may reach far ahead.
		if !l.urgent(now) {
			l.paid = min(l.paid, now)
			l.booked = 0
			l.rate = max(l.rate, firstUrgentRate)
			l.ceiling = 0
		}
		l.urgentAt = now
		if f.turnAt > now+slack {
			f.turnAt = 0
			l.booked = 0
		}
	}
	f.urgent = urgent
	if !urgent && l.urgent(now) && now < l.sharePaid {
		return 0, min(l.sharePaid, now+slack)
	}
	piece := l.piece(now)
	// The flow before may have overdrawn, as an entry cannot be cut.
	if f.turnAt == 0 || now >= f.turnAt && now < l.paid-turn {
		f.turnAt = max(now, l.paid, l.booked)
		f.turnEnd = f.turnAt + l.cost(now, piece)
		l.booked = f.turnEnd
	}
	if now < f.turnAt {
		return 0, min(f.turnAt, now+slack) // another shard may get the answer that ends an overdraft
	}
	f.turnAt = 0
	if l.booked == f.turnEnd {
		l.booked = 0 // nobody is behind it, so what it leaves unused is not lost
	}
	if l.unanswered(now) >= l.window(now) {
		return 0, now + 2*turn
	}
	return int(piece), 0
}

// Sent records what a turn was used for, which may be more or less than was allowed. The probe must follow it.
func (f *Stream) Sent(now time.Duration, bytes int) Probe {
	l := f.flow
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.sent == f.taken {
		f.heardAt = now
	}
	cost := l.cost(now, float64(bytes))
	own := max(0, cost-l.cost(now, 2*l.piece(now)))
	if own > slack {
		cost = min(cost, max(slack, duration(bytes, largeRate), l.costUnderCap(now, bytes)))
	}
	l.paid = max(l.paid, now-turn) + cost // a turn that is taken a little late is made up for
	if !f.urgent && l.urgent(now) && l.share > 0 {
		l.sharePaid = max(l.sharePaid, now-turn) + duration(bytes, l.share)
	}
	f.sent = f.sent + int64(bytes)
	l.round.bytes = l.round.bytes + bytes
	l.guaranteed.bytes += bytes
	return Probe{At: now, Total: f.sent, Bytes: bytes, Own: own}
}

// Answered takes an answer, which came off the link at arrived. roundTrip is the link's own, without queues.
func (f *Stream) Answered(now, arrived, roundTrip time.Duration, a Answer) {
	l := f.flow
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.Total <= f.taken || a.Total > f.sent || a.At > now {
		return // late, or for an earlier run
	}
	f.taken = a.Total
	f.heardAt = now
	l.share = float64(a.Share)
	l.capped = float64(a.Capped)
	l.roundTrip = roundTrip
	if a.Own > slack {
		l.settleOverdraft(now, a)
	}
	onLink := max(0, arrived-a.At-roundTrip-a.Own-a.Held)
	atReceiver := a.Held - a.Excused
	l.guaranteed.observe(now, a.At, max(onLink, atReceiver/receiverSlack)-l.ambient)
	r := &l.round
	if a.At < r.began {
		return // it tells of an earlier rate
	}
	r.samples++
	if r.samples > 1 {
		onLink = min(onLink, r.onLink)
		atReceiver = min(atReceiver, r.atReceiver)
	}
	r.onLink = onLink
	r.atReceiver = atReceiver
	if a.At >= r.began+sampling && r.samples >= minSamples {
		l.adjust(now)
	}
}

// settleOverdraft follows the answer to a turn that was far larger than the rate allowed, as a value cannot be cut.
// Those bytes have left the link, so to go on paying for them would only leave it idle, perhaps for minutes. The flow
// rests for as long as they took, which leaves live traffic half of the time, and keeps to the receiver's cap.
func (l *Flow) settleOverdraft(now time.Duration, a Answer) {
	took := max(0, now-a.At-l.roundTrip)
	l.paid = max(min(l.paid, now+took), a.At+l.costUnderCap(now, a.Bytes))
	l.booked = 0
	for _, f := range l.flows {
		f.turnAt = 0
	}
}

// Piece returns how many bytes a turn is now worth.
func (l *Flow) Piece(now time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(l.piece(now))
}

// Overdrawn reports whether the flow is silent because it is paying for a large turn.
func (l *Flow) Overdrawn(now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.paid > now+slack
}

// adjust ends a round.
func (l *Flow) adjust(now time.Duration) {
	r := l.round
	limit := target
	if l.urgent(now) {
		limit = max(limit, urgentTarget)
	}
	length := now - r.began
	used := float64(r.bytes) / length.Seconds()
	if r.queueing() < l.ambient {
		l.ambient += (r.queueing() - l.ambient) / 2
	} else if l.rate == minRate {
		// The queue is of others' making, so the cuts that led here say nothing of the link.
		l.ambient = min(r.queueing(), l.queueing, maxAmbient)
		l.ceiling = 0
	}
	uncut := l.uncut
	l.uncut = nil
	switch queueing := r.queueing() - l.ambient; {
	case uncut != nil && queueing < limit:
		l.setting = *uncut // these probes left before the cut could drain much, so that was a hiccup
		if l.queueing-r.queueing() > 2*target {
			l.guaranteed.needed = true
		}
	case queueing > limit && r.queueing() < l.queueing*9/10: // the last cut is at work
	case queueing > limit:
		// Enough less to drain the queue in a few rounds.
		l.uncut = new(l.setting)
		// Only the first of several cuts in a row tells where the link's limit is.
		if l.queueing-l.ambient <= limit || l.ceiling == 0 {
			l.ceiling = l.pace(now)
		}
		l.calm = 0
		l.rate = l.pace(now) * max(0.5, 0.95-0.7*queueing.Seconds()/length.Seconds())
	case used < l.rate/2: // it says nothing of this rate
	case l.ceiling == 0: // it has made no queue yet
		if queueing <= limit/2 {
			l.rate *= 1.3
		}
	case l.rate > 1.15*l.ceiling && queueing <= limit/2: // the ceiling was not the link's
		l.rate *= 1.15
	case l.rate < 0.8*l.ceiling:
		l.rate *= 1.08
	case queueing > limit/2:
		l.rate *= 1.005
	default:
		// Near a rate that has made a queue, creep. The longer that none shows, the more must have changed.
		l.calm++
		l.rate *= 1 + min(max(0.015, 0.01*float64(l.calm-12)), 0.3)
	}
	l.queueing = r.queueing()
	l.rate = min(l.guaranteed.hold(l.rate), maxRate)
	l.speed += (used - l.speed) * min(1, length.Seconds()/2)
	l.round = round{began: now}
}

func (l *Flow) urgent(now time.Duration) bool { return l.urgentAt != 0 && now-l.urgentAt < time.Second }

func (l *Flow) pace(now time.Duration) float64 {
	if l.share > 0 && !l.urgent(now) {
		return min(l.rate, l.share)
	}
	return l.rate
}

func (l *Flow) piece(now time.Duration) float64 { return max(minPiece, l.pace(now)*turn.Seconds()) }

func (l *Flow) cost(now time.Duration, bytes float64) time.Duration {
	return time.Duration(bytes / l.pace(now) * float64(time.Second))
}

// costUnderCap returns how long some bytes take under the receiver's cap, or zero if none applies.
func (l *Flow) costUnderCap(now time.Duration, bytes int) time.Duration {
	if l.capped == 0 || l.urgent(now) {
		return 0
	}
	return duration(bytes, l.capped)
}

func duration(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// window is what stops a flow at once if the receiver stalls, when no answer comes to slow it.
func (l *Flow) window(now time.Duration) int64 {
	return max(minWindow, int64(l.pace(now)*(l.roundTrip+l.ambient+slack).Seconds()))
}

func (l *Flow) unanswered(now time.Duration) (bytes int64) {
	for _, f := range l.flows {
		if f.sent > f.taken && now-f.heardAt > lostAfter {
			f.taken = f.sent
			l.rate = max(minRate, l.rate/2)
			l.calm = 0
			l.guaranteed.rate = min(l.guaranteed.rate, l.rate)
		}
		bytes += f.sent - f.taken
	}
	return bytes
}

// Speed returns the bytes a second that the flow has lately carried, or zero if it is idle.
func (l *Flow) Speed(now time.Duration) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.paid > lostAfter {
		return 0
	}
	return l.speed
}
