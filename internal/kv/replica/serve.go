package replica

// This file connects a shard and its leaders to package participant.

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv/diskuse"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/participant/rowcache"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// request gives a gateway's request to whatever can answer it here: the leader, or for some reads a follower.
func (s *shard) request(q *participant.Request) {
	r := s.finder.find(q.Range)
	switch {
	case r != nil && q.Flags&rpc.Peek != 0 && r.canPeek(q):
		r.servePeek(q)
	case q.Flags&rpc.Peek != 0:
		s.server.TurnAway(q)
	case q.Kind == rpc.Survey:
		s.surveyAside(q)
	case r != nil && r.lead != nil:
		r.lead.noteRequest(q)
		r.lead.txns.Serve(q)
	case r != nil && q.Kind == rpc.Vouch && q.Flags&rpc.Stale != 0 && r.canAnswer(q):
		s.server.Vouch(q, r.state)
	case r != nil && q.Kind != rpc.Vouch && (r.honoursRequest(q) || q.Flags&rpc.Stale != 0 && r.canAnswer(q)):
		s.count.followerReads.Add(1)
		s.rows.Commit()
		s.server.ReadClosed(q)
	default:
		s.server.TurnAway(q)
	}
}

// canPeek reports whether the replica's guess is worth having. If it is not, the gateway asks the leaseholder.
func (r *replica) canPeek(q *participant.Request) bool {
	if q.Kind != rpc.Get && q.Kind != rpc.Scan || q.Empty() || !q.Within(r.state.Descriptor.Span) || r.wiped() {
		return false
	}
	if r.lead != nil {
		return r.lead.txns.Started()
	}
	r.raft.ApplyLate()
	return q.Time <= r.closedAt() && !r.outdated(q)
}

func (r *replica) servePeek(q *participant.Request) {
	s := r.shard
	if r.outdated(q) {
		s.server.Answer(q, rpc.Reply{Status: rpc.SchemaChanged, Time: r.effectiveBarrier()})
		return
	}
	s.count.peeks.Add(1)
	r.pending = r.pending.Update(r.state, r.log, &s.commands)
	var rows locks.Stored = &s.rows
	if r.lead != nil {
		rows = r.lead.txns.Rows()
	} else {
		s.rows.Commit()
	}
	s.server.Peek(q, r.pending.Over(rows, q.Owner))
}

// outdated reports whether a request was planned before the last schema change here.
func (r *replica) outdated(q *participant.Request) bool { return q.Outdated(r.effectiveBarrier()) }

// effectiveBarrier returns the timestamp of the last schema change that this replica knows of.
func (r *replica) effectiveBarrier() base.Timestamp {
	if r.lead != nil {
		return r.lead.txns.SchemaBarrier()
	}
	return r.state.SchemaBarrier
}

// oldestPreload is Participant.OldestPreload, for any replica.
func (r *replica) oldestPreload() base.Timestamp {
	if r.lead == nil {
		return base.MaxTimestamp
	}
	return r.lead.txns.OldestPreload()
}

// cacheConfig returns a shard's share of the cache of rows.
func cacheConfig(cfg *Config) rowcache.Config {
	return rowcache.Config{
		Bytes: int(cfg.Limits.CacheBytes / rpc.Shards), FiltersAfter: cfg.Limits.FiltersAfter, Checked: cfg.Observer != nil,
	}
}

// ledRows is a leader as a state.Rows. Its participant must hear of every version: see package rowcache.
type ledRows leader

func (o *ledRows) Put(key base.Key, v base.Version, row []byte) {
	o.shard.rows.Led.Put(key, v, row)
	o.txns.OnPut(key, v, row)
}

func (o *ledRows) PutTrail(key base.Key, v base.Version, trail string) {
	o.shard.rows.Led.PutTrail(key, v, trail)
}

// participantRange is a leader as package participant sees it.
type participantRange leader

func (o *participantRange) Paused() bool { return (*leader)(o).paused() }

func (o *participantRange) Covers(t base.Timestamp) bool { return (*leader)(o).mayServe(t) }

func (o *participantRange) NextClosed() base.Timestamp { return o.shard.closing.nextClosed }

func (o *participantRange) Propose(command state.Command) {
	if o.shard.peers.SomeAreFull && command.Kind == state.Prepare && diskuse.WritesRows(command.Prepared.Footprint) {
		(*leader)(o).spareFullDisks()
	}
	(*leader)(o).propose(&command)
}

func (o *participantRange) ClaimDisk(use room.Use, bytes int64) bool {
	return (*leader)(o).claimDisk(use, bytes)
}

func (o *participantRange) ProposeSoon(command state.Command) { (*leader)(o).proposeSoon(&command) }

func (o *participantRange) ProposeDeferred() { (*leader)(o).proposeDeferred() }

// AcksDirectly is true for a gateway in another region, which saves a trip by it. The gateway counts a quorum of one
// list of voters, so that list must not be changing, and a quorum of it must be enough.
func (o *participantRange) AcksDirectly(gateway base.NodeID) bool {
	l := (*leader)(o)
	cluster := l.shard.peers.Cluster
	distant := cluster.Node(gateway).Region != cluster.Node(l.r.id.Node()).Region
	return l.shape.Changing() == 0 && !l.state.Descriptor.Joint() && distant && !l.r.raft.NeedsNotary()
}

func (o *participantRange) Replicated(proposedAt time.Duration) {
	(*leader)(o).noteReplicated(proposedAt)
}

func (o *participantRange) Recovered() bool { return o.state.Descriptor.Generation >= repair.Leap }

func (o *participantRange) Reshape(q *participant.Request) { o.shape.Serve(q) }

func (o *participantRange) TickIn(d time.Duration) { o.r.tickIn(d) }

// participantNode is a shard as package participant sees it.
type participantNode shard

func (o *participantNode) Now() time.Duration { return o.loop.Now }

func (o *participantNode) Earliest() base.Timestamp { return o.cfg.Earliest() }

func (o *participantNode) Attest(a rpc.Attestation) (base.Timestamp, bool) {
	if a.Witness != o.cfg.Self {
		return 0, false
	}
	return o.cfg.Attest(a.SharesMachine)
}

func (o *participantNode) Route(q *participant.Request) { (*shard)(o).request(q) }

func (o *participantNode) Reply(to base.NodeID, reply rpc.Reply) { o.loop.Reply(to, &reply) }

func (o *participantNode) AcknowledgeLater(q *participant.Request) {
	o.loop.AcknowledgeLater(q.From.Node, &q.Request)
}

func (o *participantNode) Running(gateway base.Process) bool { return o.cfg.Running(gateway) }

func (o *participantNode) AskAfter(owner base.TxnID, in base.RangeID) {
	o.cfg.Liveness.Suspect(owner.Gateway.Node)
	question := codec.Append(nil, &rpc.Question{About: owner, Range: in})
	o.cfg.Network.Send(owner.Gateway.Node, host.Live, host.CoordinatorPort, question)
}

func (o *participantNode) AskToGiveWay(owner base.TxnID, in base.RangeID) {
	o.cfg.Liveness.Suspect(owner.Gateway.Node)
	question := codec.Append(nil, &rpc.Question{About: owner, Kind: rpc.GiveWay, Range: in})
	o.cfg.Network.Send(owner.Gateway.Node, host.Live, host.CoordinatorPort, question)
}

func (o *participantNode) Abandoned(record *state.PreparedTxn, salvaged bool) {
	o.cfg.Abandoned(record, salvaged)
}

func (o *participantNode) WrittenAt(key base.Key, txn base.TxnID) (at base.Timestamp) {
	_, err := o.rows.Reader.HasVersion(key, 0, func(v base.Version) bool {
		if v.Txn == txn {
			at = v.Time
		}
		return at != 0
	})
	assert.NoError(err, "reading a row")
	return at
}

func (o *participantNode) Sizes() rpc.SizeLimits { return o.cfg.Limits.Sizes }

func (o *participantNode) LockMemory() *locks.Memory { return &o.store.lockMemory }

func (o *participantNode) GCThreshold() base.Timestamp {
	return o.store.storage.GC.Threshold()
}

func (o *participantNode) Unsynced() int64 { return int64(o.cfg.Log.Buffered()) }

func (o *participantNode) HurrySync() { o.store.beat.Hurry() }
