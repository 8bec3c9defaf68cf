package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"time"
)

// Dialer opens connections to nodes. The zero Dialer uses no TLS and any local address.
type Dialer struct {
	From net.IP      // the local address, or nil
	TLS  *tls.Config // or nil
	// Cluster, unless it is empty, is the only one whose nodes may answer a call. A member's address may have passed to a
	// node of another cluster.
	Cluster string

	isAwaited func() bool // or nil for always: see synEvery
}

// Call sends a request to the node at an address, and waits for its reply or for ctx. Both travel as JSON.
// The error is a *Refusal if the node said no.
func (d Dialer) Call(ctx context.Context, address, method string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	conn, w, err := d.greet(ctx, address, 0, hello{Method: method, Request: body})
	if err != nil {
		return err
	}
	abort(conn)
	if reply == nil {
		return nil
	}
	return json.Unmarshal(w.Reply, reply)
}

// greet dials, says hello and reads the welcome, all within the timeout unless that is zero.
func (d Dialer) greet(ctx context.Context, address string, timeout time.Duration, h hello) (net.Conn, welcome, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	raw, err := d.connect(ctx, address)
	if err != nil {
		return nil, welcome{}, err
	}
	stop := context.AfterFunc(ctx, func() { abort(raw) })
	h.Cluster = d.Cluster
	conn, w, err := d.exchange(newSocket(raw), ownHello(h))
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		abort(raw)
		return nil, w, err
	}
	return conn, w, nil
}

func (d Dialer) exchange(conn net.Conn, h hello) (_ net.Conn, w welcome, err error) {
	preamble := plainPreamble
	if d.TLS != nil {
		preamble = securePreamble
	}
	if _, err = io.WriteString(conn, preamble); err != nil {
		return nil, w, err
	}
	if d.TLS != nil {
		conn = tls.Client(conn, d.TLS)
	}
	if err = writeJSON(conn, h); err == nil {
		err = readJSON(conn, maxWelcome, &w)
	}
	var remote *net.OpError
	switch {
	case errors.As(err, new(tls.RecordHeaderError)):
		err = Refuse(Denied, "what answers there is not a secure node: either that is not its --listen address, or it runs with --insecure")
	case errors.As(err, new(*tls.CertificateVerificationError)):
		err = Refuse(Denied, "its certificate is not that of a node of this cluster (%v)", errors.Unwrap(err))
	case errors.As(err, &remote) && remote.Op == "remote error":
		err = Refuse(Denied, "it did not accept our certificate (%v)", remote.Err)
	case err == nil && w.Refusal != nil:
		err = w.Refusal
	}
	return conn, w, err
}

// While a link is cut the kernel repeats a SYN after 1 s, 2 s, 4 s... A fresh attempt every synEvery,
// which is above our longest round trip, finds the end of a cut sooner. But a link makes one only if it has been given
// a message since its last. Otherwise a thousand idle peers would bury a slow machine in SYNs, and keep it slow.
const (
	synEvery       = 200 * time.Millisecond
	maxSynsAtOnce  = 10
	connectTimeout = maxSynsAtOnce * synEvery
)

// connect returns the outcome of whichever attempt ends first.
func (d Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dialer := net.Dialer{Control: deferPortChoice}
	if d.From != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: d.From}
	}
	type outcome struct {
		conn net.Conn
		err  error
	}
	first := make(chan outcome)
	decided := make(chan struct{})
	defer close(decided)
	attempt := func() {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		select {
		case first <- outcome{conn, err}:
		case <-decided:
			if conn != nil {
				abort(conn)
			}
		}
	}
	go attempt()
	for {
		select {
		case o := <-first:
			return o.conn, o.err
		case <-time.After(synEvery):
			if d.isAwaited == nil || d.isAwaited() {
				go attempt()
			}
		}
	}
}
