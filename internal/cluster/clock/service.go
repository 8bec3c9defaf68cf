package clock

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
)

// Node is a member of the cluster, as gossip describes it.
type Node struct {
	ID      base.NodeID
	Region  string
	Bucket  int  // nodes of one bucket have the same ranges, and so write to each other all the time
	Live    bool // only a live node is given a seat
	Answers bool // it can be a far witness, even if it is leaving and so does not count as live
	Removed bool // it will never be back
}

// Config is what a Service needs of its node.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	// AnyWay is the network for witnesses, which may go round a broken link. If it is nil, they use Network.
	AnyWay host.Network
	// Monotonic is the clock that safety rests on: on a server, the function Monotonic.
	Monotonic func() time.Duration
	// Machine is the same for nodes that would be stopped together, and so are no witnesses for each other.
	Machine uint64
	// NeverStops says that no machine of the cluster is ever stopped with its clock, so that this node need not ask
	// witnesses. That saves each transaction a trip to the second-nearest other machine. It is off by default, since a
	// stop then gives stale reads. See journal/stopped-clocks.md.
	NeverStops bool
	// WitnessAbroad says whether this node takes a witness from another region too, so that it reads nothing stale after
	// all the machines of its region have stood still with their clocks. See journal/witness-in-another-region.md.
	WitnessAbroad AbroadPolicy
	// Gate is the cluster's version. If it is nil, that is the newest.
	Gate *version.Gate
	// Members lists the nodes by id. It must be cheap, and may be stale. It must not need time, and is
	// called with no lock held.
	Members func() []Node
	// Unreached, if it is set, returns the addresses that may hold nodes of which Members knows nothing, and have
	// not answered yet. They can hold up a cold start: see noteUnreached. It is called like Members.
	Unreached func() []string
	// Saved is what Save was last given, or zero on a new node.
	Saved Record
	// Save replaces Saved, atomically, and returns once that is durable. It is called from a task of
	// its own, about every ten seconds, with some 100 bytes.
	Save func(Record) error
	// Recovering says that Saved may be an older copy. The first Save stores that the node is recovering; until then
	// (see WaitSaved) a restart must be in recovery too.
	Recovering bool
	// Outdated, if it is set, is called on finding that the node has run from another copy of its disk since this one
	// was written. That is before Now first answers, and the next Save must make its effects durable too. It must not
	// wait, or call the service.
	Outdated func()
	// Confirmed, if it is set, is called once, before Now first answers. It must not wait, or call the service.
	Confirmed func()
	// Founder makes this node the holder of all five seats of a new cluster. It is ignored once
	// something has been saved.
	Founder bool
	Log     *slog.Logger
}

// Record is what a Service stores. Boots is nil if a version without boots has stored it.
type Record struct{ Servers, Boots []byte }

// Service keeps and tells the time on one node. It is safe for concurrent use.
type Service struct {
	cfg                  Config
	reading              atomic.Pointer[reading]
	earliest, latest     atomic.Int64 // the highest that Now has returned
	steadySince          atomic.Int64
	nextRound, witnessed atomic.Uint64 // moments: see rounds.go
	lacksWitnesses       atomic.Bool
	pollNow, saveNow     host.Signal
	tendNow              host.Signal
	beforeFrame          func() // askBeforeFrame, allocated once

	mu                sync.Mutex
	m                 *machine
	recoveringUnsaved bool
	left              bool // see Leave
	toldConfirmed     bool
	coder             codec.Coder
	rounds            rounds
}

const (
	saveRetry  = time.Second
	checkAgain = 20 * time.Millisecond // for the rare calls that wait
)

// New returns a service that has no time until it is started.
func New(cfg Config) *Service {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.AnyWay == nil {
		cfg.AnyWay = cfg.Network
	}
	var stored durable
	if len(cfg.Saved.Servers) > 0 {
		assert.NoError(codec.Decode(cfg.Saved.Servers, &stored), "reading the time keeper's record")
	}
	if len(cfg.Saved.Boots) > 0 {
		assert.NoError(codec.Decode(cfg.Saved.Boots, &stored.bootRecord), "reading the nodes' boots")
	}
	s := &Service{cfg: cfg, pollNow: cfg.Host.NewSignal(), saveNow: cfg.Host.NewSignal()}
	s.tendNow = cfg.Host.NewSignal()
	s.beforeFrame = s.askBeforeFrame
	s.witnessed.Store(uint64(base.LongAgo))
	s.nextRound.Store(uint64(base.LongAgo) + 1)
	s.rounds.panel.machine = cfg.Machine
	s.rounds.machines = map[base.NodeID]machineOf{}
	s.m = newMachine(cfg.Self, stored)
	s.m.host = cfg.Machine
	if cfg.Recovering {
		s.recoveringUnsaved = true
		s.m.doubtDisk()
	}
	if cfg.Founder && len(cfg.Saved.Servers) == 0 {
		s.m.found(cfg.Monotonic())
	}
	s.reading.Store(&reading{})
	return s
}

// Start starts the service's tasks, which end when ctx is done.
func (s *Service) Start(ctx context.Context) {
	s.cfg.Host.Go(func() { s.tendRounds(ctx) })
	s.cfg.Host.Go(func() {
		for ctx.Err() == nil {
			var period time.Duration
			members := s.cfg.Members()
			unreached := s.unreached()
			s.step(func(now time.Duration) {
				s.rounds.panel.circle = circleOf(s.cfg.Self.Node, members)
				s.rounds.panel.abroad = abroadOf(s.cfg.Self.Node, members)
				s.m.knowsRegions = s.tellsLoansAbroad()
				s.seatPanel(now)
				s.m.noteUnreached(now, members, unreached)
				period = s.m.tick(now, members)
				s.watchRounds(now)
			})
			s.pollNow.Wait(ctx, period)
		}
	})
	s.cfg.Host.Go(func() {
		for ctx.Err() == nil {
			if err := s.save(); err != nil {
				s.cfg.Log.Error("cannot store the time keeper's record", "error", err)
				_ = host.Sleep(ctx, s.cfg.Host, saveRetry) // the loop checks ctx
			} else {
				s.saveNow.Wait(ctx, time.Hour)
			}
		}
	})
}

func (s *Service) tellsLoansAbroad() bool {
	return s.cfg.Gate == nil || s.cfg.Gate.Allows(version.LoansAbroad)
}

func (s *Service) unreached() []string {
	if s.cfg.Unreached == nil {
		return nil
	}
	return s.cfg.Unreached()
}

func (s *Service) save() error {
	s.mu.Lock()
	d, needed := s.m.durable, s.m.durable != s.m.stored
	s.mu.Unlock()
	if !needed {
		return nil
	}
	if err := s.cfg.Save(Record{codec.Append(nil, &d), codec.Append(nil, &d.bootRecord)}); err != nil {
		return err
	}
	s.step(func(now time.Duration) {
		s.recoveringUnsaved = false
		s.m.saved(now, d)
	})
	return nil
}

// step gives the machine one input and carries out the effects.
func (s *Service) step(input func(now time.Duration)) {
	s.mu.Lock()
	if s.left {
		s.mu.Unlock()
		return
	}
	input(s.cfg.Monotonic())
	raise(&s.steadySince, s.m.setbacks.steadySince)
	out := s.m.out
	if out.outdated && s.cfg.Outdated != nil {
		s.cfg.Outdated()
	}
	if s.m.confirmed && !s.toldConfirmed && s.cfg.Confirmed != nil {
		s.toldConfirmed = true
		s.cfg.Confirmed()
	}
	if out.newReading {
		r := s.m.reading
		s.reading.Store(&r)
	}
	for i := range out.sends {
		if msg := &out.sends[i].message; msg.fitsOlderForm() {
			msg.Code(s.beginMessage(messageTag))
		} else {
			(*loanMessage)(msg).Code(s.beginMessage(loanMessageTag))
		}
		s.sendMessage(s.cfg.Network, out.sends[i].to, host.Control)
	}
	s.m.out = effects{sends: out.sends[:0]}
	unsaved := s.m.durable != s.m.stored
	s.mu.Unlock()

	if out.lostTime != 0 {
		s.cfg.Log.Error("this machine's clock has lost time, as when a virtual machine is paused; "+
			"the node stops serving until it has the time anew", "at_least", out.lostTime)
	}
	if out.pollNow {
		s.pollNow.Notify()
	}
	if unsaved {
		s.saveNow.Notify()
	}
	for _, note := range out.notes {
		s.cfg.Log.Info(note)
	}
}

// beginMessage returns the coder for what follows a tag. The caller holds s.mu.
func (s *Service) beginMessage(t tag) *codec.Coder {
	s.coder.Reset()
	codec.Uint(&s.coder, &t)
	return &s.coder
}

// sendMessage sends what has been coded since beginMessage.
func (s *Service) sendMessage(by host.Network, to base.NodeID, class host.Class) {
	by.Send(to, class, host.ClockPort, s.coder.Written())
}

// Receive takes a message for host.ClockPort. It does not wait.
func (s *Service) Receive(from base.Process, data []byte) {
	if err := s.receive(from, data); err != nil {
		s.cfg.Log.Warn("dropped a message about time", "from", from.Node, "error", err)
	}
}

// roundDecoder is the memory in which a question or an answer is read. Both parts would escape from a stack.
type roundDecoder struct {
	coder  codec.Coder
	answer timeAnswer
}

var roundDecoders = sync.Pool{New: func() any { return new(roundDecoder) }}

func newRoundDecoder(data []byte) *roundDecoder {
	d := roundDecoders.Get().(*roundDecoder)
	d.coder = *codec.Reader(data)
	return d
}

func (d *roundDecoder) free() {
	*d = roundDecoder{}
	roundDecoders.Put(d)
}

func (s *Service) receive(from base.Process, data []byte) (err error) {
	if len(data) == 0 {
		return errUnknownTag
	}
	switch kind := tag(data[0]); kind {
	case messageTag, loanMessageTag:
		var msg message
		if kind == messageTag {
			err = codec.Decode(data[1:], &msg)
		} else {
			err = codec.Decode(data[1:], (*loanMessage)(&msg))
		}
		if err == nil {
			s.step(func(now time.Duration) {
				s.rounds.panel.hearFrom(from)
				s.m.receive(now, from, &msg)
			})
		}
	case questionTag:
		d := newRoundDecoder(data[1:])
		defer d.free()
		d.answer.timeQuestion.Code(&d.coder)
		if err = d.coder.Finish(); err == nil {
			s.testify(from.Node, d.answer.timeQuestion)
		}
	case answerTag, loanAnswerTag:
		d := newRoundDecoder(data[1:])
		defer d.free()
		d.answer.knowsRegions = kind == loanAnswerTag
		d.answer.Code(&d.coder)
		if err = d.coder.Finish(); err == nil {
			s.takeTestimony(from, d.answer)
		}
	case farewellTag:
		var farewell timeAnswer
		if err = codec.Decode(data[1:], &farewell); err == nil {
			s.takeFarewell(from, farewell)
		}
	default:
		err = errUnknownTag
	}
	return err
}

var errUnknownTag = errors.New("it is of no known kind")

// Now returns the cluster's time, or false while this node has none. Neither end of the interval
// ever moves back. It takes no lock.
func (s *Service) Now() (base.Interval, bool) {
	r := s.reading.Load() // first, so that the clock is not older than the reading
	t, ok := r.at(s.cfg.Monotonic())
	if !ok {
		return base.Interval{}, false
	}
	t.Earliest = raise(&s.earliest, t.Earliest)
	// Another task may have raised earliest from a later reading of the clock.
	t.Latest = raise(&s.latest, max(t.Latest, t.Earliest))
	return t, true
}

// Past implements base.SharedClock.
func (s *Service) Past() base.Timestamp { return base.Timestamp(s.earliest.Load()) }

func raise(highest *atomic.Int64, t base.Timestamp) base.Timestamp {
	for {
		old := highest.Load()
		if old >= int64(t) || highest.CompareAndSwap(old, int64(t)) {
			return max(t, base.Timestamp(old))
		}
	}
}

// Status describes the time servers as this node sees them.
func (s *Service) Status() Status {
	members := s.cfg.Members()
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.m.status(s.cfg.Monotonic(), members)
	s.describeWitnesses(&status)
	return status
}

// WaitSaved returns once the note of recovery that the service started with, if any, is stored. A node calls it
// after Start, and before it does anything that would make its next start look free of recovery.
func (s *Service) WaitSaved(ctx context.Context) error {
	return s.await(ctx, func(time.Duration) bool { return !s.recoveringUnsaved })
}

// Errors of Witness, Force and GiveUpSeats.
var (
	ErrUnwitnessed = errors.New("this node reaches too few of those that order transactions")
	ErrTimeRuns    = errors.New("the cluster's time is running, so there is nothing to force")
	ErrLastNode    = errors.New("no other node can take over keeping the cluster's time")
)

// Force restarts time from the nodes that this one can reach, taking the seats of the others. It
// returns at once, and time follows within seconds. Call it on one node, and only when the missing
// holders are gone for good: if three of them still run somewhere, there will be two times.
func (s *Service) Force() (err error) {
	s.step(func(now time.Duration) {
		if s.m.running(now) || s.m.views.where(now, func(v *view) bool { return v.reply.running }) != 0 {
			err = ErrTimeRuns
			return
		}
		s.m.cold = coldStart{forced: true, proposeAt: now + expiry}
		s.m.out.pollNow = true
	})
	return err
}

// GiveUpSeats gives up this node's seats for good, and returns once their successors have inherited, which takes
// some seconds. The node must keep running until then. A node that will be back need not retire.
func (s *Service) GiveUpSeats(ctx context.Context) error {
	if !hasSuccessor(s.cfg.Self.Node, s.cfg.Members()) {
		return ErrLastNode
	}
	return s.await(ctx, func(time.Duration) bool {
		s.m.leaving = true
		return s.m.retired()
	})
}

func (s *Service) await(ctx context.Context, done func(now time.Duration) bool) error {
	for {
		s.mu.Lock()
		ok := done(s.cfg.Monotonic())
		s.mu.Unlock()
		if ok {
			return nil
		}
		if err := host.Sleep(ctx, s.cfg.Host, checkAgain); err != nil {
			return err
		}
	}
}
