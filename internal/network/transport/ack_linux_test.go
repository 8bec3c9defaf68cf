package transport

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"regionfast/internal/base/host"
)

// Each message is awaited, so each is a segment of its own. Without delayAcks each is also acknowledged by itself,
// unless the kernel happens to delay unasked. A process that stalls for 40 ms at the wrong moment loses the setting
// until the link next pauses, so the test asks that one connection of several keeps it.
func TestNotEveryFrameCostsAnAcknowledgement(t *testing.T) {
	const frames, connections = 400, 6
	var packets []uint32
	for range connections {
		packets = append(packets, packetsInAnswerTo(t, frames))
	}
	if slices.Min(packets) > frames*7/8 {
		t.Errorf("%d frames were answered with %d packets", frames, packets)
	}
}

func packetsInAnswerTo(t *testing.T, frames int) uint32 {
	from, to := startNode(t, 1, options{}), startNode(t, 2, options{})
	from.members.Merge(to.member)
	for range frames {
		from.Send(2, host.Live, 0, []byte("hello"))
		next(t, to.inbox)
	}
	sent, known := packetsSent(to.peer(1).links[host.Live].connection().conn)
	if !known {
		t.Fatal("the kernel does not count a connection's packets")
	}
	return sent
}

// Some kernels delay acknowledgements unasked, so the count of packets cannot show that a link asks for it.
func TestALiveLinkAsksForDelayedAcknowledgements(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	quick := func() (option int) {
		withSocket(conn, func(fd int) { option, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK) })
		return option
	}
	before := quick()
	(&connection{conn: conn, class: host.Live}).noteFrame(0)
	if after := quick(); before != 1 || after != 0 {
		t.Errorf("TCP_QUICKACK went from %d to %d with the first frame", before, after)
	}
}
