package catchup

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Probe follows a turn's bytes. The receiver only hands it back.
type Probe struct {
	At    time.Duration // on the sender's clock
	Total int64         // the flow's bytes so far
	Bytes int           // of this turn
	Own   time.Duration // how long it may have waited for nothing but its own turn's bytes
}

// Answer says that everything before a probe has been taken in, or lost.
type Answer struct {
	Probe
	Held    time.Duration // its time at the receiver
	Excused time.Duration // of that, what an idle disk would have taken too
	Share   int64         // the most bytes a second that the sender may send, or zero
	// Capped is the same without the limit for the receiver's cores, of which one large value takes little for its size.
	Capped int64
}

// Code is the binary form of an answer, and of a probe, which is an answer with nothing filled in.
func (a *Answer) Code(c *codec.Coder) {
	codec.Uint(c, &a.At)
	codec.Uint(c, &a.Total)
	codec.Uint(c, &a.Bytes)
	codec.Uint(c, &a.Own)
	codec.Uint(c, &a.Held)
	codec.Uint(c, &a.Excused)
	codec.Uint(c, &a.Share)
	codec.Uint(c, &a.Capped)
}

// Receiver is a node's side of all the flows to it. It is safe for concurrent use.
type Receiver struct {
	Cap int64 // bytes a second from all senders together, or zero

	mu       sync.Mutex
	senders  map[base.NodeID]time.Duration // when each was last heard
	quickest time.Duration                 // sync of late
	syncedAt time.Duration
	intake   intake
	load     Load
	lowUntil time.Duration // see ExpectClients
	roomCap  int64         // like Cap, from SetRoom
}

// SetCap changes Cap while the receiver is in use.
func (g *Receiver) SetCap(bytesPerSecond int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.Cap = bytesPerSecond
}

// SetRoom tells the receiver how much more its disk may take.
func (g *Receiver) SetRoom(bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.roomCap = max(bytes/fillsIn, minRate)
}

// fillsIn is the fewest seconds in which catching up may use what room there is. Each byte is stored twice, in the log
// and as a row, and it takes most of a second for the senders to hear that the disk is full.
const fillsIn = 8

// SetLoad tells the receiver how its node fares now.
func (g *Receiver) SetLoad(load Load) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.load = load
}

// ExpectClients says that the node has just begun to serve.
func (g *Receiver) ExpectClients(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lowUntil = now + clientsReturnIn
}

// Synced notes how long a sync of the log took.
func (g *Receiver) Synced(now, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// A disk that has become slower for good is believed, at a millisecond a second.
	g.quickest = min(took, g.quickest+(now-g.syncedAt)/1000)
	g.syncedAt = now
	if g.senders == nil {
		g.quickest = took
		g.senders = map[base.NodeID]time.Duration{}
	}
}

// Answer answers a probe, once what came before it is on the disk. It came off the link held ago.
func (g *Receiver) Answer(now time.Duration, from base.NodeID, p Probe, held time.Duration) Answer {
	g.mu.Lock()
	defer g.mu.Unlock()
	// It waits for the sync that was under way, for a pause, and for its own.
	a := Answer{Probe: p, Held: held, Excused: min(held, 2*g.quickest+2*time.Millisecond)}
	limit := int64(g.intake.take(now, p.Bytes, g.load))
	if now < g.lowUntil {
		g.intake.limit = 0 // it begins afresh
		limit = leastIntake
	}
	capped := min(cmp.Or(g.Cap, g.roomCap), cmp.Or(g.roomCap, g.Cap))
	if capped > 0 {
		limit = min(limit, capped)
	}
	if g.senders != nil {
		g.senders[from] = now
		maps.DeleteFunc(g.senders, func(_ base.NodeID, at time.Duration) bool { return now-at > lostAfter })
		a.Share = max(1, limit/int64(len(g.senders)))
		if capped > 0 {
			a.Capped = max(1, capped/int64(len(g.senders)))
		}
	}
	return a
}
