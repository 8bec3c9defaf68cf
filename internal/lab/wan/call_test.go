package wan

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestEachDirectionTakesHalfTheRoundTripAndKeepsTheCallersIP(t *testing.T) {
	n := newTestNetwork(t)
	for _, c := range []struct {
		from, to int
		want     time.Duration
	}{{east1, east2, 0}, {east1, west, eastWest / 2}, {far, east2, eastFar / 2}} {
		caller, callee := n.connect(c.from, c.to)
		if got := callee.RemoteAddr().(*net.TCPAddr).IP.String(); got != hostIP(c.from).String() {
			t.Errorf("the callee saw a call from %s, want the caller's IP", got)
		}
		expectTrip(t, caller, callee, c.want)
		expectTrip(t, callee, caller, c.want)
	}
}

func TestStreamsArriveIntactAndAreCounted(t *testing.T) {
	n := newTestNetwork(t)
	caller, callee := n.connect(west, east1)
	data := make([]byte, 48<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	go func() {
		for rest := data; len(rest) > 0; {
			written, err := caller.Write(rest[:min(len(rest), 1+rand.N(1<<rand.N(19)))])
			if err != nil {
				return
			}
			rest = rest[written:]
		}
		caller.CloseWrite()
	}()
	time.Sleep(quiet) // so that the relay meets a full socket, too
	got, err := io.ReadAll(callee)
	must(t, err)
	if !bytes.Equal(got, data) {
		t.Fatalf("got %d bytes that differ from the %d sent", len(got), len(data))
	}

	send(t, callee, "thanks") // the other direction outlives the first
	callee.Close()
	expect(t, caller, "thanks")
	expectError(t, caller, io.EOF)
	n.expectConnections(0)
	if sent := n.Stats().Bytes; sent[USWest][USEast] != int64(len(data)) || sent[USEast][USWest] != 6 {
		t.Errorf("bytes by link: %v", sent)
	}
}

func TestASenderBlocksWhenTheReceiverDoesNotRead(t *testing.T) {
	n := newTestNetwork(t)
	caller, _ := n.connect(east1, west)
	caller.SetWriteDeadline(time.Now().Add(time.Second))
	const beyondAllBuffers = window + 128<<20
	if written, err := caller.Write(make([]byte, beyondAllBuffers)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the relay took %d bytes that nobody read: %v", written, err)
	}
}

func TestPartitionHoldsBytesUntilHealed(t *testing.T) {
	for name, other := range map[string]int{"between regions": far, "inside a region": east2} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t)
			caller, callee := n.connect(east1, other)
			toBystander, bystander := n.connect(east1, west)
			n.Partition([][]int{{east1}, {other}}, false)

			send(t, caller, "out")
			send(t, callee, "back")
			callee.CloseWrite()
			send(t, toBystander, "on no side")
			expect(t, bystander, "on no side")
			expectSilence(t, caller)
			expectSilence(t, callee)

			n.Partition(nil, false)
			expect(t, callee, "out")
			expect(t, caller, "back")
			expectError(t, caller, io.EOF)
		})
	}
}

func TestPartitionCatchesBytesInFlightAndReplacesTheLast(t *testing.T) {
	n := newTestNetwork(t)
	caller, callee := n.connect(east1, far)
	start := time.Now()
	send(t, caller, "on its way")
	time.Sleep(eastFar / 10)
	n.Partition([][]int{{east1}, {far}}, false)
	if time.Since(start) < eastFar/2 { // or else this machine is so busy that the bytes have had time to arrive
		expectSilence(t, callee)
	}
	n.Partition([][]int{{east1}, {west}}, false)
	expect(t, callee, "on its way")
}

func TestOneWayPartition(t *testing.T) {
	n := newTestNetwork(t)
	caller, callee := n.connect(east1, west)
	n.Partition([][]int{{west}, {east1}}, true)
	send(t, callee, "held")
	send(t, caller, "passes")
	expect(t, callee, "passes")
	expectSilence(t, caller)
	n.dial(east1, west)
	n.expectNoCaller(west) // a handshake needs both directions
}

func TestPartitionHoldsNewConnectionsAndForgetsAbandonedOnes(t *testing.T) {
	n := newTestNetwork(t)
	n.Partition([][]int{{east1}, {west}}, false)
	patient, impatient := n.dial(east1, west), n.dial(east1, west)
	send(t, patient, "patient")
	n.expectNoCaller(west)
	expectSilence(t, patient)
	impatient.Close()
	n.expectConnections(1)

	n.Partition(nil, false)
	expect(t, n.accept(west), "patient")
	n.expectNoCaller(west)
}

func TestResetsTravelLikeData(t *testing.T) {
	n := newTestNetwork(t)
	caller, callee := n.connect(east1, west)
	n.Partition([][]int{{east1}, {west}}, false)
	callee.SetLinger(0)
	callee.Close()
	expectSilence(t, caller)
	n.Partition(nil, false)
	expectError(t, caller, syscall.ECONNRESET)
	n.expectConnections(0)
}

func TestWritingToAClosedPeerFails(t *testing.T) {
	n := newTestNetwork(t)
	caller, callee := n.connect(east1, west)
	callee.Close()
	var err error
	for err == nil {
		_, err = caller.Write(make([]byte, 1024))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the writer never learned that its peer had gone")
	}
	n.expectConnections(0)
}

func TestAClosedPortRefusesAfterARoundTrip(t *testing.T) {
	n := newTestNetwork(t)
	n.listeners[far].Close()
	start := time.Now()
	expectError(t, n.dial(east1, far), syscall.ECONNRESET)
	if took := time.Since(start); took < eastFar {
		t.Errorf("the refusal took %v", took)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	n := newTestNetwork(t)
	c, err := net.DialTCP("tcp4", &net.TCPAddr{IP: hostIP(99).AsSlice()}, net.TCPAddrFromAddrPort(n.sites[west].Advertise))
	if !errors.Is(err, syscall.ECONNRESET) { // the reset may overtake the end of the dial
		expectError(t, n.adopt(c, err), syscall.ECONNRESET)
	}
	n.expectNoCaller(west)
}

func TestConnectionsShareOneQueueUnderACap(t *testing.T) {
	const bytesPerSecond, each = 4 << 20, 1 << 20
	n := newTestNetwork(t)
	n.Cap(bytesPerSecond)
	firstSender, firstReceiver := n.connect(east1, west)
	secondReceiver, secondSender := n.connect(west, east2) // whoever dials, the data goes west
	start := time.Now()
	text := string(make([]byte, each))
	go io.WriteString(firstSender, text)
	go io.WriteString(secondSender, text)
	expect(t, firstReceiver, text)
	expect(t, secondReceiver, text)
	if took := time.Since(start); took < 2*each*time.Second/bytesPerSecond {
		t.Errorf("2 MiB at 4 MiB/s took %v", took)
	}
}

func TestBulkDelaysOthersUnderACapUntilItIsLifted(t *testing.T) {
	const bytesPerSecond = 256 << 10 // the bulk would outlast our patience
	n := newTestNetwork(t)
	sender, receiver := n.connect(east1, west)
	eastEnd, westEnd := n.connect(east2, west)
	n.Cap(bytesPerSecond)
	link := &n.board.links[USEast][USWest]
	bulk := string(make([]byte, 32<<20))
	start := time.Now()
	go io.WriteString(sender, bulk)
	for link.busyUntil.Load() == 0 {
		time.Sleep(ms)
	}
	for first := link.busyUntil.Load(); time.Duration(link.busyUntil.Load()-first) < maxLinkQueue; {
		time.Sleep(ms)
	}
	send(t, eastEnd, "behind")
	expect(t, westEnd, "behind")
	if took := time.Since(start); took < maxLinkQueue+eastWest/2 {
		t.Errorf("bytes that were sent behind a full queue arrived after %v", took)
	}
	n.Cap(0)
	expect(t, receiver, bulk)
}

func TestTunnelsCanBeRepointed(t *testing.T) {
	n := newTestNetwork(t, east1)
	n.PointTunnels(west)
	first := n.dial(99, east1)
	expectTrip(t, first, n.accept(west), eastWest/2)

	n.PointTunnels(far)
	expectError(t, first, syscall.ECONNRESET)
	expectTrip(t, n.dial(99, east1), n.accept(far), eastFar/2)
}

func TestTheEndOfAWorkerIsReported(t *testing.T) {
	n := newTestNetwork(t)
	n.workers[0].Kill()
	if err := <-n.Ended(); err == nil {
		t.Error("the relay gave no reason")
	}
}
