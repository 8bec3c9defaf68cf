package pgwire

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/latency"
	"regionfast/internal/cluster/health"
	"regionfast/internal/sql/copyio"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/sqlerr"
)

// conn is one client. It implements frontend.Client.
type conn struct {
	output
	memory       fixedMemory
	in           input
	batch        batch
	acks         ackDelays
	server       *Server
	socket       net.Conn        // beneath TLS
	raw          syscall.RawConn // of the socket, or nil
	descriptor   int32           // of the socket, until that is closed
	session      *session.Session
	client       health.ClientID // see clientOf
	leavePreauth func()          // of the one that it is in, while it is a stranger
	address      *clientAddress  // nil unless the client has asked for TLS
	invitation   invitation      // likewise
	endLogin     func()          // or nil: see loginPacer

	// The rest is shared with other goroutines.
	writing      sync.Mutex       // held while writing to the client; it guards the next two fields
	listener     *notify.Listener // nil until the session's first LISTEN
	mayPush      bool             // the session is between transactions, and all its answers have been sent
	ctx          context.Context
	cancel       context.CancelCauseFunc
	atRest       atomic.Bool   // between transactions
	woken        atomic.Bool   // at rest, so its next read may fail
	sentAway     atomic.Bool   // see Server.SendAway
	settled      atomic.Bool   // its session has something that a new one would lack
	inTLS        atomic.Bool   // its request for TLS has been granted
	terminated   atomic.Bool   // by pg_terminate_backend
	interrupted  atomic.Bool   // so its writes have a deadline
	progress     atomic.Uint64 // odd while a batch runs
	lastProgress atomic.Uint64 // what watchForHangUps saw last
	vigil        vigil
	trace        latency.Trace
}

func newConn(s *Server, socket net.Conn) *conn {
	c := &conn{server: s, socket: socket, in: input{from: socket}, output: output{to: socket}}
	c.memory.traced = latency.With(context.Background(), &c.trace)
	c.ctx, c.cancel = context.WithCancelCause(c.memory.traced)
	c.raw, c.descriptor = rawOf(socket)
	c.atRest.Store(true)
	c.leavePreauth = s.arriving.Enter(stranger{c})
	return c
}

var errShutdown = sqlerr.New(sqlerr.AdminShutdown, "terminating connection due to administrator command")

func protocolViolation(format string, args ...any) error {
	return sqlerr.New(sqlerr.ProtocolViolation, format, args...)
}

// wake ends a wait for the client's next message.
func (c *conn) wake() { c.socket.SetReadDeadline(time.Unix(1, 0)) }

// wakeIfAtRest ends the connection if it is between transactions. It looks twice, so that a batch which arrives just
// then either does not begin or can read all that it needs.
func (c *conn) wakeIfAtRest() {
	if !c.atRest.Load() {
		return
	}
	c.woken.Store(true)
	if c.atRest.Load() {
		c.wake()
	}
}

// interrupt ends whatever the connection is doing, leaving it time to say why. A second call does not add to that time.
// The context cannot tell whether this is the first, since a hang-up cancels it too, and that ends no write.
func (c *conn) interrupt() {
	if !c.interrupted.Swap(true) {
		c.socket.SetWriteDeadline(time.Now().Add(farewellTimeout))
	}
	c.cancel(nil)
	c.wake()
}

func (c *conn) serve() {
	defer c.server.forget(c)
	defer c.closeSocket()
	defer c.cancel(nil)
	err := c.guard(c.converse)
	if c.address != nil {
		c.address.leave()
	}
	if c.session != nil {
		c.guard(func() error { c.session.Close(); return nil })
	}
	c.sayWhy(err)
}

// guard turns a panic into an error, so that one statement's bug does not stop the node. A failed
// assertion does, as it is about state that others share.
func (c *conn) guard(f func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			if _, broken := p.(assert.Failure); broken {
				panic(p)
			}
			c.server.log.Error("panic in an SQL connection", "panic", p, "stack", string(debug.Stack()))
			err = sqlerr.New(sqlerr.InternalError, "internal error: see the node's log")
		}
	}()
	return f()
}

// sayWhy tells the client why its connection ends, if it may still be listening.
func (c *conn) sayWhy(err error) {
	var reason *sqlerr.Error
	if c.listener != nil {
		c.socket.SetWriteDeadline(time.Now().Add(farewellTimeout)) // in case a push holds the lock
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mayPush = false
	switch {
	case err == nil:
		return
	case errors.As(c.listener.Lost(), &reason):
	case c.terminated.Load() && errors.As(c.session.Evicted(), &reason):
	case c.server.draining.Load() || c.terminated.Load():
		reason = errShutdown
	case c.woken.Load() && errors.Is(err, os.ErrDeadlineExceeded):
		reason = errDismissed
	case !errors.As(err, &reason):
		return
	}
	c.Truncate(min(c.final, c.Buffered())) // the rest may be the answers of a transaction that never committed
	c.report("FATAL", reason)
	c.socket.SetWriteDeadline(time.Now().Add(farewellTimeout))
	c.Flush()
}

// converse runs the connection from its first byte to its last batch.
func (c *conn) converse() error {
	if err := c.start(); err != nil || c.session == nil {
		return err
	}
	c.in.mayGrow = c.countInput
	c.session.OnListen(c.startListening)
	c.session.OnTransactionEnd(func() { c.final = c.Buffered() })
	c.batch = *spareBatches.Get().(*batch)
	defer func() {
		c.batch.reset()
		spareBatches.Put(new(c.batch))
	}()
	for {
		atRest := !c.session.InTransaction()
		if atRest && c.server.draining.Load() {
			return errShutdown
		}
		if atRest && c.comeToRest() {
			return errDismissed
		}
		last, err := c.gatherInTime()
		if err != nil {
			return err
		}
		c.atRest.Store(false)
		if atRest && c.woken.Load() {
			return errDismissed
		}
		if err := c.run(); err != nil || last {
			return err
		}
	}
}

func (c *conn) gatherInTime() (last bool, err error) {
	limit := c.session.IdleTimeout()
	if limit == 0 {
		return c.gather(0)
	}
	defer c.socket.SetReadDeadline(time.Time{})
	if last, err = c.gather(limit); errors.Is(err, os.ErrDeadlineExceeded) {
		err = sqlerr.New(sqlerr.IdleInTransactionSessionTimeout, "terminating connection due to idle-in-transaction timeout")
	}
	return last, err
}

// awaitMessage returns the kind of the next message, for which the client has so long, unless that is zero.
func (c *conn) awaitMessage(limit time.Duration) (kind byte, err error) {
	if limit != 0 {
		c.socket.SetReadDeadline(time.Now().Add(limit))
		if err := c.ctx.Err(); err != nil { // that may have undone an interruption
			return 0, err
		}
	}
	return c.in.peek()
}

// gather reads messages into the batch until the client wants answers, or says that they are its last.
func (c *conn) gather(idleLimit time.Duration) (last bool, err error) {
	if _, err := c.awaitMessage(idleLimit); err != nil {
		return false, err
	}
	c.warmForBatch()
	for !c.batch.full() {
		kind, err := c.awaitMessage(idleLimit)
		if err != nil {
			return false, err
		}
		isCopy := kind == 'd' || kind == 'c' || kind == 'f'
		if isCopy && len(c.batch.requests) > 0 {
			return false, nil // the batch holds the COPY that will read this
		}
		body, err := c.in.message(maxMessage)
		switch {
		case err != nil:
			return false, err
		case isCopy: // what is left of a COPY that failed
		case kind == 'H' || kind == 'X': // Flush, Terminate
			return kind == 'X', nil
		default:
			c.in.pin()
			if c.batch.size+len(body) > 16*inputSize {
				err = c.countInput(len(body))
			}
			if err == nil {
				err = c.batch.add(kind, body)
			}
			if err != nil || kind == 'S' || kind == 'Q' {
				return false, err
			}
		}
	}
	return false, nil
}

// countInput counts the batch against the node's memory, together with a message that is on its way.
func (c *conn) countInput(message int) error {
	const copies = 2 // as it was read, and as strings
	return c.session.Reading(copies * (c.batch.size + message))
}

var processStart = time.Now()

func (c *conn) run() error {
	if len(c.batch.requests) == 0 {
		return nil
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	began := time.Since(processStart)
	c.progress.Add(1)
	err := c.session.Run(c.ctx, c.batch.requests)
	c.progress.Add(1)
	c.batch.reset()
	c.in.unpin()
	if err != nil {
		return err
	}
	if err := c.Flush(); err != nil {
		return err
	}
	if c.acks.note(time.Since(processStart)-began) && c.raw != nil {
		delayAcks(c.raw)
	}
	c.shrink()
	c.reviewMemory()
	c.mayPush = !c.session.InTransaction()
	if c.listener != nil {
		c.listener.Wake()
	}
	c.session.Reading(0)
	return c.ctx.Err()
}

// CopyIn implements frontend.Client.
func (c *conn) CopyIn(binary bool, columns int) (io.Reader, error) {
	c.copyInResponse(binary, columns)
	return &copyReader{in: &c.in}, c.Flush()
}

// copyReader joins the CopyData messages of one COPY.
type copyReader struct {
	in     *input
	unread []byte
	err    error
}

func (r *copyReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.unread, r.err = r.next()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *copyReader) next() ([]byte, error) {
	var body []byte
	kind, err := r.in.peek()
	if err == nil && kind == 'd' {
		body, err = r.in.message(copyio.MaxRow) // pg_restore sends each row whole
	} else if err == nil {
		body, err = r.in.message(maxMessage)
	}
	switch {
	case err != nil: // never io.EOF, which would commit half of the data
		return nil, sqlerr.New(sqlerr.ConnectionFailure, "lost the connection during COPY: %v", err)
	case kind == 'd':
		return body, nil
	case kind == 'c':
		return nil, io.EOF
	case kind == 'f':
		f := fields{rest: body}
		return nil, sqlerr.New(sqlerr.QueryCanceled, "COPY from stdin failed: %s", f.cstring())
	case kind == 'H' || kind == 'S':
		return nil, nil
	}
	r.in.err = protocolViolation("unexpected message type 0x%02X during COPY from stdin", kind)
	return nil, r.in.err
}
