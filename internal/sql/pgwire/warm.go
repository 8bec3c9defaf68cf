package pgwire

import (
	"context"
	"crypto/tls"
	"math/bits"
	"net"
	"reflect"
	"strings"

	"regionfast/internal/base/prefetch"
	"regionfast/internal/sql/session"
)

// A node has thousands of connections, so each has left the processor's caches by the time that it wakes. This file asks
// for its memory ahead: see package prefetch.

// fixedMemory is the objects that a connection uses at every wake-up: its own, its session's, and those of TLS.
type fixedMemory struct {
	objects prefetch.List
	batches uint32
	traced  context.Context // the parent of the connection's own
}

// A connection lists those objects anew at ever longer intervals, as a few are replaced now and then. One that ends after
// a batch or two lists nothing.
const firstListing, longestListingInterval = 4, 1024

// reviewMemory follows each batch. The caller holds c.writing, so that nobody else uses the state of TLS.
func (c *conn) reviewMemory() {
	m := &c.memory
	m.batches++
	isDue := m.batches >= firstListing && bits.OnesCount32(m.batches) == 1 || m.batches%longestListingInterval == 0
	if !isDue {
		return
	}
	m.objects.Reset()
	m.objects.Add(c, c.raw, c.ctx, m.traced)
	switch c.to.(type) {
	case *tls.Conn, *net.TCPConn:
		m.objects.AddWithParts(c.to, isPartOfStream)
	}
	session.ListMemory(c.session, &m.objects)
	c.session.OnWake(m.objects, c.warmAfterWait)
}

// isPartOfStream picks a socket's descriptor and the ciphers of TLS, and leaves out settings and certificates.
func isPartOfStream(t reflect.Type) bool {
	switch path := t.PkgPath(); path {
	case "net":
		return t.Name() == "TCPConn" || t.Name() == "netFD"
	case "crypto/tls":
		return t != reflect.TypeFor[tls.Config]()
	default:
		return strings.HasPrefix(path, "crypto/internal/") || t == reflect.TypeFor[handshaker]()
	}
}

// warmForBatch comes when the first bytes of a batch have been read.
func (c *conn) warmForBatch() {
	const usualRequestBytes = 24
	if !c.inTLS.Load() {
		c.memory.objects.Fetch()
	}
	requests := c.in.unread()/usualRequestBytes + 2
	c.warmBatch(requests)
	prefetch.FreeStack()
	c.session.Warm(requests)
}

// warmAfterWait comes when a batch wakes from a trip, and its fixed memory has been asked for.
func (c *conn) warmAfterWait() {
	c.warmBatch(len(c.batch.requests))
}

func (c *conn) warmBatch(requests int) {
	prefetch.Slice(c.buf[:cap(c.buf)])
	prefetch.RoomFor(c.batch.requests, requests)
	prefetch.RoomFor(c.batch.params, requests)
	prefetch.RoomFor(c.batch.formats, 2*requests)
}
