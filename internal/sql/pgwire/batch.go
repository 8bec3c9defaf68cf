package pgwire

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
)

const (
	// A batch that reaches either bound is run as far as it has come. The results are the same; the
	// transaction is just not seen whole.
	maxBatchRequests = 4096
	maxBatchBytes    = 1 << 20
	// A connection keeps between batches no more than a few transfers need.
	keptRequests = 64
	keptParams   = 256
)

// batch decodes messages into requests. Decoding them with pgproto3 would allocate four times for each
// Bind; here, once a connection has seen its statements, nothing is allocated.
type batch struct {
	requests []frontend.Request
	size     int
	params   [][]byte // requests' slices are cut from these two
	formats  []int16
}

// spareBatches are those of connections that have ended, so that a short connection need not grow its own.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) full() bool { return len(b.requests) >= maxBatchRequests || b.size >= maxBatchBytes }

func (b *batch) reset() {
	b.requests = emptied(b.requests, keptRequests)
	b.params = emptied(b.params, keptParams)
	b.formats = emptied(b.formats, 2*keptParams)
	b.size = 0
}

func emptied[T any](s []T, keep int) []T {
	if cap(s) > keep {
		return nil
	}
	clear(s)
	return s[:0]
}

// add appends one message. Its parameters point into body.
func (b *batch) add(kind byte, body []byte) error {
	var r frontend.Request
	f := fields{rest: body}
	switch kind {
	case 'Q':
		r.Kind, r.SQL = frontend.Query, string(f.cstring())
	case 'P':
		r.Kind, r.Statement, r.SQL = frontend.Parse, nameOf(f.cstring()), string(f.cstring())
		for n := f.uint16(); n > 0 && !f.short; n-- {
			r.ParamOIDs = append(r.ParamOIDs, uint32(f.int32()))
		}
	case 'B':
		r.Kind, r.Portal, r.Statement = frontend.Bind, nameOf(f.cstring()), nameOf(f.cstring())
		r.ParamFormats, r.Params, r.ResultFormats = b.readFormats(&f), b.readParams(&f), b.readFormats(&f)
	case 'E':
		r.Kind, r.Portal, r.MaxRows = frontend.Execute, nameOf(f.cstring()), max(f.int32(), 0)
	case 'D':
		r = b.readTarget(&f, frontend.DescribeStatement, frontend.DescribePortal)
	case 'C':
		r = b.readTarget(&f, frontend.CloseStatement, frontend.ClosePortal)
	case 'S':
		r.Kind = frontend.Sync
	case 'F':
		return sqlerr.New(sqlerr.FeatureNotSupported, "the fast-path function call protocol is not supported")
	default:
		return protocolViolation("invalid frontend message type %d", kind)
	}
	if f.short || len(f.rest) > 0 {
		return protocolViolation("invalid format of a message of type %q", kind)
	}
	b.requests = append(b.requests, r)
	b.size += len(body)
	return nil
}

func (b *batch) readTarget(f *fields, ifStatement, ifPortal frontend.RequestKind) frontend.Request {
	switch string(f.take(1)) {
	case "S":
		return frontend.Request{Kind: ifStatement, Statement: nameOf(f.cstring())}
	case "P":
		return frontend.Request{Kind: ifPortal, Portal: nameOf(f.cstring())}
	}
	f.short = true
	return frontend.Request{}
}

func (b *batch) readFormats(f *fields) []int16 {
	first := len(b.formats)
	for n := f.uint16(); n > 0 && !f.short; n-- {
		b.formats = append(b.formats, int16(f.uint16()))
	}
	return b.formats[first:len(b.formats):len(b.formats)]
}

func (b *batch) readParams(f *fields) [][]byte {
	first := len(b.params)
	for n := f.uint16(); n > 0 && !f.short; n-- {
		var value []byte
		if length := f.int32(); length != -1 {
			value = f.take(length)
		}
		b.params = append(b.params, value)
	}
	return b.params[first:len(b.params):len(b.params)]
}

// knownNames has names of statements and portals, each at the place that its hash gives. A pool's connections all use
// the same few, so these stay in the processor's cache, as a table for each connection would not.
var (
	knownNames [4096]atomic.Pointer[string]
	nameSeed   = maphash.MakeSeed()
)

// maxKnownName bounds knownNames at 512 KiB.
const maxKnownName = 128

// nameOf returns the name of a statement or portal as a string, usually the same one each time.
func nameOf(raw []byte) string {
	if len(raw) == 0 || len(raw) > maxKnownName {
		return string(raw)
	}
	place := &knownNames[maphash.Bytes(nameSeed, raw)%uint64(len(knownNames))]
	if known := place.Load(); known != nil && *known == string(raw) {
		return *known
	}
	name := string(raw)
	place.Store(&name)
	return name
}

// fields reads a message's body. Reading past its end yields zeros and sets short.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) []byte {
	if n < 0 || n > len(f.rest) {
		f.short = true
		return nil
	}
	taken := f.rest[:n:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *fields) cstring() []byte {
	s := f.take(bytes.IndexByte(f.rest, 0))
	f.take(1)
	return s
}

func (f *fields) uint16() int {
	if b := f.take(2); b != nil {
		return int(binary.BigEndian.Uint16(b))
	}
	return 0
}

func (f *fields) int32() int {
	if b := f.take(4); b != nil {
		return int(int32(binary.BigEndian.Uint32(b)))
	}
	return 0
}
