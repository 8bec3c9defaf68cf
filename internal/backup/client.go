package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/codec"
	"regionfast/internal/transport"
)

// Method is the call that opens a line to a node's Server. It ends with the version of the messages.
const Method = "backup.2"

type op uint8

// The requests, with what they take and return. Each may be repeated.
const (
	opBegin   op = iota // returns at, ranges, and the cluster's id as text
	opHold              // at
	opRelease           // at
	opRead              // at, a span, the cap in bytes: returns rows, pause, and the rest of the span
	opConfirm           // at: fails unless what was read can be trusted
	opCheck             // text names the backup: fails unless opClaim would succeed; returns nodes
	opClaim             // text
	opSplit             // at the starts of spans
	opUnpin             // the same
	opHome              // a span, text: returns text if there is no such region
	opWrite             // text, rows
	opFinish            // text, rows

	// These are a worker's. They take the files of a chain, and a node needs the place too. They return the spans that are left.
	opCopy   // at, spans, the cap in bytes, a folder as text: returns files, pause, and the bytes read
	opVerify // nothing more
	opLoad   // text, a span
)

func (o op) takesSpans() bool { return o == opRead || o == opHome || o == opCopy || o == opLoad }

// message is a request or a reply.
type message struct {
	op     op
	at     base.Timestamp
	pause  time.Duration
	bytes  int64
	spans  []base.Span
	text   string
	rows   pairs
	ranges []rangeInfo
	nodes  []string // the addresses of those that are live
	place  string
	files  [][]File

	problem string
	passing bool // the problem may go away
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
	codec.Uint(c, &m.pause)
	codec.Uint(c, &m.bytes)
	c.Spans(&m.spans)
	codec.String(c, &m.text)
	m.rows.Code(c)
	codec.Slice(c, &m.ranges, func(r *rangeInfo, c *codec.Coder) {
		c.Span(&r.span)
		codec.Uint(c, &r.bytes)
		codec.String(c, &r.home)
		c.Bool(&r.pinned)
		codec.String(c, &r.leaseholder)
	})
	codec.Slice(c, &m.nodes, func(address *string, c *codec.Coder) { codec.String(c, address) })
	codec.String(c, &m.place)
	codec.Slice(c, &m.files, func(files *[]File, c *codec.Coder) { codec.Slice(c, files, (*File).code) })
	codec.String(c, &m.problem)
	c.Bool(&m.passing)
}

const (
	// patience is how long a request is tried for: enough for a failover, or for the node to restart.
	patience = 2 * time.Minute
	// shunFor is how long the first node stands in for another that could not be reached.
	shunFor = time.Minute
)

// Client talks to the node that the operator has named, and for a direct job to the others. It is safe for concurrent use.
type Client struct {
	dialer  transport.Dialer
	address string

	mu     sync.Mutex
	idle   map[string][]*transport.Line
	failed map[string]time.Time
}

// Dial makes sure that the node is there, and lets this caller in.
func Dial(ctx context.Context, dialer transport.Dialer, address string) (*Client, error) {
	line, err := dialer.Open(ctx, address, Method)
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", address, err)
	}
	return &Client{dialer: dialer, address: address, idle: map[string][]*transport.Line{address: {line}}, failed: map[string]time.Time{}}, nil
}

// Close hangs up.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lines := range c.idle {
		for _, line := range lines {
			line.Close()
		}
	}
	clear(c.idle)
}

// take returns the node to ask, and a line to it if one is open.
func (c *Client) take(wanted string) (address string, line *transport.Line) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if address = wanted; wanted == "" || time.Since(c.failed[wanted]) < shunFor {
		address = c.address
	}
	if lines := c.idle[address]; len(lines) > 0 {
		line, c.idle[address] = lines[len(lines)-1], lines[:len(lines)-1]
	}
	return address, line
}

func (c *Client) ask(ctx context.Context, request message) (message, error) {
	return c.askAt(ctx, c.address, request)
}

func (c *Client) askAt(ctx context.Context, address string, request message) (message, error) {
	body := codec.Append(nil, &request)
	return persist(ctx, func() message { return c.try(ctx, address, body) })
}

// persist tries until the reply has no problem, or one that will not pass.
func persist(ctx context.Context, try func() message) (message, error) {
	for deadline := time.Now().Add(patience); ; {
		if reply := try(); reply.problem == "" {
			return reply, nil
		} else if !reply.passing {
			return reply, errors.New(reply.problem)
		} else if time.Now().After(deadline) {
			return reply, fmt.Errorf("gave up after %v: %s", patience, reply.problem)
		} else if err := sleep(ctx, 500*time.Millisecond); err != nil {
			return reply, err
		}
	}
}

func (c *Client) try(ctx context.Context, wanted string, body []byte) (reply message) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+10*time.Second)
	defer cancel()
	var err error
	address, line := c.take(wanted)
	if line == nil {
		line, err = c.dialer.Open(ctx, address, Method)
	}
	if err == nil {
		if body, err = line.Ask(ctx, body); err == nil {
			err = codec.Decode(body, &reply)
		}
		if err != nil {
			line.Close()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		reply = message{problem: err.Error(), passing: true}
	} else {
		c.idle[address] = append(c.idle[address], line)
	}
	if reply.passing { // it may be cut off, and answer all the same
		c.failed[address] = time.Now()
	}
	if reply.problem != "" {
		reply.problem = address + ": " + reply.problem
	}
	return reply
}
