package replica

import (
	"time"

	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/loop"
)

// When nodes join or come back, thousands of leaders want to move their replicas or their lease at once. Each waits
// in a line of its shard, where it costs nothing, until the node's pace (see placement.Pacer) gives it a turn.

// SetPace limits how fast this node's leaders do what can wait.
func (st *Store) SetPace(pace placement.Pace) {
	st.moves.SetRate(pace.Moves)
	st.transfers.SetRate(pace.Transfers)
	st.reports.SetRate(pace.Reports)
	st.links.SetGreetingRate(pace.Greetings)
}

// AwaitingTurns reports whether any leader is waiting to move its replicas, and any to transfer its lease.
func (st *Store) AwaitingTurns() (moves, transfers bool) {
	return st.moves.Waiting.Load() > 0, st.transfers.Waiting.Load() > 0
}

// throttleQueue is a shard's leaders that wait for one throttle, in the order of their coming.
type throttleQueue struct {
	throttle *loop.Throttle
	cost     func(*leader) float64 // in turns, as of the moment that the turn comes
	leaders  []*leader
}

func (t *throttleQueue) join(l *leader) {
	t.leaders = append(t.leaders, l)
	t.throttle.Waiting.Add(1)
}

// next returns the leader whose turn has come, or nil. One that has stepped down meanwhile is dropped.
func (t *throttleQueue) next(now time.Duration) *leader {
	for len(t.leaders) > 0 {
		first := t.leaders[0]
		leads := first.r.lead == first
		if leads && !t.throttle.Take(now, t.cost(first)) {
			return nil
		}
		t.leaders[0] = nil
		t.leaders = t.leaders[1:]
		t.throttle.Waiting.Add(-1)
		if leads {
			return first
		}
	}
	return nil
}

// mayMove reports whether the range may take the next step of a move. If not, a tick comes with its turn.
func (l *leader) mayMove() bool {
	// A move that a new leader finds half done goes on at once: the range cannot split until it is over.
	if l.state.Descriptor.Joint() {
		l.startMoving()
	}
	if !l.shape.moving && !l.shape.awaitsMove {
		l.shape.awaitsMove = true
		l.shard.moveQueue.join(l)
	}
	return l.shape.moving
}

// moveCost is the part of the range's replicas that it has yet to make. That grows while it waits, as nodes that join
// together are met one by one.
func (l *leader) moveCost() float64 {
	missing := 0
	for _, node := range l.currentTargets() {
		if _, has := l.state.Descriptor.On(node); !has {
			missing++
		}
	}
	return float64(missing) / placement.Copies
}

// mayTransfer is the same as mayMove, for a lease that could also stay where it is.
func (l *leader) mayTransfer() bool {
	if !l.shape.transferGranted && !l.shape.awaitsTransfer {
		l.shape.awaitsTransfer = true
		l.shard.transferQueue.join(l)
	}
	return l.shape.transferGranted
}

// giveTurns has the leaders ticked whose turn has come.
func (s *shard) giveTurns() {
	if !s.awaitsTurns() || s.peers.FailoverUnderWay() {
		return
	}
	for s.moving < maxMoving {
		l := s.moveQueue.next(s.loop.Now)
		if l == nil {
			break
		}
		l.shape.awaitsMove = false
		l.startMoving()
		l.r.tickIn(0)
	}
	for range visitsPerTurn {
		l := s.transferQueue.next(s.loop.Now)
		if l == nil {
			break
		}
		l.shape.awaitsTransfer = false
		l.shape.transferGranted = true
		l.r.tickIn(0)
	}
}

// awaitsTurns reports whether giveTurns must be called again although nothing else happens.
func (s *shard) awaitsTurns() bool {
	return len(s.moveQueue.leaders) > 0 && s.moving < maxMoving || len(s.transferQueue.leaders) > 0
}
