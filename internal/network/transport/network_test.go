package transport

import (
	"bufio"
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/certs"
)

func TestMessagesArriveWholeAndOnce(t *testing.T) {
	for name, keyring := range map[string]*certs.Keyring{"plain": nil, "tls": newAuthority(t).node()} {
		a, b := startNode(t, 1, options{keyring: keyring, run: 7}), startNode(t, 2, options{keyring: keyring})
		a.members.Merge(b.member)
		for _, to := range []*testNode{b, a} {
			const senders, each = 6, 300
			message := func(sender, i int) []byte {
				r := rand.New(rand.NewPCG(uint64(sender), uint64(i)))
				size := r.IntN(100)
				if class := host.Class(sender % host.Classes); class != host.Control && i%10 == 0 {
					size = []int{frameSize - 40 + r.IntN(60), r.IntN(3 * frameSize)}[r.IntN(2)]
				}
				return bytes.Repeat([]byte{byte(i)}, size)
			}
			var wg sync.WaitGroup
			for sender := range senders {
				wg.Go(func() {
					for i := range each {
						a.Send(to.member.ID, host.Class(sender%host.Classes), host.Port(sender), message(sender, i))
					}
				})
			}
			wg.Wait()
			var got [senders][][]byte
			for range senders * each {
				d := next(t, to.inbox)
				if d.from != (base.Process{Node: 1, Incarnation: 7}) {
					t.Fatalf("%s: a message from %v", name, d.from)
				}
				got[d.port] = append(got[d.port], d.message)
			}
			for sender := range got { // only now, in case a buffer was used again
				for i, m := range got[sender] {
					if !bytes.Equal(m, message(sender, i)) {
						t.Fatalf("%s: message %d of sender %d to node %d differs", name, i, sender, to.member.ID)
					}
				}
			}
		}
	}
}

func TestOnlyAReentrantPortIsDeliveredWithinSend(t *testing.T) {
	var sending sync.Mutex
	heard := make(chan host.Port, 2)
	n := startNode(t, 1, options{
		configure: func(n *Network) { n.cfg.Reentrant = func(port host.Port) bool { return port == 1 } },
		receive: func(_ base.Process, port host.Port, _ []byte) {
			if port != 1 {
				sending.Lock()
				defer sending.Unlock()
			}
			heard <- port
		},
	})
	sending.Lock()
	n.Send(1, host.Live, 0, nil)
	n.Send(1, host.Live, 1, nil)
	if len(heard) != 1 || <-heard != 1 {
		t.Error("the reentrant port's message was not delivered at once")
	}
	sending.Unlock()
	next(t, heard)
}

func TestReplyFlowsBeforeGossip(t *testing.T) {
	a, b := startNode(t, 1, options{}), startNode(t, 2, options{})
	a.members.Merge(b.member)
	a.Send(2, host.Live, 0, []byte("question"))
	b.Send(next(t, b.inbox).from.Node, host.Live, 0, []byte("answer"))
	next(t, a.inbox)
}

func TestLongestMessagePassesAndSoDoThoseBehindIt(t *testing.T) {
	a, b := startNode(t, 1, options{}), startNode(t, 2, options{})
	a.members.Merge(b.member)
	huge := make([]byte, MaxMessage+1)
	a.Send(2, host.Live, 0, huge)
	a.Send(2, host.Live, 0, huge[:MaxMessage])
	a.Send(2, host.Live, 0, []byte("small"))
	if first, second := len(next(t, b.inbox).message), len(next(t, b.inbox).message); first != MaxMessage || second != 5 {
		t.Fatalf("got %d and %d bytes", first, second)
	}
}

func TestAMessageThatIsTooLongIsLogged(t *testing.T) {
	var log strings.Builder
	n := NewNetwork(Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	defer n.Close()
	n.Send(2, host.Live, 0, make([]byte, MaxMessage+1))
	if !strings.Contains(log.String(), "too long") {
		t.Errorf("the log says %q", log.String())
	}
}

func TestQueueIsBounded(t *testing.T) {
	n := NewNetwork(Config{Log: quiet}) // never started, so nothing leaves
	defer n.Close()
	for range QueueLimit[host.Control]/1000 + 100 {
		n.Send(2, host.Control, 0, make([]byte, 1000))
	}
	if queued, limit := n.Queued(2, host.Control), QueueLimit[host.Control]; queued < limit || queued > limit+1100 {
		t.Fatalf("%d bytes are queued, with a limit of %d", queued, limit)
	}
	if n.Traffic(host.Control).Dropped == 0 {
		t.Fatal("no drop was counted")
	}
}

func TestPeerIsReachedAgainAfterItRestarts(t *testing.T) {
	a, b := startNode(t, 1, options{}), startNode(t, 2, options{run: 1, listen: "127.0.0.1:0"})
	a.members.Merge(b.member)
	sendUntilHeard(t, a, b, "before")
	b.stop()
	eventually(t, "messages to be dropped", func() bool {
		a.Send(2, host.Live, 0, nil)
		return a.Traffic(host.Live).Dropped > 0
	})
	// It comes back elsewhere, so only its hello can say where.
	b = startNode(t, 2, options{run: 2})
	b.member.Version = 1
	b.members.Merge(a.member, b.member)
	b.Send(1, host.Control, 0, []byte("question"))
	next(t, a.inbox)
	a.Send(2, host.Live, 0, []byte("one answer"))
	for string(next(t, b.inbox).message) != "one answer" {
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	hurry := options{configure: func(n *Network) { n.watchEvery = 20 * time.Millisecond }}
	for direction := range 2 {
		a, b := startNode(t, 1, hurry), startNode(t, 2, hurry)
		r := startRelay(t, b.member.Address)
		a.members.Merge(membership.Member{ID: 2, Address: r.Addr().String()})
		sendUntilHeard(t, a, b, "before")
		before := r.connections()
		r.silence(direction)
		eventually(t, "a new connection", func() bool {
			a.Send(2, host.Live, 0, nil)
			return r.connections() > before
		})
		sendUntilHeard(t, a, b, "after")
		if a.Breaks(2, host.Live) == 0 {
			t.Error("the break is not counted")
		}
	}
}

func TestOnlySilenceWithBytesOutstandingCounts(t *testing.T) {
	c := &connection{}
	c.sendingReceipt.Store(true) // it has no socket to send one to
	for range 10 * maxSilence {  // idle
		c.watch()
	}
	c.written.Store(1 << 20)
	for range 10 * maxSilence { // slow
		c.heard.Add(1)
		c.watch()
	}
	for range maxSilence - 1 {
		c.watch()
	}
	if c.err() != nil {
		t.Fatal("gave up too soon")
	}
	c.watch()
	if c.err() != errSilent {
		t.Fatal("did not give up")
	}
}

func TestRepliesTakeTheConnectionOfTheRequests(t *testing.T) {
	for _, ids := range [][2]base.NodeID{{1, 2}, {2, 1}} {
		a, b := startNode(t, ids[0], options{}), startNode(t, ids[1], options{})
		a.members.Merge(b.member)
		sendUntilHeard(t, a, b, "question")
		sendUntilHeard(t, b, a, "answer")
		if b.peer(ids[0]).links[host.Live].connections[dialled].Load() != nil {
			t.Errorf("node %d dialled back", ids[1])
		}
	}
}

func TestAPeerThatDialsAgainHasDroppedTheOldConnection(t *testing.T) {
	a, b := startNode(t, 1, options{}), startNode(t, 2, options{})
	a.members.Merge(b.member)
	sendUntilHeard(t, a, b, "before")
	p := a.peer(2)
	old := p.links[host.Live].connection()
	p.mu.Lock()
	old.adopted = old.adopted.Add(-time.Hour)
	p.mu.Unlock()

	again := must(shake(a, Dialer{}, peerHello{From: b.member, To: 1, Class: host.Live}))
	defer again.Close()
	again.Write(frameOf("again"))
	next(t, a.inbox)
	if old.err() == nil {
		t.Error("the old connection is still in use")
	}
}

// One node's frames keep arriving, so only the other node can find out.
func TestConnectionThatIsSilentOneWayIsReplacedWhileBothSend(t *testing.T) {
	hurry := options{configure: func(n *Network) { n.watchEvery = 20 * time.Millisecond }}
	for direction := range 2 {
		a, b := startNode(t, 1, hurry), startNode(t, 2, hurry)
		r := startRelay(t, b.member.Address)
		a.members.Merge(membership.Member{ID: 2, Address: r.Addr().String()})
		sendUntilHeard(t, a, b, "before")
		r.silence(direction)
		eventually(t, "messages to pass both ways", func() bool {
			a.Send(2, host.Live, 1, nil)
			b.Send(1, host.Live, 1, nil)
			return len(a.inbox) > 0 && slices.ContainsFunc(drain(b), func(d delivery) bool { return d.port == 1 })
		})
	}
}

func drain(n *testNode) (all []delivery) {
	for len(n.inbox) > 0 {
		all = append(all, <-n.inbox)
	}
	return all
}

func TestOlderRunIsNeverHeardAfterANewer(t *testing.T) {
	b := startNode(t, 2, options{})
	from := membership.Member{ID: 1, Address: "127.0.0.1:1"}
	connected := must(shake(b, Dialer{}, peerHello{From: from, Incarnation: 9, To: 2, Class: host.Live}))
	connected.Write(frameOf("old"))
	next(t, b.inbox)
	heldUp := must(shake(b, Dialer{}, peerHello{From: from, Incarnation: 9, To: 2, Class: host.Bulk}))

	newer := must(shake(b, Dialer{}, peerHello{From: from, Incarnation: 3, To: 2, Class: host.Control}))
	newer.Write(frameOf("new"))
	next(t, b.inbox)

	// The dead process's hello alone, which nobody is left to follow with a frame, displaces nothing.
	abort(must(shake(b, Dialer{}, peerHello{From: from, Incarnation: 9, To: 2, Class: host.Control})))
	connected.Write(frameOf("late"))
	heldUp.Write(frameOf("late"))
	awaitHangUp(t, connected)
	awaitHangUp(t, heldUp)
	newer.Write(frameOf("still new"))
	if d := next(t, b.inbox); string(d.message) != "still new" {
		t.Fatalf("heard %q from run %d", d.message, d.from.Incarnation)
	}
}

func TestRemovedNodeIsToldSo(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		a, b := startNode(t, 1, options{}), startNode(t, 2, options{})
		a.members.Merge(b.member)
		sendUntilHeard(t, a, b, "while a member")
		gone := a.member
		gone.Status = membership.Removed
		if replaced {
			b.members.Merge(membership.Member{ID: 3, Address: gone.Address})
		}
		b.members.Merge(gone)
		eventually(t, "the refusal", func() bool {
			a.Send(2, host.Live, 0, nil)
			return len(a.removed) > 0
		})
		if got := <-a.removed; got != replaced {
			t.Fatalf("replaced = %v, want %v", got, replaced)
		}
	}
}

func TestDamagedFrameIsNotDelivered(t *testing.T) {
	good := frameOf("a message")
	for i := range good {
		if i >= 8 && i < headerSize { // the stamp and the tick only time the frames
			continue
		}
		bad := bytes.Clone(good)
		bad[i] ^= 0x20
		if _, err := readFrame(bufio.NewReader(bytes.NewReader(bad))); err == nil {
			t.Errorf("a change to byte %d went unnoticed", i)
		}
	}
	for _, body := range []string{"\x00", "\x05\x00abc", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00"} {
		if err := unpack([]byte(body), false, func(host.Port, []byte) { t.Errorf("%q was delivered", body) }); !errors.Is(err, errBadFrame) {
			t.Errorf("%q: %v", body, err)
		}
	}
}

func TestHeldMessagesLeaveWithTheNextOrWhenReleased(t *testing.T) {
	q := queue{limit: 1 << 20}
	first := q.push(0, nil, unhurried)
	if second := q.push(0, nil, unhurried); !first.held || first.wake || second.held || second.wake || q.due() {
		t.Fatalf("two held messages: %+v, then %+v", first, second)
	}
	if !q.push(0, nil, atOnce).wake {
		t.Fatal("a Live message woke nobody")
	}
	var b batch
	q.take(&b)
	next := q.push(0, nil, unhurried)
	if b.messages != 3 || q.release(first.number) || !q.release(next.number) || !q.due() {
		t.Fatalf("took %d messages, or released the wrong batch", b.messages)
	}
}

func TestUnhurriedMessagesOfABusyNodeArriveInOrder(t *testing.T) {
	busy := options{configure: func(n *Network) { n.pacer.busyUntil.Store(math.MaxInt64) }}
	a, b := startNode(t, 1, busy), startNode(t, 2, options{})
	a.members.Merge(b.member)
	for _, classes := range [][]host.Class{{host.Live}, {host.Unhurried}, {host.Unhurried, host.Live, host.Unhurried}} {
		for i, class := range classes {
			a.Send(2, class, host.Port(i), nil)
		}
		for i := range classes {
			if got := next(t, b.inbox).port; got != host.Port(i) {
				t.Fatalf("message %d came in place of %d", got, i)
			}
		}
	}
}

func TestMessagesToADistantPeerWaitForTheBeatButNotForEver(t *testing.T) {
	n := NewNetwork(Config{Self: base.Process{Node: 1}}) // never started, so nothing is taken from the queues
	defer n.Close()
	for id, trip := range map[base.NodeID]time.Duration{2: 2 * distant, 3: distant / 2} {
		c := new(connection)
		c.bareTrip.Store(int64(trip))
		n.peer(id).links[host.Control].connections[dialled].Store(c)
	}
	send := func(to base.NodeID, class host.Class) *queue {
		n.Send(to, class, 0, nil)
		return &n.peer(to).links[class].queue
	}
	n.holding.beatUntil.Store(math.MaxInt64)
	held := send(2, host.Live)
	if held.due() || !send(2, host.Control).due() || !send(3, host.Live).due() {
		t.Fatal("only a Live message to a distant peer should wait")
	}
	n.EndBeat()
	if !held.due() {
		t.Fatal("the beat left a message behind")
	}
	held.take(new(batch))
	eventually(t, "a message leaves although no beat comes", send(2, host.Live).due)
}

func TestAMessageThatIsSentBeforeABeatEndsLeavesWithIt(t *testing.T) {
	n := NewNetwork(Config{Self: base.Process{Node: 1}}) // never started, so nothing is taken from the queues
	defer n.Close()
	c := new(connection)
	c.bareTrip.Store(int64(2 * distant))
	n.peer(2).links[host.Control].connections[dialled].Store(c)
	calls := 0
	send := func() {
		calls++
		n.Send(2, host.Live, 0, nil)
	}
	if n.BeforeFrame(2, send) {
		t.Error("a node without a beat has a frame to wait for")
	}
	n.holding.beatUntil.Store(math.MaxInt64)
	if !n.BeforeFrame(2, send) {
		t.Fatal("a node with a beat has no frame to wait for")
	}
	n.EndBeat()
	if !n.peer(2).links[host.Live].queue.due() {
		t.Error("the message has missed the beat")
	}
	n.EndBeat()
	if calls != 1 {
		t.Errorf("the function was called %d times", calls)
	}
}

func TestANodeIsBusyOnlyWhileItSendsMuch(t *testing.T) {
	p, now := pacer{}, time.Second
	send := func(messages int, every time.Duration) (busy bool) {
		for range messages {
			now += every
			p.note(now, 1)
		}
		return p.busy(now)
	}
	if send(2000, time.Millisecond) {
		t.Error("busy at 1,000 messages a second")
	}
	if !send(2000, 100*time.Microsecond) {
		t.Error("not busy at 10,000 messages a second")
	}
	if send(500, time.Millisecond) {
		t.Error("still busy after the load has gone")
	}
}
