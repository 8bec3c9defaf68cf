package reshape

import (
	"time"

	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/loop"
)

// When nodes join or come back, thousands of leaders want to move their replicas or their lease at once. Each waits
// in a line of its shard, where it costs nothing, until the node's pace (see placement.Pacer) gives it a turn.

// throttleQueue is a shard's leaders that wait for one throttle, in the order of their coming.
type throttleQueue struct {
	throttle *loop.Throttle
	cost     func(*Range) float64 // in turns, as of the moment that the turn comes
	leaders  []*Range
}

func (t *throttleQueue) join(l *Range) {
	t.leaders = append(t.leaders, l)
	t.throttle.Waiting.Add(1)
}

// next returns the leader whose turn has come, or nil. One that has stepped down meanwhile is dropped.
func (t *throttleQueue) next(now time.Duration) *Range {
	for len(t.leaders) > 0 {
		first := t.leaders[0]
		leads := !first.ended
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
func (l *Range) mayMove() bool {
	// A move that a new leader finds half done goes on at once: the range cannot split until it is over.
	if l.state.Descriptor.Joint() {
		l.StartMoving()
	}
	if !l.moving && !l.awaitsMove {
		l.awaitsMove = true
		l.shard.moveQueue.join(l)
	}
	return l.moving
}

// moveCost is the part of the range's replicas that it has yet to make. That grows while it waits, as nodes that join
// together are met one by one.
func (l *Range) moveCost() float64 {
	missing := 0
	for _, node := range l.currentTargets() {
		if _, has := l.state.Descriptor.On(node); !has {
			missing++
		}
	}
	return float64(missing) / placement.Copies
}

// mayTransfer is the same as mayMove, for a lease that could also stay where it is.
func (l *Range) mayTransfer() bool {
	if !l.transferGranted && !l.awaitsTransfer {
		l.awaitsTransfer = true
		l.shard.transferQueue.join(l)
	}
	return l.transferGranted
}

// GiveTurns has the leaders ticked whose turn has come.
func (s *Shard) GiveTurns() {
	if !s.AwaitsTurns() || s.Peers.FailoverUnderWay() {
		return
	}
	for s.moving < maxMoving {
		l := s.moveQueue.next(s.Loop.Now)
		if l == nil {
			break
		}
		l.awaitsMove = false
		l.StartMoving()
		l.leader.TickIn(0)
	}
	for range loop.VisitsPerTurn {
		l := s.transferQueue.next(s.Loop.Now)
		if l == nil {
			break
		}
		l.awaitsTransfer = false
		l.transferGranted = true
		l.leader.TickIn(0)
	}
}

// AwaitsTurns reports whether GiveTurns must be called again although nothing else happens.
func (s *Shard) AwaitsTurns() bool {
	return len(s.moveQueue.leaders) > 0 && s.moving < maxMoving || len(s.transferQueue.leaders) > 0
}
