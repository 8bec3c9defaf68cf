package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
)

// side says which end of a connection this node is.
type side uint8

const (
	dialled side = iota
	accepted
)

// connection carries one class of frames between two nodes, in both directions. That lets TCP's acknowledgements ride
// on frames. With a connection for each direction, a third of all packets were bare acknowledgements.
type connection struct {
	conn     net.Conn
	socket   *socket // under conn, or nil
	peer     base.Process
	class    host.Class
	side     side
	version  version.Version // the newest that both ends speak; only the layout of frames may depend on it
	number   uint64          // of an accepted connection: a later one replaces an earlier one
	adopted  time.Time       // guarded by peer.mu
	counters *counters
	failure  atomic.Pointer[error] // the first

	writing sync.Mutex // held during a write, which may wait for long; guards batch and scratch
	batch   batch
	scratch [][]byte

	// The sending direction. Neither count includes receipts.
	written, confirmed atomic.Uint64 // bytes
	roundTrip          atomic.Int64
	bareTrip           atomic.Int64 // see noteTrip
	frameCompressor

	// The receiving direction.
	heard          atomic.Uint64 // bytes, counted as they arrive, so that a long frame shows progress bit by bit
	heardReceipts  atomic.Uint64 // how many of those bytes were receipts
	reported       atomic.Uint64 // the count in the last receipt that was sent
	sendingReceipt atomic.Bool
	offset         atomic.Uint32 // the latest frame's stamp, less ours when it came
	gauge          gauge         // belongs to the reader
	frameAt        time.Duration // when the last frame came; belongs to the reader

	// These belong to watch. All but the last are counts at an earlier round.
	lastHeard, lastWritten uint64
	lastPackets            uint32
	silentRounds           int
}

// fail ends the connection. Its reader then removes it from its peer.
func (c *connection) fail(why error) {
	if c.failure.CompareAndSwap(nil, &why) && c.conn != nil {
		abort(c.conn)
	}
}

// err returns why the connection has ended, or nil.
func (c *connection) err() error {
	if why := c.failure.Load(); why != nil {
		return *why
	}
	return nil
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.conn.Read(p)
	c.heard.Add(uint64(n))
	c.counters.receivedBytes.Add(uint64(n))
	return n, err
}

var readBuffer = [host.Classes]int{host.Control: 2 << 10, host.Live: frameSize, host.Bulk: frameSize}

func (c *connection) newReader() *bufio.Reader { return bufio.NewReaderSize(c, readBuffer[c.class]) }

// deliverFrames delivers the messages of a connection that the peer has adopted, until the connection ends.
func (n *Network) deliverFrames(p *peer, c *connection, r *bufio.Reader) {
	defer p.forget(c)
	defer context.AfterFunc(n.ctx, func() { c.fail(net.ErrClosed) })()
	deliver := func(port host.Port, message []byte) {
		p.noteDelivery(port)
		n.receive(c.peer, port, message)
	}
	var err error
	for err == nil {
		var f frame
		f, err = readFrame(r)
		switch {
		case err != nil:
		case f.isReceipt:
			err = c.takeReceipt(f)
		default:
			c.noteFrame(f.stamp)
			p.tick.Store(int64(f.tick))
			err = p.deliver(c, f, deliver)
		}
	}
	if errors.Is(err, errBadFrame) {
		n.cfg.Log.Error("dropped a connection", "peer", p.id, "why", err)
	}
	c.fail(fmt.Errorf("the connection ended: %w", err))
}

// acksDelayedFor is a little less than the pause after which the kernel undoes delayAcks.
const acksDelayedFor = 30 * time.Millisecond

// noteFrame takes a frame's stamp.
func (c *connection) noteFrame(sent uint32) {
	now := time.Since(epoch)
	c.offset.Store(sent - uint32(now.Microseconds()))
	if c.class != host.Live {
		return
	}
	if c.frameAt == 0 || now-c.frameAt > acksDelayedFor {
		delayAcks(c.conn)
	}
	c.frameAt = now
	if c.gauge.full(now, sent) {
		c.sendReceipt(true)
	}
}

// A receipt is a frame that holds the count of bytes read. Its stamp is that of the latest frame read, plus the time
// since that came, which gives the other side a round trip. The count's top bit says that the link is full.
const (
	receiptSize = headerSize + 8
	fullBit     = 1 << 63
)

// received returns how many bytes of messages' frames have been read. While a receipt is being read, it is a little
// too high.
func (c *connection) received() uint64 {
	receipts := c.heardReceipts.Load()
	return c.heard.Load() - receipts
}

// sendReceipt does not wait, although the socket may be full.
func (c *connection) sendReceipt(full bool) {
	if !c.sendingReceipt.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer c.sendingReceipt.Store(false)
		c.writing.Lock()
		defer c.writing.Unlock()
		count := c.received()
		c.reported.Store(count)
		if full {
			count |= fullBit
		}
		receipt := binary.BigEndian.AppendUint64(make([]byte, headerSize, receiptSize), count)
		seal(receipt, stamp()+c.offset.Load(), receiptBit, 0)
		if _, err := c.conn.Write(receipt); err != nil {
			c.fail(err)
		}
	}()
}

func (c *connection) takeReceipt(f frame) error {
	if len(f.body) != receiptSize-headerSize {
		return errBadFrame
	}
	c.heardReceipts.Add(receiptSize)
	count := binary.BigEndian.Uint64(f.body)
	c.confirmed.Store(count &^ fullBit)
	c.noteTrip(between(f.stamp, stamp()))
	if count&fullBit != 0 {
		c.toldFull(time.Since(epoch))
	}
	return nil
}

// noteTrip takes a round trip. The bare one falls at once, but needs about eight slow seconds to make a neighbour seem
// distant. After one stall, that neighbour's reads would otherwise wait for the beat until the next receipt.
func (c *connection) noteTrip(trip time.Duration) {
	c.roundTrip.Store(int64(trip))
	if bare := time.Duration(c.bareTrip.Load()); bare != 0 {
		trip = min(trip, bare+bare/4+time.Millisecond)
	}
	c.bareTrip.Store(int64(trip))
}

// watch is called once a round. It sends a receipt if one is owed, and ends the connection if it has been silent for
// too long while bytes were unconfirmed.
//
// Any bytes from the peer end a silence, since its receipts may be queued behind its own frames. If only our direction
// is broken, it is the peer that meets silence. For the same reason a connection that is writing need send no receipt.
// The Control class still does, to measure the round trip.
func (c *connection) watch() {
	written := c.written.Load()
	heard := c.heard.Load()
	if written != c.lastWritten || heard != c.lastHeard {
		c.countPackets()
	}
	writing := written != c.lastWritten && c.class != host.Control
	c.lastWritten = written
	if !writing && c.received() > c.reported.Load() {
		c.sendReceipt(false)
	}

	if heard != c.lastHeard || c.confirmed.Load() >= written {
		c.lastHeard = heard
		c.silentRounds = 0
		return
	}
	c.silentRounds++
	if c.silentRounds >= maxSilence {
		c.fail(errSilent)
	}
}

func (c *connection) countPackets() {
	if packets, known := packetsSent(c.conn); known {
		c.counters.sentPackets.Add(uint64(packets - c.lastPackets))
		c.lastPackets = packets
	}
}
