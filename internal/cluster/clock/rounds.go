package clock

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// A node asks its witnesses in numbered rounds, and a base.Moment is the number of the next round to leave. So it needs
// no clock to say what came after what. All who wait share a round, and one that ends stands for all before it.
//
// A search is a round that goes to many nodes. Those that end it, and the next to answer, get the rounds that follow.
// With that spare one, the loss of a witness holds nobody up.

const (
	// A round leaves once the last has ended, or else a little after that left: roundsPerTrip in a trip, and no more
	// often than roundGap. That bounds the wait for a round, and sends fewer as an overload makes the trips longer.
	roundGap, roundsPerTrip = 4 * time.Millisecond, 8
	// A trip to witnesses in other regions is long without any overload. While a region is away it can take 130 ms, and an
	// eighth of that would use half of what the network leaves of a commit's 300 ms.
	roundsPerFarTrip = 32
	// A node that is asking searches every searchEvery, in case a nearer witness has come.
	searchEvery = time.Second
	// It also searches when a round is late. These gaps hold each time server to 2,000 searches a second.
	searchGap, searchGapPerNode = 50 * time.Millisecond, 500 * time.Microsecond
	// witnessTimeout is the same as for a range that does not answer.
	witnessTimeout = 10 * time.Second
	// A node lacks witnesses once no round has ended for stuckAfter. A borrower that has stopped hearing has its time for
	// one expiry, and its last loan lasts another.
	stuckAfter = 2*outlastExpiry + time.Second
	// keptWaiters bounds the waiters whose memory is used again. It is 10,000 a second over a trip of 100 ms.
	keptWaiters = 1024
)

// rounds is a node's state as one that asks. Service.mu guards it.
type rounds struct {
	panel     panel
	open      []round // the oldest first
	witnesses []base.NodeID
	paired    bool          // the first two of those are enough, and the first is in another region: see pairing.go
	sought    base.Moment   // the search that found them, until it has found the spare one too
	trip      time.Duration // that the last round took
	sharing   sharing
	machines  map[base.NodeID]machineOf // of the nodes that would do as witnesses, by their last answers
	stranger  base.NodeID               // one that a commit would have had attest, had it been among those; or zero

	askedAt, searchedAt time.Duration
	searches            int
	stuckSince          time.Duration // when the first round left that no round has ended after, or zero

	waiters, unused []*waiter
	wanted          base.Moment   // the latest that any has waited for
	guardedThrough  base.Moment   // see GuardNextRound
	tendAt          time.Duration // when the task next looks, or zero if it waits to be told
	stopped         bool
}

type round struct {
	number   base.Moment
	askedAt  time.Duration
	slack    time.Duration // see slackOf
	searches bool
	shared   bool
	answers  []testimony
}

// A waiter is a call of Witness. It has no timer of its own.
type waiter struct {
	moment   base.Moment
	giveUpAt time.Duration
	signal   host.Signal
	released atomic.Bool
}

// Moment implements base.WitnessedClock.
func (s *Service) Moment() base.Moment { return base.Moment(s.nextRound.Load()) }

// Witnessed implements base.WitnessedClock.
func (s *Service) Witnessed(moment base.Moment) bool {
	return s.cfg.NeverStops || moment <= base.Moment(s.witnessed.Load())
}

// SteadySince implements base.WitnessedClock.
func (s *Service) SteadySince() base.Timestamp { return base.Timestamp(s.steadySince.Load()) }

// Witness implements base.WitnessedClock. It fails with ctx's error or ErrUnwitnessed.
func (s *Service) Witness(ctx context.Context, moment base.Moment) error {
	if s.Witnessed(moment) {
		return nil
	}
	w := s.addWaiter(moment)
	for !w.released.Load() && ctx.Err() == nil {
		w.signal.Wait(ctx, host.Forever)
	}
	s.removeWaiter(w)
	if s.Witnessed(moment) {
		return nil
	} else if err := ctx.Err(); err != nil {
		return err
	}
	return ErrUnwitnessed
}

func (s *Service) addWaiter(moment base.Moment) (w *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rounds
	if last := len(r.unused) - 1; last >= 0 {
		w = r.unused[last]
		r.unused = r.unused[:last]
	} else {
		w = &waiter{signal: s.cfg.Host.NewSignal()}
	}
	now := s.cfg.Monotonic()
	*w = waiter{moment: moment, giveUpAt: now + witnessTimeout, signal: w.signal}
	if r.stopped || s.Witnessed(moment) {
		w.released.Store(true)
		return w
	}
	r.waiters = append(r.waiters, w)
	r.wanted = max(r.wanted, moment)
	s.askIfDue(now)
	return w
}

func (s *Service) removeWaiter(w *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rounds
	if !w.released.Load() {
		r.waiters = slices.DeleteFunc(r.waiters, func(other *waiter) bool { return other == w })
	}
	if len(r.unused) < keptWaiters {
		r.unused = append(r.unused, w)
	}
}

// release ends the wait of those that are picked.
func (r *rounds) release(pick func(*waiter) bool) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		if pick(w) {
			w.released.Store(true)
			w.signal.Notify()
		}
		return w.released.Load()
	})
}

// askIfDue sends a round if one is due, and sees to it that the task looks when the next is.
func (s *Service) askIfDue(now time.Duration) {
	r := &s.rounds
	if len(r.waiters) > 0 && s.asksWithNextFrame(now) {
		s.tendBy(r.sharing.frameDue)
		return
	}
	if len(r.waiters) > 0 && (now >= s.nextRoundAt() || s.mayOverlap(now)) {
		s.ask(now)
	}
	if len(r.waiters) > 0 {
		s.tendBy(s.nextRoundAt())
	}
}

// mayOverlap reports whether somebody waits for a round that would cost no frame. No timer is set for such a one.
func (s *Service) mayOverlap(now time.Duration) bool {
	r := &s.rounds
	sharedLast := len(r.open) > 0 && r.open[len(r.open)-1].shared && r.sharing.works(now)
	return sharedLast && r.wanted >= s.Moment() && now >= r.askedAt+max(sharedRoundGap, r.trip/roundsPerTrip)
}

// nextRoundAt returns when a round is due, given that somebody waits.
func (s *Service) nextRoundAt() time.Duration {
	r := &s.rounds
	switch {
	case len(r.open) == 0:
		return 0
	case r.open[len(r.open)-1].shared && !r.sharing.works(r.askedAt): // a trial, which probably fails
		return r.askedAt + roundGap
	case r.wanted >= s.Moment():
		return min(r.askedAt+r.gap(), r.lateAt())
	}
	return r.lateAt()
}

// gap returns how long after a round that is still open the next may leave.
func (r *rounds) gap() time.Duration {
	if len(r.panel.neighbours) < 2 {
		return max(roundGap, r.trip/roundsPerFarTrip)
	}
	return max(roundGap, r.trip/roundsPerTrip)
}

// lateAt returns from when the oldest open round calls for a search.
func (r *rounds) lateAt() time.Duration {
	gap := max(searchGap, time.Duration(r.panel.others)*searchGapPerNode)
	return max(r.open[0].askedAt+r.trip*5/4+r.open[0].slack, r.searchedAt+gap)
}

func (s *Service) ask(now time.Duration) {
	r := &s.rounds
	isStuck := len(r.witnesses) == 0 || len(r.open) > 0 && now >= r.lateAt()
	searches := isStuck || now >= r.searchedAt+searchEvery
	number := base.Moment(s.nextRound.Add(1) - 1)
	r.askedAt = now
	r.stuckSince = cmp.Or(r.stuckSince, now)
	r.sharing.frameDue = 0
	shared := !searches && (r.paired || r.panel.areNeighbours(r.witnesses)) && r.sharing.begin(now)
	r.open = append(r.open, round{number: number, askedAt: now, slack: s.slackOf(shared), searches: searches, shared: shared})
	if s.tryToEnd(now, len(r.open)-1) { // a node that is alone needs no answer
		return
	}
	asked := r.witnesses
	if searches {
		r.searchedAt = now
		r.searches++
		asked = r.whomToSearch(isStuck, int(s.cfg.Self.Node)+r.searches)
		if r.stranger != 0 {
			asked, r.stranger = appendNew(asked, r.stranger), 0
		}
	}
	question := timeQuestion{run: s.cfg.Self.Incarnation, round: number, shared: shared}
	class := question.class()
	for i, node := range asked {
		question.shared = shared && (i > 0 || !r.paired) // all wait for the far witness's answer, so it waits for no beat
		question.Code(s.beginMessage(questionTag))
		s.sendMessage(s.cfg.AnyWay, node, class)
	}
}

// whomToSearch returns whom a search asks. One that only looks for nearer witnesses spares the time servers if it can.
func (r *rounds) whomToSearch(isStuck bool, turn int) []base.NodeID {
	switch {
	case !isStuck && r.paired:
		return r.panel.someNeighbours(appendNew(slices.Clone(r.panel.abroad.asked), r.witnesses[1]), turn)
	case !isStuck && r.panel.isAmongMany(r.witnesses):
		return r.panel.someNeighbours(slices.Clone(r.witnesses), turn)
	}
	return r.panel.candidates(slices.Clone(r.witnesses), turn)
}

// seatPanel brings up to date who must answer.
func (s *Service) seatPanel(now time.Duration) {
	r := &s.rounds
	r.panel.seat(now, s.m)
	r.panel.guarded = s.isGuarded() || !s.Witnessed(r.guardedThrough)
}

// tryToEnd ends an open round, and all before it, if its answers are enough.
func (s *Service) tryToEnd(now time.Duration, i int) bool {
	r := &s.rounds
	s.seatPanel(now)
	own, hasTime := s.Now()
	if !hasTime {
		return false
	}
	var room [8]testimony
	counting := room[:0]
	for _, t := range r.open[i].answers {
		if wait := min(t.latest.Sub(own.Latest)-maxRaise, t.arrivedAt+raiseAfter-now); wait > 0 {
			s.tendBy(now + max(wait, roundGap))
		} else {
			counting = append(counting, t)
		}
	}
	self := testimony{timeAnswer: s.ownAnswer(own.Latest), from: s.cfg.Self.Node, process: s.cfg.Self.Incarnation}
	needed, enough := r.panel.choose(self, counting)
	if enough && r.panel.needsFourthNode(self, counting[:needed]) {
		needed, enough = len(counting), r.panel.hasAllOfFour(counting)
	}
	if !enough || r.panel.awaitsLoan(self, counting[:needed]) {
		return false
	}
	ended := r.open[i]
	if ended.searches {
		r.witnesses = r.witnesses[:0]
		r.sought = ended.number
	}
	for _, t := range counting[:needed] {
		if ended.searches || !r.paired { // or one that a search has dropped would come back with a round that was under way
			r.witnesses = appendNew(r.witnesses, t.from)
		}
		own.Latest = raise(&s.latest, t.latest)
	}
	if ended.searches {
		s.keepToPair(now, self, counting[:needed])
	}
	raise(&s.steadySince, r.panel.steadySince(counting[:needed], own.Latest))
	if r.panel.others > 0 { // this node may be the only one that has not stopped
		raise(&s.steadySince, self.steadySince)
	}
	r.stuckSince = 0
	s.witnessed.Store(uint64(ended.number))
	r.trip = now - ended.askedAt
	r.sharing.end(&ended, r.trip)
	r.open = slices.Delete(r.open, 0, i+1)
	r.release(func(w *waiter) bool { return w.moment <= ended.number })
	return true
}

// ownAnswer returns what this node knows as a witness with some Latest.
func (s *Service) ownAnswer(latest base.Timestamp) timeAnswer {
	m := s.m
	answer := timeAnswer{
		machine: s.cfg.Machine, latest: latest, steadySince: max(m.setbacks.steadySince, m.setbacks.watchedFrom),
		loans: m.loans, knowsRegions: true, lentAbroad: m.loansAbroad.until, unproven: m.isUnproven(latest),
	}
	if end := m.setbacks.earlierLoansEnd(); end > answer.steadySince && m.otherRegionKeepsTime() {
		answer.steadySince = min(end, latest)
	}
	answer.steadySince = max(answer.steadySince, min(m.newUntil(), latest))
	return answer
}

// testify answers another node's question.
func (s *Service) testify(to base.NodeID, question timeQuestion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, hasTime := s.Now()
	past := s.Past()
	answer := s.ownAnswer(max(base.Timestamp(s.latest.Load()), past))
	answer.timeQuestion = question
	answer.hasTime = hasTime
	answer.past = past
	answer.knowsRegions = s.m.knowsRegions
	answer.Code(s.beginMessage(answer.tag()))
	s.sendMessage(s.cfg.AnyWay, to, question.class())
}

// takeTestimony takes the answer to one of this node's questions.
func (s *Service) takeTestimony(sender base.Process, answer timeAnswer) {
	from := sender.Node
	s.NotePast(answer.past)
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rounds
	if !answer.shared { // as the answers to searches are, which reach every neighbour in turn
		s.noteMachine(sender, &answer)
	}
	i := slices.IndexFunc(r.open, func(open round) bool { return open.number == answer.round })
	// A far one would only burden a time server, with the rounds of every region that has just three nodes.
	if answer.round == r.sought && s.cfg.Monotonic() < r.searchedAt+3*r.trip+roundGap {
		r.witnesses = appendNew(r.witnesses, from)
		r.sought = 0
	}
	if i < 0 || answer.run != s.cfg.Self.Incarnation {
		return
	}
	now := s.cfg.Monotonic()
	r.open[i].answers = append(r.open[i].answers, testimony{answer, from, sender.Incarnation, now})
	if s.tryToEnd(now, i) {
		s.askIfDue(now)
	}
}

// DismissWaiters fails the calls of Witness that have waited for some time, if there are any and dismiss agrees. That is
// told how many wait, and is called with no lock held.
func (s *Service) DismissWaiters(after time.Duration, dismiss func(waiting int) bool) {
	s.mu.Lock()
	due := s.cfg.Monotonic() + witnessTimeout - after
	waiters := s.rounds.waiters
	waiting, anyIsDue := len(waiters), len(waiters) > 0 && waiters[0].giveUpAt <= due
	s.mu.Unlock()
	if !anyIsDue || !dismiss(waiting) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.release(func(w *waiter) bool { return w.giveUpAt <= due })
}

// LacksWitnesses reports whether this node's rounds have long gone without enough answers, so that it can serve nothing.
func (s *Service) LacksWitnesses() bool { return s.lacksWitnesses.Load() }

// watchRounds notes whether rounds are stuck. It then goes on asking, since no client may come to a node that says so.
func (s *Service) watchRounds(now time.Duration) {
	r := &s.rounds
	if _, hasTime := s.Now(); !hasTime {
		r.stuckSince = 0 // the node has another reason, and its witnesses get their time to answer once that is gone
	}
	if r.stuckSince != 0 && len(r.waiters) == 0 && now >= r.askedAt+searchEvery {
		s.tend(now)
		s.ask(now)
	}
	s.lacksWitnesses.Store(r.stuckSince != 0 && now >= r.stuckSince+stuckAfter)
}

// tendBy has the task look at the rounds no later than at some time.
func (s *Service) tendBy(at time.Duration) {
	if r := &s.rounds; r.tendAt == 0 || at < r.tendAt {
		r.tendAt = at
		s.tendNow.Notify()
	}
}

// tendRounds is the task that does what no message or caller brings about, until ctx is done.
func (s *Service) tendRounds(ctx context.Context) {
	for ctx.Err() == nil {
		s.tendNow.Wait(ctx, s.tendIfDue())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.stopped = true
	s.rounds.release(func(*waiter) bool { return true })
}

// tendIfDue returns how long the task may wait.
func (s *Service) tendIfDue() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rounds
	now := s.cfg.Monotonic()
	if r.tendAt != 0 && now >= r.tendAt {
		r.tendAt = 0
		s.tend(now)
	}
	if r.tendAt == 0 {
		return host.Forever
	}
	return r.tendAt - now
}

func (s *Service) tend(now time.Duration) {
	r := &s.rounds
	for i := len(r.open) - 1; i >= 0; i-- {
		if s.tryToEnd(now, i) {
			break
		}
	}
	r.release(func(w *waiter) bool { return now >= w.giveUpAt })
	r.open = slices.DeleteFunc(r.open, func(open round) bool { return now >= open.askedAt+expiry })
	s.askIfDue(now)
}
