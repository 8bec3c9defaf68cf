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
const Method = "backup.1"

type op uint8

// The requests, with what they take and return. Each may be repeated.
const (
	opBegin   op = iota // returns at, ranges, and the cluster's id as text
	opHold              // at
	opRelease           // at
	opRead              // at, span: returns rows, took, and the rest of the span
	opConfirm           // at: fails unless what was read can be trusted
	opCheck             // text names the backup: fails unless opClaim would succeed
	opClaim             // text
	opSplit             // at the keys of rows
	opHome              // span, text: returns text if there is no such region
	opWrite             // text, rows
	opFinish            // text, rows
)

// message is a request or a reply.
type message struct {
	op     op
	at     base.Timestamp
	took   time.Duration
	span   base.Span
	text   string
	rows   pairs
	ranges []rangeInfo

	problem string
	passing bool // the problem may go away
}

type rangeInfo struct {
	span   base.Span
	bytes  int64
	home   string
	pinned bool
}

func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.op)
	codec.Uint(c, &m.at)
	codec.Uint(c, &m.took)
	c.Span(&m.span)
	codec.String(c, &m.text)
	m.rows.Code(c)
	codec.Slice(c, &m.ranges, func(r *rangeInfo, c *codec.Coder) {
		c.Span(&r.span)
		codec.Uint(c, &r.bytes)
		codec.String(c, &r.home)
		c.Bool(&r.pinned)
	})
	codec.String(c, &m.problem)
	c.Bool(&m.passing)
}

// patience is how long a request is tried for: enough for a failover, or for the node to restart.
const patience = 2 * time.Minute

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	dialer  transport.Dialer
	address string

	mu   sync.Mutex
	idle []*transport.Line
}

// Dial makes sure that the node is there, and lets this caller in.
func Dial(ctx context.Context, dialer transport.Dialer, address string) (*Client, error) {
	line, err := dialer.Open(ctx, address, Method)
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", address, err)
	}
	return &Client{dialer: dialer, address: address, idle: []*transport.Line{line}}, nil
}

// Close hangs up.
func (c *Client) Close() {
	for line := c.take(); line != nil; line = c.take() {
		line.Close()
	}
}

func (c *Client) take() (line *transport.Line) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.idle); n > 0 {
		line, c.idle = c.idle[n-1], c.idle[:n-1]
	}
	return line
}

func (c *Client) ask(ctx context.Context, request message) (message, error) {
	body := codec.Append(nil, &request)
	for deadline := time.Now().Add(patience); ; {
		reply, err := c.try(ctx, body)
		if err == nil && reply.problem == "" {
			return reply, nil
		} else if err == nil {
			if err = errors.New(reply.problem); !reply.passing {
				return reply, err
			}
		}
		if time.Now().After(deadline) {
			return reply, fmt.Errorf("gave up on %s after %v: %w", c.address, patience, err)
		} else if err := sleep(ctx, 500*time.Millisecond); err != nil {
			return reply, err
		}
	}
}

func (c *Client) try(ctx context.Context, body []byte) (reply message, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+10*time.Second)
	defer cancel()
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
	err = codec.Decode(body, &reply)
	return reply, err
}
