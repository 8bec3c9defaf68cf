package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/certs"
)

// patience is how long a test waits for something that must happen.
const patience = time.Minute

var quiet = slog.New(slog.DiscardHandler)

type delivery struct {
	from    base.Process
	port    host.Port
	message []byte
}

type testNode struct {
	*Network
	member  membership.Member
	members *membership.Table
	server  *Server
	inbox   chan delivery
	removed chan bool
}

type options struct {
	cluster   string
	run       uint32
	listen    string
	keyring   *certs.Keyring
	receive   host.Receiver
	configure func(*Network)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startNode(t testing.TB, id base.NodeID, o options) *testNode {
	if o.listen == "" {
		o.listen = "127.0.0.1:0"
	}
	listener := must(net.Listen("tcp", o.listen))
	n := &testNode{inbox: make(chan delivery, 1<<16), removed: make(chan bool, 64)}
	n.member = membership.Member{ID: id, Address: listener.Addr().String()}
	cfg := Config{Cluster: o.cluster, Self: base.Process{Node: id, Incarnation: o.run}, Log: quiet, Removed: func(replaced bool) { n.removed <- replaced }}
	var security *tls.Config
	if o.keyring != nil {
		cfg.Dialer.TLS, security = o.keyring.Client(), o.keyring.Server(true)
	}
	n.Network = NewNetwork(cfg)
	if o.configure != nil {
		o.configure(n.Network)
	}
	n.members = membership.New(membership.Config{Self: id})
	n.members.Merge(n.member)
	if o.receive == nil {
		o.receive = func(from base.Process, port host.Port, message []byte) { n.inbox <- delivery{from, port, message} }
	}
	n.Start(n.members, o.receive)
	n.server = Serve(listener, security, func(_ context.Context, caller Caller, _ string, _ json.RawMessage) (any, error) {
		return caller, nil
	})
	n.server.Attach(n.Network)
	t.Cleanup(n.stop)
	return n
}

func (n *testNode) stop() {
	n.server.Close()
	n.Close()
}

func next[T any](t testing.TB, c chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting for " + what)
		}
	}
}

// sendUntilHeard repeats a message, as a protocol would, until it arrives.
func sendUntilHeard(t testing.TB, from, to *testNode, message string) {
	t.Helper()
	eventually(t, "the message "+message, func() bool {
		from.Send(to.member.ID, host.Live, 0, []byte(message))
		for len(to.inbox) > 0 {
			if string((<-to.inbox).message) == message {
				return true
			}
		}
		return false
	})
}

// shake plays a peer by hand, as far as the welcome.
func shake(to *testNode, d Dialer, h peerHello) (net.Conn, error) {
	conn, _, err := d.greet(context.Background(), to.member.Address, patience, hello{Peer: &h})
	return conn, err
}

func frameOf(message string) []byte {
	f := appendMessage(make([]byte, headerSize), 0, []byte(message))
	seal(f, 0, 0, 0)
	return f
}

// awaitHangUp returns once the other side has closed the connection.
func awaitHangUp(t testing.TB, conn net.Conn) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, conn); err != nil && err.(net.Error).Timeout() {
		t.Fatal("the connection is still open")
	}
}

// relay forwards connections, and can turn the present ones into black holes, as a router that lost its state would.
type relay struct {
	net.Listener
	mu    sync.Mutex
	holes [2]int // in each direction, the connections numbered below this are silent
	conns int
}

func startRelay(t testing.TB, target string) *relay {
	r := &relay{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { r.Close() })
	go func() {
		for {
			near, err := r.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			r.mu.Lock()
			go r.pump(near, far, r.conns, 0)
			go r.pump(far, near, r.conns, 1)
			r.conns++
			r.mu.Unlock()
		}
	}()
	return r
}

func (r *relay) pump(from, to net.Conn, number, direction int) {
	defer to.Close()
	for buf := make([]byte, 4096); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		r.mu.Lock()
		silent := number < r.holes[direction]
		r.mu.Unlock()
		if !silent {
			to.Write(buf[:n])
		}
	}
}

func (r *relay) silence(direction int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holes[direction] = r.conns
}

func (r *relay) connections() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conns
}
