package participant

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// This file foresees how long a request will wait for a lock, from how fast the lock has changed hands.

const (
	// minHandovers is how often a lock must have changed hands before its pace is believed.
	minHandovers = 4
	// paceWeight is about how many of the latest handovers make up a pace.
	paceWeight = 8
)

// pace is how fast the queue for one key moves. It is kept for as long as some request waits for that key.
type pace struct {
	handovers int
	movedAt   time.Duration // the time of the last handover
	interval  time.Duration // between handovers, as a moving average

	passedOver int // how many of the latest handovers went to others while a recall waited
}

// timeFor returns how long some turns at the lock will take, or zero if that is not known.
func (k pace) timeFor(turns int) time.Duration {
	if k.handovers < minHandovers {
		return 0
	}
	return time.Duration(turns) * k.interval
}

// noteHandover is called when a request that has waited for a key gets it. Sharers that get it together count as one.
func (p *Participant) noteHandover(key base.Key, passesRecall bool) {
	if p.paces == nil {
		p.paces = map[base.Key]pace{}
	}
	now := p.server.node.Now()
	k := p.paces[key]
	if k.handovers > 0 && now == k.movedAt {
		return
	}
	if k.handovers > 0 {
		took := min(now-k.movedAt, kv.LongestHandover)
		k.interval += (took - k.interval) / time.Duration(min(k.handovers, paceWeight))
	}
	k.handovers++
	if passesRecall {
		k.passedOver++
	} else {
		k.passedOver = 0
	}
	k.movedAt = now
	p.paces[key] = k
}

// countPlaces finds the place of each request that waits for a lock. It forgets the paces of the keys for which none
// waits.
func (p *Participant) countPlaces() {
	if len(p.parked) == 0 {
		p.paces = nil
		return
	}
	type line struct {
		turns  int  // of the requests so far, where neighbours that would share the lock make one turn
		shares bool // the last of them would
	}
	lines := map[base.Key]line{}
	p.orderQueues(p.parked)
	for _, q := range p.parked {
		if q.blockedOn == nil || q.blockedOn.Mode == rpc.Read {
			continue
		}
		key := q.blockedOn.Key
		l := lines[key]
		shares := q.blockedOn.Mode != rpc.Write
		if !shares || !l.shares {
			l.turns++
		}
		l.shares = shares
		lines[key] = l
		q.ahead = l.turns - 1
	}
	for key := range p.paces {
		if lines[key].turns == 0 {
			delete(p.paces, key)
		}
	}
}
