package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/sleep"
	"regionfast/internal/network/transport"
)

// Method is the call that opens a line to a node's Server. It ends with the version of the messages.
const Method = "backup.8"

type op uint8

// The requests, with what they take and return. Each may be repeated.
const (
	opBegin   op = 0  // returns at, its wall clock, ranges, a receipt, the cluster's id as text, the format as limit
	opHold    op = 1  // at
	opRelease op = 2  // at
	opRead    op = 3  // at, a span, limit, the cap in bytes: returns page, pause, and the rest of the span
	opConfirm op = 4  // at, receipts: fails unless the reads can be trusted; returns a receipt, and the id as text
	opCheck   op = 5  // text names the backup: fails unless opClaim would succeed; returns nodes, its formats as limit and bytes
	opClaim   op = 6  // text
	opSplit   op = 7  // at the starts of spans
	opUnpin   op = 8  // the same
	opHome    op = 9  // a span, text: returns text if there is no such region
	opWrite   op = 10 // text, rows
	opFinish  op = 11 // text, rows
	// since, at, spans, the cap in bytes: returns rows, pause and the rest of the spans; or limit -1 if it cannot tell
	opChanges      op = 12
	opDescribe     op = 13 // returns nodes, and the cluster's id as text
	opBeginArchive op = 14 // text names the hold: returns its position as at, since, a receipt, and yes if it is new
	// text, at, receipts, the last density as bytes: returns a segment as data, its density, the present as at, nodes
	// With yes, it also does opAnyEncrypted.
	opArchive      op = 15
	opMoveArchive  op = 16 // text, at, receipts: returns nodes
	opStopArchive  op = 17 // text
	opClaimed      op = 18 // returns the claim of an unfinished restore as text
	opDiscard      op = 19 // text, a span
	opCheckHistory op = 20 // receipts, at: fails if the cluster lacks one of them, or has yet to reach that timestamp
	opReceipt      op = 21 // receipts: fails if the cluster lacks one of them; returns a new one
	opAnyEncrypted op = 22 // returns yes if the folder of any node is

	// These are a worker's. They take the files of a chain, and a node needs the place too, with its keys as data.
	// They return the spans that are left.
	// at, the parent's as since, spans, the cap in bytes, a folder as text: returns files, pause, and the bytes read
	opCopy   op = 23
	opVerify op = 24 // yes to check only the files' checksums
	opLoad   op = 25 // text, a span

	opDivide op = 26 // at, a span, how many parts as limit: returns spans that cover it
)

func (m *message) lacksArguments() bool {
	return m.op.takesSpans() && len(m.spans) == 0 || (m.op == opCheck || m.op == opClaim) &&
		strings.TrimSpace(m.text) == ""
}

// isWork reports whether a request is a worker's.
func (o op) isWork() bool { return o == opCopy || o == opVerify || o == opLoad }

// timeout is how long a node works on a request.
func (o op) timeout() time.Duration {
	if o == opArchive {
		return segmentTimeout
	}
	return requestTimeout
}

func (o op) takesSpans() bool {
	return o == opRead || o == opDivide || o == opChanges || o == opHome || o == opDiscard || o == opCopy || o == opLoad
}

// message is a request or a reply.
type message struct {
	op       op
	at       base.Timestamp
	since    base.Timestamp
	wall     int64 // in Unix nanoseconds
	data     []byte
	pause    time.Duration
	bytes    int64
	limit    int
	spans    []base.Span
	text     string
	rows     pairs
	page     rowBlock
	ranges   []rangeInfo
	nodes    []string // the addresses of those that are live
	to       string   // the address of the node that is to do the work, if not the one that is asked
	place    string
	files    [][]File
	receipts []Receipt
	yes      bool
	cluster  string // the id of the one that a request is for, if that is known; in a reply, of another that has got it

	problem string
	passing bool // the problem may go away
	putBack bool // the problem is errPutBack
}

// err returns the problem of a reply that has one.
func (m *message) err() error {
	if m.putBack {
		return errPutBack
	}
	return errors.New(m.problem)
}

type rangeInfo struct {
	span        base.Span
	bytes       int64
	home        string
	pinned      bool
	leaseholder string // its address, if there is one
}

func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.op)
	codec.Uint(c, &m.at)
	codec.Uint(c, &m.since)
	codec.Uint(c, &m.wall)
	c.Bytes(&m.data)
	codec.Uint(c, &m.pause)
	codec.Uint(c, &m.bytes)
	codec.Uint(c, &m.limit)
	c.Spans(&m.spans)
	codec.String(c, &m.text)
	m.rows.Code(c)
	m.page.Code(c)
	codec.Slice(c, &m.ranges, func(r *rangeInfo, c *codec.Coder) {
		c.Span(&r.span)
		codec.Uint(c, &r.bytes)
		codec.String(c, &r.home)
		c.Bool(&r.pinned)
		codec.String(c, &r.leaseholder)
	})
	codec.Slice(c, &m.nodes, func(address *string, c *codec.Coder) { codec.String(c, address) })
	codec.String(c, &m.to)
	codec.String(c, &m.place)
	codec.Slice(c, &m.files, func(files *[]File, c *codec.Coder) { codec.Slice(c, files, (*File).code) })
	codec.Slice(c, &m.receipts, (*Receipt).code)
	c.Bool(&m.yes)
	codec.String(c, &m.cluster)
	codec.String(c, &m.problem)
	c.Bool(&m.passing)
	c.Bool(&m.putBack)
}

func (m *message) encode() []byte {
	const perRow, rest = 4, 256
	page := len(m.page.lengths) + len(m.page.data) + len(m.page.first) + len(m.page.last)
	return codec.Append(make([]byte, 0, m.rows.size()+perRow*len(m.rows)+page+rest), m)
}

// borrow fills a zero message, whose keys and rows then point into its binary form.
func (m *message) borrow(body []byte) error {
	var c codec.Coder
	c.Borrow(body)
	m.Code(&c)
	if c.More() {
		return codec.ErrMalformed
	}
	return c.Err()
}

// retryFor is how long a request is tried for: enough for a failover, or for the node to restart.
const retryFor = 2 * time.Minute

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	dialer  transport.Dialer
	address string

	mu   sync.Mutex
	idle []*transport.Stream
}

// Dial makes sure that the node is there, and lets this caller in. The client then talks to no node of another cluster.
func Dial(ctx context.Context, dialer transport.Dialer, address string) (*Client, error) {
	line, err := dialer.Open(ctx, address, Method)
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", address, err)
	}
	dialer.Cluster = line.Cluster
	return &Client{dialer: dialer, address: address, idle: []*transport.Stream{line}}, nil
}

// Close hangs up.
func (c *Client) Close() {
	for line := c.take(); line != nil; line = c.take() {
		line.Close()
	}
}

func (c *Client) take() (line *transport.Stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.idle); n > 0 {
		line = c.idle[n-1]
		c.idle = c.idle[:n-1]
	}
	return line
}

func (c *Client) ask(ctx context.Context, request message) (message, error) {
	return persist(ctx, func() message { return c.try(ctx, request) })
}

// persist tries until the reply has no problem, or one that will not pass.
func persist(ctx context.Context, try func() message) (message, error) {
	for deadline := time.Now().Add(retryFor); ; {
		if reply := try(); reply.problem == "" {
			return reply, nil
		} else if !reply.passing {
			return reply, reply.err()
		} else if time.Now().After(deadline) {
			return reply, fmt.Errorf("gave up after %v: %s", retryFor, reply.problem)
		} else if err := sleep.For(ctx, 500*time.Millisecond); err != nil {
			return reply, err
		}
	}
}

func (c *Client) try(ctx context.Context, request message) message {
	ctx, cancel := context.WithTimeout(ctx, request.op.timeout()+10*time.Second)
	defer cancel()
	reply, err := c.exchange(ctx, request.encode())
	if err != nil {
		// Only another binary can talk to an upgraded node, so this one must end and be started anew.
		passing := transport.ReasonOf(err) != transport.Incompatible
		return message{problem: fmt.Sprintf("calling %s: %v", c.address, err), passing: passing}
	}
	return reply
}

func (c *Client) exchange(ctx context.Context, body []byte) (reply message, err error) {
	line := c.take()
	if line == nil {
		if line, err = c.dialer.Open(ctx, c.address, Method); err != nil {
			return reply, err
		}
	}
	if body, err = line.Ask(ctx, body); err != nil {
		line.Close()
		return reply, err
	}
	c.mu.Lock()
	c.idle = append(c.idle, line)
	c.mu.Unlock()
	err = reply.borrow(body)
	return reply, err
}
