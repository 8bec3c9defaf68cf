package transport

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/network/certs"
)

func busyWithTick(every time.Duration) func(*Network) {
	return func(n *Network) {
		n.pacer.busyUntil.Store(math.MaxInt64)
		n.SetTick(every)
	}
}

func TestOnlyABusyLinkOfABusyNodeWaitsForTheTick(t *testing.T) {
	n := NewNetwork(Config{Self: base.Process{Node: 1}})
	defer n.Close()
	n.SetTick(time.Hour)
	l := &n.peer(2).links[host.Live]
	l.lastWrite.Store(1)
	if l.urgencyOf(host.Live) != atOnce {
		t.Error("a quiet node waits")
	}
	n.pacer.busyUntil.Store(math.MaxInt64)
	if l.urgencyOf(host.Live) != onTick || l.urgencyOf(host.Control) != atOnce {
		t.Error("a busy node's Live messages should wait, and no others")
	}
	n.SetTick(time.Nanosecond)
	if l.urgencyOf(host.Live) != atOnce {
		t.Error("a link that has been quiet waits")
	}
}

func TestATickWritesOneFrameToEachPeer(t *testing.T) {
	from := startNode(t, 1, options{configure: busyWithTick(time.Hour)})
	peers := []*testNode{startNode(t, 2, options{}), startNode(t, 3, options{})}
	for _, to := range peers {
		from.members.Merge(to.member)
		from.Send(to.member.ID, host.Live, 0, nil) // the first goes at once
		next(t, to.inbox)
	}
	for range 100 {
		for _, to := range peers {
			from.Send(to.member.ID, host.Live, 0, nil)
		}
	}
	from.ticker.tick(0)
	for range 100 {
		next(t, peers[0].inbox)
		next(t, peers[1].inbox)
	}
	if frames := from.Traffic(host.Live).SentFrames; frames != 4 {
		t.Errorf("%d frames, and not two for each peer", frames)
	}
}

// The ticks fill one peer's socket, and so leave a frame half written. The other peer must not notice.
func TestAPeerThatDoesNotReadHoldsNoTickUpAndLosesNothing(t *testing.T) {
	for name, keyring := range map[string]*certs.Keyring{"plain": nil, "tls": newAuthority(t).node()} {
		t.Run(name, func(t *testing.T) {
			reads, arrived := make(chan struct{}), make(chan []byte, 1<<16)
			stuck := startNode(t, 2, options{keyring: keyring, receive: func(_ base.Process, _ host.Port, m []byte) {
				arrived <- m
				<-reads
			}})
			other := startNode(t, 3, options{keyring: keyring})
			from := startNode(t, 1, options{keyring: keyring, configure: func(n *Network) {
				busyWithTick(time.Hour)(n)
				n.watchEvery = time.Hour
			}})
			from.members.Merge(stuck.member, other.member)
			message := func(i int) []byte {
				size := 1 + rand.New(rand.NewPCG(uint64(i), 0)).IntN(frameSize/5)
				return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(i)), size)
			}
			sent := 0
			for ; from.Queued(2, host.Live) < 1<<20; sent++ {
				from.Send(2, host.Live, 0, message(sent))
				from.Send(3, host.Live, 0, nil)
				from.ticker.tick(0)
				next(t, other.inbox)
			}
			close(reads)
			for i := range sent {
				if !bytes.Equal(next(t, arrived), message(i)) {
					t.Fatalf("message %d of %d is damaged or out of order", i, sent)
				}
			}
		})
	}
}

// The tick, the beat's timer and the link's goroutine all write, and receipts come between.
func TestMessagesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	const messages = 20_000
	keyring := newAuthority(t).node()
	configure := func(n *Network) {
		busyWithTick(50 * time.Microsecond)(n)
		n.watchEvery = time.Hour // or the peer would seem silent between its receipts
	}
	a := startNode(t, 1, options{keyring: keyring, configure: configure})
	b := startNode(t, 2, options{keyring: keyring})
	a.members.Merge(b.member)
	dice := rand.New(rand.NewPCG(1, 0))
	for i := range messages {
		message := make([]byte, 4+dice.IntN(1<<dice.IntN(8))*dice.IntN(1<<dice.IntN(10)))
		binary.BigEndian.PutUint32(message, uint32(i))
		a.Send(2, []host.Class{host.Live, host.Unhurried}[dice.IntN(2)], 0, message)
		for a.Queued(2, host.Live) > QueueLimit[host.Live]/2 { // beyond the limit, messages are dropped
			time.Sleep(time.Millisecond)
		}
		switch dice.IntN(100) {
		case 0:
			a.EndBeat()
		case 1:
			time.Sleep(100 * time.Microsecond)
		case 2:
			if c := a.peer(2).links[host.Live].connection(); c != nil {
				c.sendReceipt(false)
			}
		}
	}
	for i := range messages {
		if got := binary.BigEndian.Uint32(next(t, b.inbox).message); got != uint32(i) {
			t.Fatalf("message %d came in place of %d", got, i)
		}
	}
}

func TestAPeerThatIsShortOfCPUIsSentFewerFrames(t *testing.T) {
	for name, trip := range map[string]time.Duration{"near": distant / 2, "far": 2 * distant} {
		t.Run(name, func(t *testing.T) {
			const wanted, lasts = 8 * time.Millisecond, 400 * time.Millisecond
			from := startNode(t, 1, options{configure: func(n *Network) {
				busyWithTick(ShortestTick)(n)
				n.watchEvery = time.Hour
			}})
			to := startNode(t, 2, options{configure: func(n *Network) { n.SetTick(wanted) }})
			from.members.Merge(to.member)
			to.members.Merge(from.member)
			to.Send(1, host.Control, 0, nil)
			next(t, from.inbox)
			from.peer(2).links[host.Control].connection().bareTrip.Store(int64(trip))

			began, sent := time.Now(), 0
			for ; time.Since(began) < lasts; sent++ {
				from.Send(2, host.Live, 0, nil)
				from.EndBeat()
				time.Sleep(200 * time.Microsecond)
			}
			for range sent {
				next(t, to.inbox)
			}
			most := time.Since(began)/(wanted/2) + 2
			if frames := from.Traffic(host.Live).SentFrames; frames > uint64(most) {
				t.Errorf("%d messages took %d frames, and at most %d were wanted", sent, frames, most)
			}
		})
	}
}

func TestAMessageThatIsSentBeforeAFrameLeavesWithIt(t *testing.T) {
	from, to := startNode(t, 1, options{configure: busyWithTick(time.Hour)}), startNode(t, 2, options{})
	from.members.Merge(to.member)
	send := func() { from.Send(2, host.Live, 0, nil) }
	if from.BeforeFrame(2, send) {
		t.Error("a quiet link has a frame to wait for")
	}
	send()
	next(t, to.inbox)
	for others := range 2 {
		for range others {
			send()
		}
		if !from.BeforeFrame(2, send) {
			t.Fatal("a busy link has no frame to wait for")
		}
		from.ticker.tick(0)
		for range others + 1 {
			next(t, to.inbox)
		}
	}
	from.ticker.tick(0)
	if traffic := from.Traffic(host.Live); traffic.SentFrames != 3 || traffic.SentMessages != 4 {
		t.Errorf("%d messages took %d frames, and not 4 in 3", traffic.SentMessages, traffic.SentFrames)
	}
}

func TestAFewSlowTripsDoNotMakeANeighbourDistant(t *testing.T) {
	n := NewNetwork(Config{Self: base.Process{Node: 1}})
	defer n.Close()
	p, c := n.peer(2), new(connection)
	p.links[host.Control].connections[dialled].Store(c)
	for _, step := range []struct {
		trip    time.Duration
		times   int
		distant bool
	}{
		{2 * distant, 1, true}, {time.Millisecond, 1, false}, {time.Second, 5, false}, {2 * distant, 5, true},
	} {
		for range step.times {
			c.noteTrip(step.trip)
		}
		if p.isDistant() != step.distant {
			t.Errorf("after %d more trips of %v, the peer is distant: %v", step.times, step.trip, !step.distant)
		}
	}
}
