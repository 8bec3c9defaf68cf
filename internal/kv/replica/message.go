package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/rpc"
)

type messageKind uint8

const (
	raftMessage    messageKind = rpc.RequestTag + 1 + iota
	missing                    // there is no such replica here, so send a snapshot; its log, if any, starts after (LogTerm, Index)
	release                    // the leader of Term has given its lease up
	released                   // ... and this follower knows
	recoveryReport             // this replica may have lost state
	recoveryProof              // the entry at (Term, Index) was committed without it, after run Nonce said so
	poll                       // how far have you got?
	polled                     // ... to Term, with the log ending at (LogTerm, Index)
	chunk                      // number Index of snapshot Nonce
	installed                  // ... is durable, and the replica has applied Index
	chunkRefused               // ... is not wanted now; if LogTerm is set, the range of that id has some of its keys
	announcement               // for the whole shard: see closed.go
	resendUpdates              // an announcement was lost
	overridden                 // for the whole node: see unsaferecovery.go
	claiming                   // may this replica, whose log ends at (LogTerm, Index), carry on alone?
	consenting                 // ... yes, up to where Descriptor starts; Index is set if it has dropped its replica
	probe                      // follows a turn of catching up: see flows.go
	probeGreeted               // ... with more of those to come
	probed                     // ... and all before it is on the disk
	stalled                    // this replica has a log, and yet needs a snapshot of at least Index, or has had it: see stall.go
	auditing                   // what do the rows of generation Index sum to, at timestamp LogTerm?
	audited                    // ... to Index
	diverged                   // ... and a majority's to something else
	mergeRequest               // to the range on the left: see merge.go
	mergeAccept                // ... its agreement
	bequeathing                // ... and the frozen range's state and rows
	committed                  // in an election: the entry at (LogTerm, Index) is
	preVote                    // the pre-vote round: see lease.Kind for this and the next three
	preVoteGranted             // ... Nonce is the voter's term
	preVoteRefused
	withdrawn // ... Nonce is the nominee
	heldLocks // to the replica that is to have the lease: see locktransfer.go

	inventoryRequest // for the whole node: which keys do you hold? See gaps.go
	inventoried      // ... these; Index counts the missing nodes that it takes for members

	chunkDelayed // the rest of snapshot Nonce waits for its turn

	rollCall     // for the whole shard: which of your ranges do not rely on these nodes? See rollcall.go
	rollCalled   // ... those with these keys
	learnersSeen // ... by all that this replica has stored, they are only learners in Descriptor

	salvage // for the whole node: under order Nonce, start Descriptor with the rows that you have. See leftovers.go
)

// message is what one replica says to another. Those for one node and shard travel in a row.
type message struct {
	Kind  messageKind
	Range base.RangeID
	// Raft's message. The other kinds borrow its To, From, Term, LogTerm and Index.
	raftpb.Message
	Epoch  uint64   // a follower's answer: the promise that binds it to this leader
	Start  base.Key // a heartbeat, or a pre-vote that is Resent: where the range starts
	Place  uint8    // a pre-vote or its refusal: the sender's place in line
	Resent bool     // a pre-vote: its sender has asked before

	Nonce        uint64
	Descriptor   *directory.Descriptor // polled
	Chunk        *snapshotChunk
	Announcement *announced
	Body         []byte // of the rarer kinds
	Probe        *catchup.Answer
}

func (m *message) from() directory.ReplicaID { return directory.ReplicaID(m.From) }
func (m *message) to() directory.ReplicaID   { return directory.ReplicaID(m.To) }

func (m *message) ofPreVoteRound() bool { return m.Kind >= preVote && m.Kind <= withdrawn }

// ofElection reports whether the message travels on the Control class, where it waits behind no range's log.
func (m *message) ofElection() bool {
	return m.ofPreVoteRound() || m.Kind == raftMessage && (m.Type == raftpb.MsgVote || m.Type == raftpb.MsgVoteResp)
}

// answer returns a message back to m's sender.
func (m *message) answer(kind messageKind) *message {
	return &message{Kind: kind, Range: m.Range, Nonce: m.Nonce, Message: raftpb.Message{To: m.From, From: m.To, Term: m.Term, Index: m.Index}}
}

// Code codes all but the first byte, Kind, which a reader has used to tell messages from requests.
func (m *message) Code(c *codec.Coder) {
	if !c.Reading() {
		codec.Uint(c, &m.Kind)
	}
	codec.Uint(c, &m.Range)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.LogTerm)
	codec.Uint(c, &m.Index)
	if m.ofPreVoteRound() {
		codec.Uint(c, &m.Nonce)
		codec.Uint(c, &m.Place)
		if c.Bool(&m.Resent) {
			codec.String(c, &m.Start)
		}
		return
	}
	if m.Kind != raftMessage {
		codec.Uint(c, &m.Nonce)
		codec.Optional(c, &m.Descriptor, (*directory.Descriptor).Code)
		codec.Optional(c, &m.Chunk, (*snapshotChunk).Code)
		codec.Optional(c, &m.Announcement, (*announced).Code)
		c.Bytes(&m.Body)
		codec.Optional(c, &m.Probe, (*catchup.Answer).Code)
		return
	}
	codec.Uint(c, &m.Type)
	switch m.Type {
	case raftpb.MsgApp:
		codec.Uint(c, &m.Commit)
		codec.Slice(c, &m.Entries, func(e *raftpb.Entry, c *codec.Coder) {
			codec.Uint(c, &e.Term)
			codec.Uint(c, &e.Index)
			codec.Uint(c, &e.Type)
			c.Bytes(&e.Data)
		})
	case raftpb.MsgHeartbeat:
		codec.String(c, &m.Start)
	default:
		c.Bool(&m.Reject)
		codec.Uint(c, &m.RejectHint)
		codec.Uint(c, &m.Epoch)
		c.Bytes(&m.Context)
	}
}

// arrival is a request, or else a message from another replica.
type arrival struct {
	from    base.Process
	at      time.Duration
	request *participant.Request
	message
}

// receive reads a row of requests and messages. They are acted on in batches, so as to be warmed together.
func (s *shard) receive(e *event) {
	c := &s.messages
	from := e.from
	for c.Borrow(e.message); c.More(); {
		s.batch = append(s.batch, arrival{from: from, at: e.at})
		a := &s.batch[len(s.batch)-1]
		codec.Uint(c, &a.Kind)
		if a.Kind == rpc.RequestTag {
			a.request = &participant.Request{From: from, Arrived: s.now}
			a.request.Code(c)
			a.Range = a.request.Range
		} else {
			c.Keep()
			a.Code(c)
		}
		if c.Err() != nil {
			s.batch = slices.Delete(s.batch, len(s.batch)-1, len(s.batch))
		} else if len(s.batch) == warmBatch {
			s.takeArrived()
		}
	}
}

func (s *shard) takeArrived() {
	eachWarm(s.batch, func(a *arrival) *replica { return s.replicas[a.Range] }, func(a *arrival) {
		s.arrived = a.at
		if a.request != nil {
			s.work.Requests++
			s.noteLoad(a.request, s.now-a.at)
			s.request(a.request)
		} else {
			s.work.Messages++
			s.dispatch(a.from, &a.message)
		}
	})
	s.batch = emptied(s.batch)
}

func (s *shard) dispatch(from base.Process, m *message) {
	if s.unconfirmed && m.Kind != overridden && m.Kind != poll { // a poll allows for old disks
		return
	}
	if s.removed(from.Node) && from.Node != s.cfg.Self.Node { // see ignoresSkipped
		return
	}
	r := s.replicas[m.Range]
	if r != nil && r.id < m.to() { // the range has removed this replica, and added the node again
		r.destroy()
		r = nil
	}
	if r != nil && r.id != m.to() && m.to() != anyReplica(s.cfg.Self.Node) && m.Kind != poll {
		return
	}
	switch m.Kind {
	case announcement:
		s.closing.received = append(s.closing.received, receivedAnnouncement{from, m.Announcement})
	case resendUpdates:
		s.nameAll(s.peer(from.Node))
	case chunk:
		s.onChunk(r, m)
	case chunkDelayed:
		s.onChunkDelayed(m)
	case probe, probeGreeted, probed:
		s.onProbe(from.Node, m)
	case chunkRefused, installed:
		s.onChunkAnswer(m)
	case poll:
		s.onPoll(r, m)
	case overridden:
		s.onOverridden(m)
	case inventoryRequest:
		s.onInventoryRequest(from.Node, m)
	case inventoried:
		s.onInventoried(from.Node, m)
	case salvage:
		s.onSalvage(m)
	case rollCall:
		s.onRollCall(from.Node, m)
	case rollCalled, learnersSeen:
		s.store.rollCalls.onAnswer(m)
	case claiming:
		s.onClaiming(r, m)
	case release:
		s.send(from.Node, m.answer(released))
		if r != nil {
			r.onRelease(m)
		}
	default:
		if r != nil {
			r.receive(from, m)
		} else if m.Kind == raftMessage || m.Kind == preVote {
			s.onUnknownRange(from, m)
		} else if m.Kind == recoveryProof {
			s.onEarlyProof(m)
		}
	}
}

func (r *replica) receive(from base.Process, m *message) {
	switch m.Kind {
	case raftMessage:
		r.onRaft(from, m)
	case preVote, preVoteGranted, preVoteRefused, withdrawn:
		r.onElection(m)
	case released:
		r.voter.OnReleased(m.from(), m.Term)
	case recoveryProof:
		r.onRecoveryProof(m)
	case auditing:
		r.onAuditing(m)
	case audited:
		r.onAudited(m)
	case diverged:
		r.onDiverged(m)
	case mergeRequest, mergeAccept, bequeathing:
		if r.lead != nil {
			r.lead.onNeighbour(m)
		}
	case heldLocks:
		r.onHeldLocks(m)
	case consenting:
		r.onConsenting(m)
	case polled:
		r.onPolled(from, m)
	case committed:
		r.takeCommit(raftlog.Position{Term: m.LogTerm, Index: m.Index})
	case stalled:
		r.onStalled(m)
	case missing, recoveryReport:
		if r.lead != nil && m.Term == r.term() {
			r.lead.onTrouble(from, m)
		} else if r.lead == nil && m.Kind == missing && (r.voter.Attempts() > 1 || r.recovery != nil) && r.state.Descriptor.Has(m.from()) {
			r.onMissing(m)
		}
	}
}

// early holds messages for ranges that do not exist here yet. The right half of a split holds its
// election before the followers have heard that the split committed.
type early struct {
	fresh, old map[base.RangeID][]earlyMessage
	agedAt     time.Duration
}

type earlyMessage struct {
	from base.Process
	message
}

func (s *shard) onUnknownRange(from base.Process, m *message) {
	heartbeat := m.Kind == raftMessage && m.Type == raftpb.MsgHeartbeat
	if heartbeat && s.needsEarlyProof(m.Range, m.to()) {
		s.send(m.from().Node(), m.answer(recoveryReport))
	}
	if heartbeat || m.Resent {
		s.askForSnapshot(m, m.Start)
	}
	if e := &s.early; !heartbeat && len(e.fresh) < 4096 && len(e.fresh[m.Range]) < 2 {
		if e.fresh == nil {
			e.fresh = map[base.RangeID][]earlyMessage{}
		}
		e.fresh[m.Range] = append(e.fresh[m.Range], earlyMessage{from, *m})
	}
}

// askForSnapshot answers a message for a replica that is not here, of a range that starts at a key. If another
// range has that key, it will split or be removed first; unless it starts there too, so that one of the two has ended.
func (s *shard) askForSnapshot(m *message, start base.Key) {
	held := s.store.spans.within(base.Point(start))
	in := s.snapshots.incoming[m.Range]
	if len(held) == 0 || held[0].Start == start && held[0].by != m.Range || in != nil && in.holds && in.done == nil {
		answer := m.answer(missing)
		log := s.cfg.Log.Group(m.Range)
		answer.Index = log.FirstIndex() - 1
		answer.LogTerm, _ = log.Term(answer.Index)
		s.send(m.from().Node(), answer)
	}
}

// onMissing takes a member's word that it missed the split that started this range, or has lost its rows, when
// there is no leader. Its vote or its log may be what is lacking.
func (r *replica) onMissing(m *message) {
	// A snapshot must reach its log, which may have been cut at an entry that only it knew to be committed.
	r.takeCommit(raftlog.Position{Term: m.LogTerm, Index: m.Index})
	if !r.gone && r.lead == nil {
		r.offerSnapshot(m.from())
	}
}

// takeCommit takes the word of a replica that does not lead, that an entry is committed.
func (r *replica) takeCommit(entry raftlog.Position) {
	r.raft.Process()
	if r.gone || r.lead != nil {
		return
	}
	term, err := r.log.Term(entry.Index)
	if err == nil && term == entry.Term && entry.Index > max(r.state.Applied, r.log.State().Commit) {
		r.raft.ForceCommit(entry.Index)
	}
}

func (e *early) take(id base.RangeID) []earlyMessage {
	messages := append(e.old[id], e.fresh[id]...)
	delete(e.old, id)
	delete(e.fresh, id)
	return messages
}

func (e *early) expire(now time.Duration) {
	if now-e.agedAt > time.Second {
		e.fresh, e.old, e.agedAt = nil, e.fresh, now
	}
}
