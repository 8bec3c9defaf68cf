package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
	"regionfast/internal/network/certs"
	"regionfast/internal/network/preauth"
)

// maxBeforeHello bounds what a stranger can make us read: a TLS handshake with a chain of certificates, and a hello.
const maxBeforeHello = 32 << 10

// Caller is who made a call. Without TLS everybody is both a node and the administrator.
type Caller = certs.Identity

// Handler answers a call. Its context ends if the caller hangs up. An error that is not a *Refusal becomes one
// with the reason Failed.
type Handler func(ctx context.Context, caller Caller, method string, request json.RawMessage) (reply any, err error)

type addressKey struct{}

func withAddress(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, addressKey{}, conn.RemoteAddr().String())
}

// CallerAddress returns where the call that a Handler has been given ctx for comes from.
func CallerAddress(ctx context.Context) string {
	address, _ := ctx.Value(addressKey{}).(string)
	return address
}

// Server answers at a node's --listen address. It takes calls from the start, and peers once it has a Network.
type Server struct {
	listener net.Listener
	tls      *tls.Config
	handle   Handler
	network  atomic.Pointer[Network]
	preauth  preauth.Set
	ctx      context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	unanswered atomic.Pointer[PeerCall]
}

// PeerCall is an attempt by a member of a cluster to reach another.
type PeerCall struct {
	Cluster string
	From    string // the caller's address
	To      base.NodeID
	At      time.Time
}

// LastUnansweredPeer returns the last peer that dialled while there was no Network of its cluster to take it.
func (s *Server) LastUnansweredPeer() (PeerCall, bool) {
	call := s.unanswered.Load()
	if call == nil {
		return PeerCall{}, false
	}
	return *call, true
}

func (s *Server) noteUnanswered(h *peerHello) {
	s.unanswered.Store(&PeerCall{Cluster: h.Cluster, From: h.From.Address, To: h.To, At: time.Now()})
}

// Serve starts to accept connections. security is nil, or requires a client's certificate.
func Serve(listener net.Listener, security *tls.Config, handle Handler) *Server {
	s := &Server{listener: listener, tls: security, handle: handle}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.tasks.Go(s.accept)
	return s
}

// Attach hands peers to a network that has been started.
func (s *Server) Attach(n *Network) { s.network.Store(n) }

// Close closes the listener and every connection, and waits for the handlers.
func (s *Server) Close() {
	s.stop()
	s.listener.Close()
	s.tasks.Wait()
}

func (s *Server) accept() {
	for s.ctx.Err() == nil {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of file descriptors, most likely
			time.Sleep(minRedial)
			continue
		}
		leave := s.preauth.Enter(conn)
		s.tasks.Go(func() {
			defer conn.Close()
			defer leave()
			defer context.AfterFunc(s.ctx, func() { conn.Close() })()
			conn.SetDeadline(time.Now().Add(handshakeTimeout))
			s.serve(newSocket(conn), func() {
				conn.SetDeadline(time.Time{})
				leave()
			})
		})
	}
}

func (s *Server) serve(raw net.Conn, established func()) {
	conn, caller, h, err := s.hear(raw)
	if refusal := (*Refusal)(nil); errors.As(err, &refusal) {
		_ = writeJSON(raw, welcome{Refusal: refusal})
	}
	if err != nil {
		// Closing with input unread would reset the connection, and the caller might not learn why.
		_, _ = io.CopyN(io.Discard, raw, maxBeforeHello)
		return
	}
	agreed, refusal := agree(h)
	switch network := s.network.Load(); {
	case refusal != nil:
	case h.Cluster != "" && network == nil:
		refusal = Refuse(NotYet, "the node at that address is starting, or waiting to join")
	case h.Cluster != "" && h.Cluster != network.cfg.Cluster:
		refusal = Refuse(WrongCluster, "the node at that address is of cluster %s, and not of %s", network.cfg.Cluster, h.Cluster)
	case h.Peer == nil && network != nil && s.isSuperseded(h): // a peer is told in the Introduction
		refusal = Refuse(Incompatible, "%v", version.Superseded(network.activeVersion(), h.Newest))
	case h.Stream:
		established()
		s.serveStream(conn, caller, h)
		return
	case h.Peer == nil:
		established()
		_ = writeJSON(conn, s.call(conn, caller, h))
		return
	case !caller.Node:
		refusal = Refuse(Denied, "a client's certificate cannot act as a node's")
	case network == nil:
		s.noteUnanswered(h.Peer)
		refusal = Refuse(NotYet, "the node at that address is starting, or waiting to join")
	default:
		if h.Peer.Cluster != network.cfg.Cluster {
			s.noteUnanswered(h.Peer)
		}
		network.serve(conn, h.Peer, agreed, established)
		return
	}
	_ = writeJSON(conn, welcome{Refusal: refusal})
}

// hear authenticates the other side and reads its hello. A *Refusal is to be sent in the clear.
func (s *Server) hear(raw net.Conn) (conn net.Conn, caller Caller, h hello, err error) {
	var preamble [len(plainPreamble)]byte
	if _, err = io.ReadFull(raw, preamble[:]); err != nil {
		return nil, caller, h, err
	}
	switch p := string(preamble[:]); {
	case p == plainPreamble && s.tls == nil:
		conn = raw
		caller = certs.Anyone
	case p == securePreamble && s.tls != nil:
		metered := &meteredConn{Conn: raw, allowance: maxBeforeHello}
		secure := tls.Server(metered, s.tls)
		if err = secure.Handshake(); err != nil {
			return nil, caller, h, err
		}
		metered.unlimited = true
		conn = secure
		caller = certs.Identify(secure.ConnectionState())
	case p == plainPreamble:
		return nil, caller, h, Refuse(Denied, "that node is secure; use --certs")
	default:
		return nil, caller, h, Refuse(Denied, "this is the --listen address of a Regionfast node")
	}
	err = readJSON(conn, maxHello, &h)
	return conn, caller, h, err
}

func (s *Server) call(conn net.Conn, caller Caller, h hello) welcome {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go func() {
		_, _ = conn.Read(make([]byte, 1)) // the caller sends no more, so this returns when either side hangs up
		cancel()
	}()
	var w welcome
	reply, err := s.handle(withAddress(ctx, conn), caller, h.Method, h.Request)
	if err == nil {
		w.Reply, err = json.Marshal(reply)
	}
	w.Refusal = asRefusal(err)
	conn.SetWriteDeadline(time.Now().Add(time.Minute))
	return w
}

// meteredConn fails once a stranger has sent its allowance.
type meteredConn struct {
	net.Conn
	allowance int
	unlimited bool
}

func (c *meteredConn) NetConn() net.Conn { return c.Conn }

func (c *meteredConn) Read(p []byte) (int, error) {
	if c.unlimited {
		return c.Conn.Read(p)
	}
	if c.allowance == 0 {
		return 0, errors.New("too much was sent before authenticating")
	}
	n, err := c.Conn.Read(p[:min(len(p), c.allowance)])
	c.allowance -= n
	return n, err
}
