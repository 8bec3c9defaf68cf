package transport

import (
	"context"
	"fmt"
	"net"
	"time"
)

// A stream is a call that stays open, for requests that are too many or too large to be calls of their own.

const (
	maxStreamMessage = 256 << 20 // above the largest transaction
	// maxStreamReply is more, since a segment of the archive is a page of up to 224 MiB and then the whole of the
	// transactions that end it. The caller has chosen whom it asks.
	maxStreamReply = 1<<31 - 1
	streamIdle     = 5 * time.Minute
)

// Answerer is the reply with which a Handler accepts a stream. It is given each request in turn.
type Answerer func(ctx context.Context, request []byte) (reply []byte)

// Stream is the caller's end, for one goroutine at a time.
type Stream struct {
	conn    net.Conn
	Cluster string // of the node, or empty if it has not said
}

// Open makes a call that stays open.
func (d Dialer) Open(ctx context.Context, address, method string) (*Stream, error) {
	conn, w, err := d.greet(ctx, address, 2*handshakeTimeout, hello{Method: method, Stream: true})
	if err != nil {
		return nil, err
	}
	return &Stream{conn, w.Cluster}, nil
}

// Ask sends a request and waits for its reply. After an error the stream is of no more use.
func (l *Stream) Ask(ctx context.Context, request []byte) ([]byte, error) {
	defer context.AfterFunc(ctx, l.Close)()
	if err := writeMessage(l.conn, request); err != nil {
		return nil, err
	}
	return readMessage(l.conn, maxStreamReply)
}

// Close hangs up.
func (l *Stream) Close() { abort(l.conn) }

func (s *Server) serveStream(conn net.Conn, caller Caller, h hello) {
	reply, err := s.handle(withAddress(s.ctx, conn), caller, h.Method, h.Request)
	answer, ok := reply.(Answerer)
	if err == nil && !ok {
		err = fmt.Errorf("the call %q does not stay open", h.Method)
	}
	w := welcome{Refusal: asRefusal(err)}
	if network := s.network.Load(); network != nil {
		w.Cluster = network.cfg.Cluster
	}
	if writeJSON(conn, w) != nil {
		return
	}
	for err == nil {
		conn.SetDeadline(time.Now().Add(streamIdle))
		var request []byte
		if request, err = readMessage(conn, maxStreamMessage); err != nil || s.isSuperseded(h) {
			return // a caller that is too old learns why when it dials again
		}
		reply := answer(s.ctx, request)
		if s.isSuperseded(h) { // the reply may be in a form that it cannot read
			return
		}
		err = writeMessage(conn, reply)
	}
}
