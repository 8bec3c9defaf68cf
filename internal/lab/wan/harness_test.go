package wan

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

// The test network has two hosts in one region, and one in each of two others.
const (
	east1 = iota
	east2
	west
	far
)

const (
	ms       = time.Millisecond
	eastWest = 65 * ms // round trips
	eastFar  = 90 * ms
	quiet    = 300 * ms // long enough for anything not held to arrive
	patience = time.Minute
)

func testIP(third, host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 99, byte(third), byte(host + 1)})
}
func hostIP(host int) netip.Addr { return testIP(200, host) }

type testNetwork struct {
	*Network
	t         *testing.T
	sites     []Site
	listeners []*net.TCPListener
}

func newTestNetwork(t *testing.T, tunnels ...int) *testNetwork {
	n := &testNetwork{t: t}
	for host, region := range []Region{USEast, USEast, USWest, EUCentral} {
		l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: hostIP(host).AsSlice()})
		must(t, err)
		t.Cleanup(func() { l.Close() })
		listen := l.Addr().(*net.TCPAddr).AddrPort()
		advertise := netip.AddrPortFrom(testIP(201, host), listen.Port())
		n.listeners = append(n.listeners, l)
		n.sites = append(n.sites, Site{Region: region, Listen: listen, Advertise: advertise})
	}
	for _, host := range tunnels {
		n.sites[host].Tunnel = true
	}
	network, err := Start(n.sites)
	must(t, err)
	t.Cleanup(network.Close)
	n.Network = network
	return n
}

func (n *testNetwork) adopt(c *net.TCPConn, err error) *net.TCPConn {
	n.t.Helper()
	must(n.t, err)
	n.t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(patience))
	return c
}

func (n *testNetwork) dial(from, to int) *net.TCPConn {
	n.t.Helper()
	source := &net.TCPAddr{IP: hostIP(from).AsSlice()}
	return n.adopt(net.DialTCP("tcp4", source, net.TCPAddrFromAddrPort(n.sites[to].Advertise)))
}

func (n *testNetwork) accept(host int) *net.TCPConn {
	n.t.Helper()
	n.listeners[host].SetDeadline(time.Now().Add(patience))
	return n.adopt(n.listeners[host].AcceptTCP())
}

func (n *testNetwork) expectNoCaller(host int) {
	n.t.Helper()
	n.listeners[host].SetDeadline(time.Now().Add(quiet))
	if c, err := n.listeners[host].Accept(); err == nil {
		n.t.Fatalf("got a connection from %v", c.RemoteAddr())
	}
}

func (n *testNetwork) connect(from, to int) (caller, callee *net.TCPConn) {
	n.t.Helper()
	return n.dial(from, to), n.accept(to)
}

func (n *testNetwork) expectConnections(want int64) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * ms) {
		load := n.Stats()
		if load.Connections == want {
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("the relay holds %d connections, want %d", load.Connections, want)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func send(t *testing.T, c net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(c, text)
	must(t, err)
}

func expect(t *testing.T, c net.Conn, want string) {
	t.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(c, got)
	must(t, err)
	if string(got) != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func expectError(t *testing.T, c net.Conn, want error) {
	t.Helper()
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("read gave %d bytes and %v, want %v", n, err, want)
	}
}

func expectSilence(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(quiet))
	expectError(t, c, os.ErrDeadlineExceeded)
	c.SetReadDeadline(time.Now().Add(patience))
}

// expectTrip sends a byte, which must not arrive early.
func expectTrip(t *testing.T, from, to net.Conn, atLeast time.Duration) {
	t.Helper()
	start := time.Now()
	send(t, from, "x")
	expect(t, to, "x")
	if took := time.Since(start); took < atLeast {
		t.Errorf("a trip of %v took %v", atLeast, took)
	}
}
