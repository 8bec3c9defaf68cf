package lease

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

// Kind says what a Message is.
type Kind uint8

// The kinds of message.
const (
	PreVote  Kind = iota + 1 // would you vote for me after Term-1? My log ends at Log, and my place in line is Place
	Grant                    // ... yes; I am in VoterTerm
	Refuse                   // ... no, your log is too short; mine ends at Log, and my place in line is Place
	Withdraw                 // I no longer stand; Nominee should, unless it is zero
	Vote                     // Raft's request for a vote in Term; my log ends at Log
	Release                  // my lease of Term is over
)

// Message is what one replica of a range says to another about leases and elections. Kind says which fields count.
type Message struct {
	Kind      Kind
	From, To  directory.ReplicaID
	Term      uint64 // an answer repeats the request's
	Log       raftlog.Position
	Place     uint8
	VoterTerm uint64
	Nominee   directory.ReplicaID
	Transfer  bool // a Vote that the last leader asked for, which it does only once its lease is over
	Resent    bool // the sender has asked before, and still has no leader
}

// Nodes is what a replica's node knows of the others.
type Nodes interface {
	// Live reports whether a node answers pings. This node always does.
	Live(base.NodeID) bool
	// Fit reports whether a node can hold leases, and wants to.
	Fit(base.NodeID) bool
	// SupportEpoch returns the epoch of this node's support for another, or zero once that has lapsed.
	SupportEpoch(base.NodeID) uint64
	// SupportIsLapsing reports whether a node is silent, and this node's support for it is about to lapse.
	SupportIsLapsing(base.NodeID) bool
	// DefaultSuccessors orders a range's voters for an election, where the last leader has named no successors.
	DefaultSuccessors(members *directory.Descriptor, lastLeader base.NodeID) []directory.ReplicaID
	// Jitter returns a random duration below a limit.
	Jitter(limit time.Duration) time.Duration
}

// Situation is a replica and its node at the moment of a call.
type Situation struct {
	Now      time.Duration  // on the node's monotonic clock
	Earliest base.Timestamp // every timestamp below it is past; zero while the node cannot tell the time
	Slowness time.Duration  // how late the node has been with its work. Timeouts grow by twice that
	Nodes    Nodes

	Self            directory.ReplicaID
	Members         *directory.Descriptor
	Term            uint64
	HasVoted        bool             // in Term
	Log             raftlog.Position // of its last entry
	MinElectableLog raftlog.Position // it may have lost entries up to here, so it elects no log that ends below

	Restarted   bool // support that the node's last incarnation gave may not have lapsed yet
	NodeStalled bool // its disk or its network is stuck, so it could not lead
	CannotApply bool // it could not serve, but its log may be the only one that can win
	Returning   bool // the node has been away, and leaders are still getting in touch with its replicas
	Crowded     bool // the shard has all the elections that it can take, and it is not this replica's turn
}

func (s *Situation) isPast(t base.Timestamp) bool { return isPast(t, s.Earliest) }

func (s *Situation) live(id directory.ReplicaID) bool { return s.Nodes.Live(id.Node()) }

// canAsk reports whether a member is another voter, and live.
func (s *Situation) canAsk(member directory.Replica) bool {
	return member.ID != s.Self && member.Role != directory.Learner && s.live(member.ID)
}

// canElect reports whether the replica may vote for a log that ends at a position.
func (s *Situation) canElect(log raftlog.Position) bool {
	return log.Compare(s.Log) >= 0 && log.Compare(s.MinElectableLog) >= 0
}

// Effects is what the caller must do after a call, in the order of the fields. Calls add to it.
type Effects struct {
	// Send is messages to other replicas. A Vote may leave only once this replica's own vote is durable.
	Send []Message
	// TickAt is when to call Tick next, or zero. Tick must also be called when Nodes changes.
	TickAt time.Duration
	// Admit is a Vote that Raft may now see and answer, unless its Kind is zero.
	Admit Message
	// StartVote is a term in which Raft must now ask for votes, or zero.
	StartVote uint64
	// BelowMinElectable says that the replica has long been unable to stand because of MinElectableLog.
	BelowMinElectable bool
	// Stood says that a campaign has begun, which the shard's Queue must count.
	Stood bool
	// Joins says that the replica must be put in a Line of that Queue.
	Joins bool
	Line  Line
}

func (fx *Effects) tickAt(at time.Duration) {
	if fx.TickAt == 0 || at < fx.TickAt {
		fx.TickAt = at
	}
}

func (fx *Effects) send(s *Situation, to directory.ReplicaID, m Message) {
	m.From = s.Self
	m.To = to
	fx.Send = append(fx.Send, m)
}
