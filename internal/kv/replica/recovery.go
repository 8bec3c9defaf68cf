package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

const (
	// pollAfter is how long a replica in recovery gives a leader to vouch for it, and then a poll to finish.
	pollAfter = time.Second
	// recoveryProofTimeout is how long a leader that keeps calling can put a poll off. It may be unable to commit without this replica.
	recoveryProofTimeout = 5 * time.Second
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

func (d *diskRecovery) load(cfg *Config) {
	if cfg.Recovering {
		d.begin(cfg)
	} else if note := cfg.Log.Note(recoveryNote); note != nil {
		d.id.Store(binary.BigEndian.Uint64(note))
		d.since.Store(int64(binary.BigEndian.Uint64(note[8:])))
	}
}

func (d *diskRecovery) begin(cfg *Config) {
	d.since.Store(0)
	d.id.Store(cfg.Host.Random() | 1)
	d.save(cfg.Log)
}

// Doubt puts the disk in recovery, as Config.Recovering would have. It may be called only before the node has first
// had time, up to which no replica has taken part in anything.
func (st *Store) Doubt() {
	st.recovery.begin(&st.cfg)
	st.support.doubt(st.cfg.Log)
	st.mayVote.Store(false)
	st.everyShard(func(s *shard) {
		for _, r := range s.sorted() {
			if r.recovery == nil {
				r.raft.Stop()
				r.recovery = &recovery{}
				s.count.recovering.Add(1)
			}
		}
	})
}

// awaitConfirmation waits until the node has time, which the time servers give only to a process whose disk is either
// current or in recovery: see boots.go in package clock. Until then the replicas take no part.
func (st *Store) awaitConfirmation(ctx context.Context) {
	for ctx.Err() == nil {
		if _, ok := st.cfg.Clock.Now(); ok {
			break
		}
		_ = host.Sleep(ctx, st.cfg.Host, 5*time.Millisecond)
	}
	st.everyShard(func(s *shard) { // after whatever Doubt has posted
		s.unconfirmed = false
		s.tickEach(func(r *replica) bool { return r.recovery != nil })
	})
}

func (d *diskRecovery) save(log *raftlog.Log) {
	log.SetNote(recoveryNote, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.id.Load()), uint64(d.since.Load())))
}

func (st *Store) dateRecovery(latest base.Timestamp) {
	if d := &st.recovery; d.id.Load() != 0 && d.since.CompareAndSwap(0, int64(latest)) {
		d.save(st.cfg.Log)
		st.SyncSoon()
	}
}

// spares reports whether a replica may take part: it has been cleared since that start, or was born after it.
func (d *diskRecovery) spares(r *replica) bool {
	since := base.Timestamp(d.since.Load())
	return r.log.State().Trusted == d.id.Load() || since != 0 && r.state.JoinedAt(r.id) > since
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
	replayed         bool          // see replayCommitted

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
}

// reportRecovering answers a leader.
func (r *replica) reportRecovering(m *wire.Message) {
	if d, now := r.recovery, r.shard.loop.Now; now >= d.reportAt {
		d.pollBy = cmp.Or(d.pollBy, now+recoveryProofTimeout)
		d.reportAt, d.pollAt = now+200*time.Millisecond, min(now+2*pollAfter, d.pollBy)
		r.send(m.Answer(wire.RecoveryReport))
	}
}

func (r *replica) onRecoveryProof(m *wire.Message) {
	if r.recovery != nil && m.Nonce == uint64(r.shard.cfg.Self.Incarnation) {
		r.finishRecovery(m.Term, raftlog.Position{Term: m.Term, Index: m.Index})
	}
}

// A replica that is older than the last reboot starts in recovery, even if it is not on this disk yet. On a full disk it
// is started only once its range cannot do without it, when there is no majority left to vouch for it. So it asks for a
// proof beforehand, and keeps that in its log.

// needsEarlyProof reports whether a replica that is not here should ask for one.
func (s *shard) needsEarlyProof(id base.RangeID, replica directory.ReplicaID) bool {
	if !s.store.storage.Full.Load() {
		return false
	}
	hard := s.cfg.Log.Group(id).State()
	return hard.Trusted != s.store.recovery.id.Load() && !hard.Destroyed &&
		(hard.Replica == 0 || hard.Replica == uint64(replica))
}

func (s *shard) onEarlyProof(m *wire.Message) {
	if m.Nonce == uint64(s.cfg.Self.Incarnation) && s.needsEarlyProof(m.Range, m.Receiver()) {
		s.trust(s.cfg.Log.Group(m.Range), m.Receiver(), m.Term, raftlog.Position{Term: m.Term, Index: m.Index})
	}
}

// trust notes in a replica's log that it has been cleared.
func (s *shard) trust(log *raftlog.Group, id directory.ReplicaID, term uint64, floor raftlog.Position) {
	hard := log.State()
	if term > hard.Term || hard.Vote == 0 {
		hard.Term, hard.Vote = max(term, hard.Term), uint64(id)
	}
	hard.Replica = uint64(id)
	hard.MinElectableTerm = floor.Term
	hard.MinElectableIndex = floor.Index
	hard.Trusted = s.store.recovery.id.Load()
	log.SetState(hard)
}

func (r *replica) finishRecovery(term uint64, floor raftlog.Position) {
	r.shard.trust(r.log, r.id, term, floor)
	r.recovery = nil
	r.shard.count.recovering.Add(-1)
	r.raft.Start()
	r.tickIn(campaignAfterRecovery)
}

// restartRecovery is for a replica whose minimum electable log may be what keeps its range from electing anyone. The
// entry that set it may never have been committed, and have been lost since; a new poll shows what the logs hold now.
func (r *replica) restartRecovery() {
	if slices.ContainsFunc(r.state.Descriptor.Replicas, func(other directory.Replica) bool {
		return other.Role != directory.Learner && r.shard.awaited(other.ID.Node())
	}) {
		return
	}
	r.raft.Stop()
	r.recovery = &recovery{pollAt: r.shard.loop.Now}
	r.voter.AwaitLeader(r.shard.loop.Now)
	r.shard.count.recovering.Add(1)
	r.tickIn(0)
}

func minElectableLog(hard raftlog.State) raftlog.Position {
	return raftlog.Position{Term: hard.MinElectableTerm, Index: hard.MinElectableIndex}
}

func (r *replica) tickRecovery() {
	d := r.recovery
	s := r.shard
	if d.pollAt == 0 {
		d.pollAt = s.loop.Now + pollAfter
	}
	if !d.replayed {
		r.replayCommitted()
	}
	if r.gone || s.unconfirmed {
		return
	}
	if s.loop.Now >= d.pollAt && (r.hushed() || r.hasJustLostAVoter()) {
		d.pollAt = s.loop.Now + pollAfter/2 + s.loop.Jitter(pollAfter/2)
	}
	if s.loop.Now >= d.pollAt {
		if len(d.waiting) > 0 && !slices.ContainsFunc(d.waiting, func(id directory.ReplicaID) bool { return !s.awaited(id.Node()) }) {
			return // no poll can finish until a node comes back
		}
		*d = recovery{pollAt: s.loop.Now + 2*pollAfter, replayed: true, own: d.own, runs: map[directory.ReplicaID]uint32{}, best: r.log.Last()}
		d.widen(r.newestMembers())
		r.startPoll(1)
	}
	r.tickIn(d.pollAt - s.loop.Now)
}

// replayCommitted applies what the log knows to be committed, which is as true on an old disk as on any. The halves of
// its splits can then be cleared beside it, and not one generation after another.
func (r *replica) replayCommitted() {
	r.recovery.replayed = true
	if r.wiped() || r.log.State().Commit <= r.state.Applied {
		return
	}
	r.raft.Start()
	r.raft.Process()
	// A merge waits a moment for its keys. A snapshot in its place could skip a split whose half has no other voter.
	if !r.gone && r.stall != nil {
		r.applyPending()
	}
	r.raft.Stop()
}

// hasJustLostAVoter reports whether a poll had better wait. It could hardly finish without that voter, and thousands
// of them would compete with the failover.
func (r *replica) hasJustLostAVoter() bool {
	return slices.ContainsFunc(r.state.Descriptor.Replicas, func(other directory.Replica) bool {
		peer := r.shard.peers.View.Peers[other.ID.Node()]
		return other.Role == directory.Voter && peers.LostWithin(peer, r.shard.loop.Now, peers.FailoverTime)
	})
}

// awaited reports whether a node is down, and may yet be back.
func (s *shard) awaited(node base.NodeID) bool {
	return !s.peers.Live(node) && !s.writtenOff(node) && !s.peers.Removed(node)
}

// ignoresSkipped reports whether this node knows of the removals that a poll relies on. A removed node may still
// run, and could otherwise commit an entry with this one and with an acknowledgement that the poller has forgotten.
func (s *shard) ignoresSkipped(poll *wire.Message) bool {
	var skipped wire.NodeList
	if len(poll.Body) > 0 && codec.Decode(poll.Body, &skipped) != nil {
		return false
	}
	return !slices.ContainsFunc(skipped, func(node base.NodeID) bool { return !s.peers.Removed(node) })
}

// newestMembers is worked out only once while the replica is in recovery, as its log then stands still.
func (r *replica) newestMembers() *directory.Descriptor {
	if r.recovery == nil {
		return newestMembers(r.log, r.state.Descriptor, r.state.Applied, r.log.LastIndex())
	} else if r.recovery.own == nil {
		r.recovery.own = newestMembers(r.log, r.state.Descriptor, r.state.Applied, r.log.LastIndex())
	}
	return r.recovery.own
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
			if d := storage.CommandOf(&e).Descriptors[0]; newest == nil || !newest.Joint() || e.Index <= log.State().Commit {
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

func (r *replica) startPoll(round int) {
	d := r.recovery
	s := r.shard
	// A removed voter's disk is one of the two that may be lost, so each commit is on a sound disk among the rest.
	var asked []directory.ReplicaID
	var skipped wire.NodeList
	waived := false
	for _, id := range d.voters {
		if s.peers.Removed(id.Node()) && !s.writtenOff(id.Node()) {
			skipped = append(skipped, id.Node())
		} else {
			asked = append(asked, id)
		}
		if s.writtenOff(id.Node()) {
			s.noteWaiver()
			waived = true
		}
	}
	// A copy from when the range had one or two voters may have nobody left to contradict it but passive peers. So may
	// one that names a removed voter, which may have left in good order, with its disk sound. And the voters that an
	// operator has written off may be the only ones that could have named newer voters.
	if len(d.voters) <= maxOldDisks || len(skipped) > 0 || waived {
		for _, node := range s.peers.Cluster.IDs() {
			if !slices.ContainsFunc(d.voters, func(id directory.ReplicaID) bool { return id.Node() == node }) {
				asked = append(asked, wire.AnyReplica(node))
			}
		}
	}
	d.nonce = s.cfg.Host.Random()
	d.round = round
	d.waiting = nil
	for _, id := range asked {
		if id.Node() != r.id.Node() && !s.writtenOff(id.Node()) {
			m := r.message(wire.Poll, id)
			m.Nonce = d.nonce
			m.Descriptor = r.state.Descriptor
			if len(skipped) > 0 {
				m.Body = codec.Append(nil, &skipped)
			}
			d.waiting = append(d.waiting, id)
			r.send(m)
		}
	}
	if len(d.waiting) == 0 {
		r.finishRecovery(d.term, d.best)
	}
}

// onPoll answers for a replica, which need not have been started: its log may still hold votes and entries.
func (s *shard) onPoll(r *replica, m *wire.Message) {
	if !s.ignoresSkipped(m) {
		return
	}
	log := s.cfg.Log.Group(m.Range)
	hard := log.State()
	answer := m.Answer(wire.Polled)
	// Once an operator has written its majority off, the poller can only bid, and may be all that is left of its keys.
	lastResort := s.lost(m.Descriptor)
	if !lastResort && r == nil && hard.Destroyed && s.successorIsLost(m.Descriptor) {
		lastResort = true
		s.noteWaiver()
	}
	if r != nil {
		answer.Descriptor = r.newestMembers()
	} else if s.hasEnded(m.Descriptor) && !lastResort {
		return // no newer voters can be named, and "I have nothing" would let a lone old voter bring the range back
	} else {
		answer.Descriptor = newestMembers(log, nil, 0, log.LastIndex())
		// Its log may set a minimum electable log that only it can meet. Or it may be a learner, whose log should set
		// none, but only its state can show that.
		addressed := hard.Replica == m.To || hard.Replica != 0 && m.Receiver() == wire.AnyReplica(s.cfg.Self.Node)
		if addressed && !hard.Destroyed {
			byName := *m
			byName.To = hard.Replica
			s.askForSnapshot(&byName, m.Descriptor.Span.Start)
		}
	}
	// One that has been removed cannot say what it had. It can only point to the voters that came after it.
	removed := hard.Replica > m.To || hard.Replica == m.To && hard.Destroyed
	if removed && m.Receiver() != wire.AnyReplica(s.cfg.Self.Node) && answer.Descriptor == nil && !lastResort {
		return
	}
	// Its own minimum electable log is left out, or one that no log reaches would be passed round for ever. Whatever
	// was committed is still in some log, as at most a minority has lost state.
	answer.Term, answer.Index = hard.Term, log.LastIndex()
	answer.LogTerm, _ = log.Term(answer.Index)
	if r != nil && r.onlyLearns(answer.Descriptor) {
		answer.LogTerm = 0
		answer.Index = 0
	}
	s.loop.Send(m.Sender().Node(), answer)
}

// onlyLearns reports whether the replica is a learner as far as it knows what has committed. Its log must then set
// no minimum electable log: it cannot campaign to meet it, and whatever of it was committed, a majority of the others
// had.
func (r *replica) onlyLearns(newest *directory.Descriptor) bool {
	self, member := newest.On(r.id.Node())
	if self.Role == directory.Incoming {
		self, _ = newestMembers(r.log, r.state.Descriptor, r.state.Applied, min(r.log.State().Commit, r.log.LastIndex())).On(r.id.Node())
	}
	return !member || self.Role == directory.Learner // only a learner is ever dropped
}

func (r *replica) onPolled(from base.Process, m *wire.Message) {
	d := r.recovery
	if d == nil || m.Nonce != d.nonce || !slices.Contains(d.waiting, m.Sender()) || d.round == 2 && d.runs[m.Sender()] != from.Incarnation {
		return
	}
	d.runs[m.Sender()], d.term = from.Incarnation, max(d.term, m.Term)
	if theirs := (raftlog.Position{Term: m.LogTerm, Index: m.Index}); theirs.Compare(d.best) > 0 {
		d.best = theirs
	}
	d.waiting = slices.DeleteFunc(d.waiting, func(id directory.ReplicaID) bool { return id == m.Sender() })
	switch {
	case d.widen(m.Descriptor):
		r.startPoll(1)
	case len(d.waiting) > 0:
	case d.round == 1:
		r.startPoll(2)
	default:
		r.finishRecovery(d.term, d.best)
	}
}
