package repair

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

const (
	// PollAfter is how long a replica in recovery gives a leader to vouch for it, and then a poll to finish.
	PollAfter = time.Second
	// RecoveryProofTimeout is how long a leader that keeps calling can put a poll off. It may be unable to commit
	// without this replica.
	RecoveryProofTimeout = 5 * time.Second
	// campaignAfterRecovery gives the leader that ended a replica's recovery the time to bind it.
	campaignAfterRecovery = 600 * time.Millisecond
	// maxOldDisks is how many of a range's replicas may have lost state at once.
	maxOldDisks = placement.Copies / 2
)

// diskRecovery is a disk's last start in recovery, kept as a note in its log.
type diskRecovery struct {
	id atomic.Uint64 // zero if there has been none
	// since is the node's Latest at some moment after that start, or zero until it has had time.
	since atomic.Int64
}

const recoveryNote = "doubt"

func (d *diskRecovery) load(cfg *config.Config) {
	if cfg.Recovering {
		d.begin(cfg)
	} else if note := cfg.Log.Note(recoveryNote); note != nil {
		d.id.Store(binary.BigEndian.Uint64(note))
		d.since.Store(int64(binary.BigEndian.Uint64(note[8:])))
	}
}

func (d *diskRecovery) begin(cfg *config.Config) {
	d.since.Store(0)
	d.id.Store(cfg.Host.Random() | 1)
	d.save(cfg.Log)
}

func (d *diskRecovery) save(log *raftlog.Log) {
	note := binary.BigEndian.AppendUint64(nil, d.id.Load())
	log.SetNote(recoveryNote, binary.BigEndian.AppendUint64(note, uint64(d.since.Load())))
}

// DateRecovery takes the node's time, once it has that.
func (n *Node) DateRecovery(latest base.Timestamp) {
	if d := &n.disk; d.id.Load() != 0 && d.since.CompareAndSwap(0, int64(latest)) {
		d.save(n.cfg.Log)
		n.syncer.Soon()
	}
}

// Spares reports whether a replica may take part: it has been cleared since that start, or was born after it.
func (s *Shard) Spares(r Replica) bool {
	d := &s.node.disk
	since := base.Timestamp(d.since.Load())
	return r.Log().State().Trusted == d.id.Load() || since != 0 && r.State().JoinedAt(r.ID()) > since
}

// recovery is the state of a replica whose disk may be an older copy. It may have forgotten a vote or an
// entry that it acknowledged, so it does neither until one of two things has shown it the most that it
// can have forgotten:
//
//   - a leader commits a new entry without it, which nothing older can then overrule; or
//   - it asks every other voter how far it has got, twice, with no restart in between.
//
// Either gives it a term, in which it will not vote, and a minimum electable log: it will elect no log that ends below
// that.
type recovery struct {
	reportAt, pollAt time.Duration
	pollBy           time.Duration // once it has confessed
	replayed         bool          // see ReplayCommitted

	own *directory.Descriptor // see newestMembers
	// The voters of the newest descriptors that it has heard of.
	generation uint64
	voters     []directory.ReplicaID

	nonce   uint64
	round   int
	runs    map[directory.ReplicaID]uint32
	waiting []directory.ReplicaID
	term    uint64
	best    raftlog.Position
	learned raftlog.Position // the most that a learner has, in a first round
	backed  bool             // another voter has answered with a log: see behind.go
	waived  bool             // it does without a voter, on an operator's word

	hindsight hindsight // of all that have answered, if so
}

// clearedTerm returns the term that a finished poll gives. After a waiver, that is far above any that the missing voters
// can have reached, so they can tell the range's new log from their own: see Contradicts.
func (d *recovery) clearedTerm() uint64 {
	if d.waived {
		return d.term + Leap
	}
	return d.term
}

// BeginRecovery puts a range's replica in recovery. Its Raft group must not be running.
func (s *Shard) BeginRecovery(id base.RangeID) {
	if log := s.Config.Log.Group(id); s.Config.Behind && log.State().Trusted != s.node.disk.id.Load() {
		markBehind(log)
	}
	s.recoveries[id] = &recovery{}
	s.Count.Recovering.Add(1)
}

func (s *Shard) endRecovery(id base.RangeID) {
	if s.Recovering(id) {
		delete(s.recoveries, id)
		s.Count.Recovering.Add(-1)
	}
}

// Recovering reports whether a range's replica is in recovery. It costs next to nothing while none is.
func (s *Shard) Recovering(id base.RangeID) bool {
	return len(s.recoveries) > 0 && s.recoveries[id] != nil
}

// recoveryOf returns nil unless the replica is in recovery.
func (s *Shard) recoveryOf(r Replica) *recovery { return s.recoveries[rangeOf(r)] }

// ReportRecovering answers a leader.
func (s *Shard) ReportRecovering(r Replica, m *wire.Message) {
	if d, now := s.recoveryOf(r), s.Loop.Now; now >= d.reportAt {
		d.pollBy = cmp.Or(d.pollBy, now+RecoveryProofTimeout)
		d.reportAt, d.pollAt = now+200*time.Millisecond, min(now+2*PollAfter, d.pollBy)
		s.send(m.Answer(wire.RecoveryReport))
	}
}

// OnRecoveryProof takes a leader's word that it has committed an entry without the replica.
func (s *Shard) OnRecoveryProof(r Replica, m *wire.Message) {
	if s.recoveryOf(r) != nil && m.Nonce == uint64(s.Config.Self.Incarnation) {
		s.finishRecovery(r, m.Term, raftlog.Position{Term: m.Term, Index: m.Index})
	}
}

// A replica that is older than the last reboot starts in recovery, even if it is not on this disk yet. On a full disk
// it is started only once its range cannot do without it, when there is no majority left to vouch for it. So it asks
// for a proof beforehand, and keeps that in its log.

// NeedsEarlyProof reports whether a replica that is not here should ask for one.
func (s *Shard) NeedsEarlyProof(id base.RangeID, replica directory.ReplicaID) bool {
	if !s.Storage.Full.Load() {
		return false
	}
	hard := s.Config.Log.Group(id).State()
	return hard.Trusted != s.node.disk.id.Load() && !hard.Destroyed &&
		(hard.Replica == 0 || hard.Replica == uint64(replica))
}

// OnEarlyProof is OnRecoveryProof for a replica that is not here.
func (s *Shard) OnEarlyProof(m *wire.Message) {
	if m.Nonce == uint64(s.Config.Self.Incarnation) && s.NeedsEarlyProof(m.Range, m.Receiver()) {
		probe.Hit("a replica is vouched for before it exists")
		s.trust(s.Config.Log.Group(m.Range), m.Receiver(), m.Term, raftlog.Position{Term: m.Term, Index: m.Index})
	}
}

// trust notes in a replica's log that it has been cleared.
func (s *Shard) trust(log *raftlog.Group, id directory.ReplicaID, term uint64, floor raftlog.Position) {
	hard := log.State()
	if term > hard.Term || hard.Vote == 0 {
		hard.Term, hard.Vote = max(term, hard.Term), uint64(id)
	}
	hard.Replica = uint64(id)
	hard.MinElectableTerm = floor.Term
	hard.MinElectableIndex = floor.Index
	hard.Trusted = s.node.disk.id.Load()
	log.SetState(hard)
}

func (s *Shard) finishRecovery(r Replica, term uint64, floor raftlog.Position) {
	if floor.Index < overtakenIndex && s.mayHaveForked(r) {
		s.startOver(r)
		return
	}
	probe.Hit("a replica in doubt is shown to be current")
	s.trust(r.Log(), r.ID(), term, floor)
	s.endRecovery(rangeOf(r))
	r.Raft().Start()
	r.TickIn(campaignAfterRecovery)
}

// RestartRecovery is for a replica whose minimum electable log may be what keeps its range from electing anyone. The
// entry that set it may never have been committed, and have been lost since; a new poll shows what the logs hold now.
func (s *Shard) RestartRecovery(r Replica) {
	if s.isHalfOfAFork(r) {
		s.startOver(r)
		return
	} else if isBehind(r.Log()) {
		s.anyBehind = true
		return // only an operator can help
	} else if o := s.node.order.Load(); isBarred(r.Log()) && o != nil && s.Loop.Now < o.Until {
		return // a bid is under way
	}
	if slices.ContainsFunc(r.State().Descriptor.Replicas, func(other directory.Replica) bool {
		return other.Role != directory.Learner && s.awaited(other.ID.Node())
	}) {
		return
	}
	r.Raft().Stop()
	s.BeginRecovery(rangeOf(r))
	s.recoveryOf(r).pollAt = s.Loop.Now
	r.AwaitLeader()
	r.TickIn(0)
}

// MinElectableLog returns the log below which a replica elects nobody, which its recovery has set.
func MinElectableLog(hard raftlog.State) raftlog.Position {
	return raftlog.Position{Term: hard.MinElectableTerm, Index: hard.MinElectableIndex}
}

// TickRecovery is the tick of a replica in recovery.
func (s *Shard) TickRecovery(r Replica) {
	d := s.recoveryOf(r)
	if d.pollAt == 0 {
		d.pollAt = s.Loop.Now + PollAfter
	}
	if !d.replayed {
		s.ReplayCommitted(r)
	}
	if r.Gone() || s.Unconfirmed {
		return
	}
	if s.Loop.Now >= d.pollAt && (r.Hushed() || s.hasJustLostAVoter(r)) {
		d.pollAt = s.Loop.Now + PollAfter/2 + s.Loop.Jitter(PollAfter/2)
	}
	if s.Loop.Now >= d.pollAt {
		mayAnswer := func(id directory.ReplicaID) bool { return !s.awaited(id.Node()) }
		if len(d.waiting) > 0 && !slices.ContainsFunc(d.waiting, mayAnswer) {
			return // no poll can finish until a node comes back
		}
		*d = recovery{
			pollAt: s.Loop.Now + 2*PollAfter, replayed: true, own: d.own, runs: map[directory.ReplicaID]uint32{},
			best: r.Log().Last(),
		}
		d.widen(s.newestMembers(r))
		s.startPoll(r, 1)
	}
	r.TickIn(d.pollAt - s.Loop.Now)
}

// ReplayCommitted applies what the log knows to be committed, which is as true on an old disk as on any. The halves of
// its splits can then be cleared beside it, and not one generation after another.
func (s *Shard) ReplayCommitted(r Replica) {
	s.recoveryOf(r).replayed = true
	if r.Wiped() || r.Log().State().Commit <= r.State().Applied {
		return
	}
	r.Raft().Start()
	r.Raft().Process()
	// A merge waits a moment for its keys. A snapshot in its place could skip a split whose half has no other voter.
	if !r.Gone() && r.Stalled() {
		r.ApplyPending()
	}
	r.Raft().Stop()
}

// hasJustLostAVoter reports whether a poll had better wait. It could hardly finish without that voter, and thousands
// of them would compete with the failover.
func (s *Shard) hasJustLostAVoter(r Replica) bool {
	return slices.ContainsFunc(r.State().Descriptor.Replicas, func(other directory.Replica) bool {
		peer := s.Peers.View.Peers[other.ID.Node()]
		return other.Role == directory.Voter && peers.LostWithin(peer, s.Loop.Now, peers.FailoverTime)
	})
}

// awaited reports whether a node is down, and may yet be back.
func (s *Shard) awaited(node base.NodeID) bool {
	return !s.Peers.Live(node) && !s.writtenOff(node) && !s.Peers.Removed(node)
}

// ignoresSkipped reports whether this node knows of the removals that a poll relies on. A removed node may still
// run, and could otherwise commit an entry with this one and with an acknowledgement that the poller has forgotten.
func (s *Shard) ignoresSkipped(poll *wire.Message) bool {
	var skipped wire.NodeList
	if len(poll.Body) > 0 && codec.Decode(poll.Body, &skipped) != nil {
		return false
	}
	return !slices.ContainsFunc(skipped, func(node base.NodeID) bool { return !s.Peers.Removed(node) })
}

// newestMembers is worked out only once while the replica is in recovery, as its log then stands still.
func (s *Shard) newestMembers(r Replica) *directory.Descriptor {
	d := s.recoveryOf(r)
	if d == nil {
		return newestMembers(r.Log(), r.State().Descriptor, r.State().Applied, r.Log().LastIndex())
	} else if d.own == nil {
		d.own = newestMembers(r.Log(), r.State().Descriptor, r.State().Applied, r.Log().LastIndex())
	}
	return d.own
}

// newestMembers returns a descriptor with every voter that a log may have relied on. The applied one will not do:
// a restart goes back to the last checkpoint, since when the range may have moved to other nodes.
//
// Of the changes in a log, all but the last are committed. Only leaving a joint configuration drops voters, so
// only that one must be known to be.
func newestMembers(log *raftlog.Group, newest *directory.Descriptor, applied, through uint64) *directory.Descriptor {
	for next := max(applied+1, log.FirstIndex()); next <= through; {
		entries, err := log.Entries(next, through+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		for _, e := range entries {
			if e.Type != raftpb.EntryConfChangeV2 {
				continue
			}
			if d := storage.CommandOf(&e).Descriptors[0]; newest == nil || !newest.Joint() ||
				e.Index <= log.State().Commit {
				newest = d
			}
		}
		next += uint64(len(entries))
	}
	return newest
}

// widen takes in a descriptor, and reports whether that changes who must be polled. Two of one generation are
// rival proposals, of which either may have been committed.
func (d *recovery) widen(by *directory.Descriptor) (changed bool) {
	if by == nil || by.Generation < d.generation {
		return false
	}
	before := d.voters
	if by.Generation > d.generation {
		d.generation = by.Generation
		d.voters = nil
	}
	for _, member := range by.Replicas {
		if member.Role != directory.Learner && !slices.Contains(d.voters, member.ID) {
			d.voters = append(d.voters, member.ID)
		}
	}
	return !slices.Equal(before, d.voters)
}

func (s *Shard) startPoll(r Replica, round int) {
	d := s.recoveryOf(r)
	// A removed voter's disk is one of the two that may be lost, so each commit is on a sound disk among the rest.
	var asked []directory.ReplicaID
	var skipped wire.NodeList
	for _, id := range d.voters {
		if s.Peers.Removed(id.Node()) && !s.writtenOff(id.Node()) {
			skipped = append(skipped, id.Node())
		} else {
			asked = append(asked, id)
		}
		if s.writtenOff(id.Node()) {
			s.noteWaiver()
			d.waived = true
		}
	}
	// A copy from when the range had one or two voters may have nobody left to contradict it but passive peers. So may
	// one that names a removed voter, which may have left in good order, with its disk sound. And the voters that an
	// operator has written off may be the only ones that could have named newer voters.
	if len(d.voters) <= maxOldDisks || len(skipped) > 0 || d.waived {
		for _, node := range s.Peers.Cluster.IDs() {
			if !slices.ContainsFunc(d.voters, func(id directory.ReplicaID) bool { return id.Node() == node }) {
				asked = append(asked, wire.AnyReplica(node))
			}
		}
	}
	about := r.State().Descriptor
	if d.waived {
		d.hindsight.add(s.hindsightOn(d.hindsight.stretch(about), r))
		about = d.hindsight.stretch(about)
	}
	d.nonce = s.Config.Host.Random()
	d.round = round
	d.waiting = nil
	for _, id := range asked {
		if id.Node() != r.ID().Node() && !s.writtenOff(id.Node()) {
			m := r.Message(wire.Poll, id)
			m.Nonce = d.nonce
			if d.waived { // all are asked, so each has had the news before the range serves
				m.Index = s.node.order.Load().ID
			}
			m.Descriptor = about
			if len(skipped) > 0 {
				m.Body = codec.Append(nil, &skipped)
			}
			d.waiting = append(d.waiting, id)
			s.send(m)
		}
	}
	if len(d.waiting) == 0 {
		s.finishPoll(r)
	}
}

// OnPoll answers for a replica, which need not have been started: its log may still hold votes and entries.
func (s *Shard) OnPoll(m *wire.Message) {
	r := s.owner.Replica(m.Range)
	if !s.ignoresSkipped(m) {
		return
	}
	if m.Index != 0 {
		s.node.setWaiver(m.Index)
	}
	log := s.Config.Log.Group(m.Range)
	hard := log.State()
	answer := m.Answer(wire.Polled)
	// Once an operator has written its majority off, the poller can only bid, and may be all that is left of its keys.
	lastResort := s.lost(m.Descriptor)
	if !lastResort && r == nil && hard.Destroyed && s.successorIsLost(m.Descriptor) {
		lastResort = true
		s.noteWaiver()
	}
	if r != nil {
		answer.Descriptor = s.newestMembers(r)
	} else if s.hasEnded(m.Descriptor) && !lastResort {
		return // no newer voters can be named, and "I have nothing" would let a lone old voter bring the range back
	} else {
		answer.Descriptor = newestMembers(log, nil, 0, log.LastIndex())
		// Its log may set a minimum electable log that only it can meet. Or it may be a learner, whose log should set
		// none, but only its state can show that.
		addressed := hard.Replica == m.To || hard.Replica != 0 && m.Receiver() == wire.AnyReplica(s.Config.Self.Node)
		if addressed && !hard.Destroyed {
			byName := *m
			byName.To = hard.Replica
			s.owner.AskForSnapshot(&byName, m.Descriptor.Span.Start)
		}
	}
	// One that has been removed cannot say what it had. It can only point to the voters that came after it.
	removed := hard.Replica > m.To || hard.Replica == m.To && hard.Destroyed
	if removed && m.Receiver() != wire.AnyReplica(s.Config.Self.Node) && answer.Descriptor == nil && !lastResort {
		return
	}
	// Its own minimum electable log is left out, or one that no log reaches would be passed round for ever. Whatever
	// was committed is still in some log, as at most a minority has lost state.
	answer.Term, answer.Index = hard.Term, log.LastIndex()
	answer.LogTerm, _ = log.Term(answer.Index)
	learns := r != nil && onlyLearns(r, answer.Descriptor)
	if learns || isBehind(log) {
		answer.LogTerm = 0
		answer.Index = 0
	}
	h := new(hindsight)
	withHindsight := m.Index != 0 || isSoleVoter(m.Descriptor, m.Sender())
	if withHindsight {
		h = s.hindsightOn(m.Descriptor, r)
	}
	if learns && !isBehind(log) {
		h.Last, h.Learned = nil, lastCommitted(r) // no election would keep what only its log has
	}
	if withHindsight || learns {
		answer.Body = codec.Append(nil, h)
	}
	s.Loop.Send(m.Sender().Node(), answer)
}

// onlyLearns reports whether the replica is a learner as far as it knows what has committed. Its log must then set
// no minimum electable log: it cannot campaign to meet it, and whatever of it was committed, a majority of the others
// had.
func onlyLearns(r Replica, newest *directory.Descriptor) bool {
	self, member := newest.On(r.ID().Node())
	if self.Role == directory.Incoming {
		committed := min(r.Log().State().Commit, r.Log().LastIndex())
		self, _ = newestMembers(r.Log(), r.State().Descriptor, r.State().Applied, committed).On(r.ID().Node())
	}
	return !member || self.Role == directory.Learner // only a learner is ever dropped
}

// OnPolled takes an answer to the replica's poll.
func (s *Shard) OnPolled(r Replica, from base.Process, m *wire.Message) {
	d := s.recoveryOf(r)
	if d == nil || m.Nonce != d.nonce || !slices.Contains(d.waiting, m.Sender()) ||
		d.round == 2 && d.runs[m.Sender()] != from.Incarnation {
		return
	}
	d.runs[m.Sender()], d.term = from.Incarnation, max(d.term, m.Term)
	if theirs := (raftlog.Position{Term: m.LogTerm, Index: m.Index}); theirs.Compare(d.best) > 0 {
		d.best = theirs
	}
	if theirs := new(hindsight); len(m.Body) > 0 && codec.Decode(m.Body, theirs) == nil {
		d.hindsight.add(theirs)
		if d.round == 1 && theirs.Learned.Compare(d.learned) > 0 {
			d.learned = theirs.Learned
		}
	}
	d.backed = d.backed || m.Index > 0 && slices.Contains(d.voters, m.Sender())
	d.waiting = slices.DeleteFunc(d.waiting, func(id directory.ReplicaID) bool { return id == m.Sender() })
	switch {
	case d.widen(m.Descriptor):
		s.startPoll(r, 1)
	case len(d.waiting) > 0:
	case d.round == 1:
		s.startPoll(r, 2)
	default:
		s.finishPoll(r)
	}
}

// RangeEnded is the floor in the log of a replica whose whole range is no more.
const RangeEnded = math.MaxUint64

// hasEnded reports whether this node knows that a range is no more. The caller has no replica of it.
func (s *Shard) hasEnded(d *directory.Descriptor) bool {
	return s.Config.Log.Group(d.ID).State().MinElectableTerm == RangeEnded ||
		slices.ContainsFunc(s.Storage.Spans.Within(base.Point(d.Span.Start)), func(h storage.HeldSpan) bool {
			return h.By != d.ID && h.Generation > d.Generation
		})
}
