package reshape

import (
	"slices"
	"time"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/loop"
)

// When nodes join or come back, thousands of leaders want to move their replicas or their lease at once. Each waits
// in a line of its shard, where it costs nothing, until the node's pace (see placement.Pacer) gives it a turn.
//
// Moves have a line for each bucket that they go to (destinations.go). A repair, and a move that is half done, have a
// line and a bound of their own, and so wait for no other move.

// line is leaders in the order of their coming.
type line []*Range

func (q *line) takeFirst() *Range {
	first := (*q)[0]
	(*q)[0] = nil
	*q = (*q)[1:]
	if len(*q) == 0 {
		*q = nil
	}
	return first
}

// A lane names a line of moves. It is the number of the bucket that they go to, or urgent.
type lane int

const urgent lane = -1

// moveLines is a shard's leaders that wait to move.
type moveLines struct {
	lanes     []line // by lane, from urgent on
	sortedFor *placement.Cluster
	unsorted  line // their lanes were for another cluster
	count     int  // in all of those
}

func (m *moveLines) of(in lane) *line {
	if missing := int(in-urgent) + 1 - len(m.lanes); missing > 0 {
		m.lanes = append(m.lanes, make([]line, missing)...)
	}
	return &m.lanes[in-urgent]
}

// mayMove reports whether the range may take the next step of a move. If not, a tick comes with its turn.
func (l *Range) mayMove() bool {
	// A move that a new leader finds half done goes on at once: the range cannot split until it is over.
	if l.state.Descriptor.Joint() {
		l.StartMoving()
	}
	if s := l.shard; !l.moving && !l.awaitsMove {
		l.awaitsMove = true
		s.moves.count++
		s.node.moves.Waiting.Add(1)
		s.enter(l, l.lane())
	}
	return l.moving
}

// lane returns where the range's move belongs. If regions differ in size, the largest has the highest bucket.
func (l *Range) lane() lane {
	cluster, d := l.shard.Peers.Cluster, l.state.Descriptor
	to, wanted := urgent, 0
	for _, id := range l.currentTargets() {
		node := cluster.Node(id)
		if !node.Unwanted {
			wanted++
		}
		if _, has := d.On(id); !has {
			to = max(to, lane(node.Bucket))
		}
	}
	sound := 0
	for _, r := range d.Replicas {
		if node := cluster.Node(r.ID.Node()); r.Role == directory.Voter && (node.Live || !node.Unwanted) {
			sound++
		}
	}
	if sound < wanted {
		return urgent
	}
	return to
}

func (s *Shard) enter(l *Range, in lane) {
	q := s.moves.of(in)
	*q = append(*q, l)
	if in != urgent {
		s.node.destinations.wait(int(in), l.missingReplicas())
	}
}

func (s *Shard) leave(in lane) *Range {
	if in != urgent {
		s.node.destinations.leave(int(in), 1)
	}
	return s.moves.of(in).takeFirst()
}

// stopWaiting is for a leader that has left its line for good.
func (s *Shard) stopWaiting(l *Range) {
	l.awaitsMove = false
	s.moves.count--
	s.node.moves.Waiting.Add(-1)
}

// sortMoves follows a change among the nodes, a few leaders in each turn. Any of them may now need a repair.
func (s *Shard) sortMoves() {
	m := &s.moves
	if cluster := s.Peers.Cluster; m.sortedFor != cluster {
		if m.sortedFor == nil || !m.sortedFor.SameBuckets(cluster) {
			s.emptyLanes()
		}
		m.sortedFor = cluster
	}
	for range min(len(m.unsorted), loop.VisitsPerTurn) {
		if l := m.unsorted.takeFirst(); l.ended {
			s.stopWaiting(l)
		} else {
			s.enter(l, l.lane())
		}
	}
}

func (s *Shard) emptyLanes() {
	m := &s.moves
	for i := 1; i < len(m.lanes); i++ { // the urgent stay
		if waiting := len(m.lanes[i]); waiting > 0 {
			s.node.destinations.leave(i+int(urgent), waiting)
		}
		m.unsorted = append(m.unsorted, m.lanes[i]...)
		m.lanes[i] = nil
	}
}

// startFirst starts the first move of a lane, and reports whether there was one whose turn has come. A leader that
// has stepped down meanwhile is dropped.
func (s *Shard) startFirst(in lane) bool {
	for q := s.moves.of(in); len(*q) > 0; q = s.moves.of(in) {
		l := (*q)[0]
		if l.ended {
			s.stopWaiting(s.leave(in))
			continue
		}
		if proper := l.lane(); proper != in {
			s.enter(s.leave(in), proper)
			continue
		}
		if !s.node.moves.Take(s.Loop.Now, l.moveCost()) {
			return false
		}
		l.takeLane(in) // first, or another shard could find the bucket idle, and close it
		s.stopWaiting(s.leave(in))
		l.leader.TickIn(0)
		return true
	}
	return false
}

// takeLane starts a move that has had its turn.
func (l *Range) takeLane(in lane) {
	s := l.shard
	l.StartMoving()
	l.inLane, l.hasLane = in, true
	if in == urgent {
		s.movingUrgently++
	} else {
		s.node.destinations.begin(int(in), s.Loop.Now)
	}
}

// leaveLane undoes that.
func (l *Range) leaveLane() {
	switch s := l.shard; {
	case !l.hasLane:
	case l.inLane == urgent:
		s.movingUrgently--
	default:
		s.node.destinations.end(int(l.inLane), s.Loop.Now)
	}
	l.hasLane = false
}

// moveCost is the part of the range's replicas that it has yet to make. That grows while it waits, as nodes that join
// together are met one by one.
func (l *Range) moveCost() float64 { return float64(l.missingReplicas()) / placement.Copies }

func (l *Range) missingReplicas() (missing int) {
	for _, node := range l.currentTargets() {
		if _, has := l.state.Descriptor.On(node); !has {
			missing++
		}
	}
	return missing
}

// mayTransfer is the same as mayMove, for a lease that could also stay where it is.
func (l *Range) mayTransfer() bool {
	if s := l.shard; !l.transferGranted && !l.awaitsTransfer {
		l.awaitsTransfer = true
		s.transfers = append(s.transfers, l)
		s.node.transfers.Waiting.Add(1)
	}
	return l.transferGranted
}

// GiveTurns has the leaders ticked whose turn has come.
func (s *Shard) GiveTurns() {
	if !s.AwaitsTurns() || s.Peers.FailoverUnderWay() {
		return
	}
	if s.moves.count > 0 {
		s.startMoves(s.Loop.Now)
	}
	for range min(len(s.transfers), loop.VisitsPerTurn) {
		if !s.transfers[0].ended && !s.node.transfers.Take(s.Loop.Now, 1) {
			break
		}
		s.node.transfers.Waiting.Add(-1)
		if l := s.transfers.takeFirst(); !l.ended {
			l.awaitsTransfer = false
			l.transferGranted = true
			l.leader.TickIn(0)
		}
	}
}

func (s *Shard) startMoves(now time.Duration) {
	s.sortMoves()
	for s.movingUrgently < maxMoving && s.startFirst(urgent) {
	}
	if s.moving >= maxMoving || !s.node.moves.Ready(now) {
		return
	}
	var room [placement.Copies]int
	own := s.Peers.Cluster.Node(s.Config.Self.Node).Bucket
	open := s.node.destinations.allowed(room[:0], own, s.Peers.ActiveOnNode(), now)
	for len(open) > 0 { // one move to each in turn
		open = slices.DeleteFunc(open, func(bucket int) bool { return s.moving >= maxMoving || !s.startFirst(lane(bucket)) })
	}
}

// AwaitsTurns reports whether GiveTurns must be called again although nothing else happens.
func (s *Shard) AwaitsTurns() bool { return s.moves.count > 0 || len(s.transfers) > 0 }
