package rpc

import (
	"cmp"
	"encoding/binary"

	"regionfast/internal/base/host"
)

// SizeLimits derives every bound on sizes from the longest message that the network carries, so that whatever a
// range accepts can also be replicated. The value is that length, and zero stands for host.MaxMessage. Tests make
// it small. The figures in the comments are a server's; journal/size-limits.md has the reasoning.
type SizeLimits int

func (l SizeLimits) share(numerator, denominator int) int {
	return cmp.Or(int(l), host.MaxMessage) / denominator * numerator
}

// Batch bounds the messages that a shard joins for one peer: 252 MiB. The rest is room for a detour's envelope.
func (l SizeLimits) Batch() int { return l.share(63, 64) }

// Request bounds a request, and with it a prepare's log entry: 240 MiB.
func (l SizeLimits) Request() int { return l.share(15, 16) }

// Transaction bounds the rows that one transaction writes: 192 MiB. The gateway counts the rows that it is given,
// and each leaseholder counts the rows that will result from the transaction's changes.
func (l SizeLimits) Transaction() int { return l.share(3, 4) }

// ChangedRows bounds the rows that will result from all the pending changes of a range: 240 MiB. It is therefore
// also a bound on any one outcome's log entry, however the rows grow after that transaction was admitted.
func (l SizeLimits) ChangedRows() int { return l.share(15, 16) }

// Records bounds the unresolved prepares of a range, which every checkpoint writes: 512 MiB.
func (l SizeLimits) Records() int { return l.share(2, 1) }

// Preloaded bounds the stored rows that a leaseholder holds in memory to judge one prepare: 1 GiB.
func (l SizeLimits) Preloaded() int { return l.share(4, 1) }

// Outcomes bounds the outcomes that a range remembers: 128 MiB, or four million. The busiest range needs 700,000.
func (l SizeLimits) Outcomes() int { return l.share(1, 2) }

// Page is the size at which the reply to a Get or a Lock ends, and the gateway asks for the rest: 8 MiB. The last
// row may add up to ChangedRows.
func (l SizeLimits) Page() int { return l.share(1, 32) }

// Live bounds the entries and prepares that travel with other live traffic: 8 MiB. Larger ones travel as bulk.
func (l SizeLimits) Live() int { return l.share(1, 32) }

// PartItems is about the most keys that one transaction has in one range: 32,768. Its gateway splits a range that
// would get more. A leaseholder takes about 1 µs a key for the longest step of a commit.
func (l SizeLimits) PartItems() int { return max(l.share(1, 8192), 64) }

// PieceBytes is the most that a piece of a sweep takes in the compressed files: some 15,000 narrow rows.
const PieceBytes = 384 << 10

// MaxSplitKey is twice the longest key of a row. The bounds of a range are in heartbeats and in every directory.
const MaxSplitKey = 16 << 10

// MaxPageItems bounds the keys of one Get or Lock. Each costs a seek of 3 to 10 µs, during which the shard does
// nothing else. The router sends the rest once these are answered.
const MaxPageItems = 4096

// These are upper bounds on what the binary form adds to the keys and rows. An item's is tight, because a bulk load
// has millions.
const itemOverhead, timestampSize, spanOverhead, requestOverhead = 7, 10, 29, 128

// Size returns an upper bound on the length of the part's binary form.
func (p Footprint) Size() int {
	size := 0
	for i := range p.Items {
		it := &p.Items[i]
		content := len(it.Key) + len(it.Row)
		lengths := min(content/128, 8) // the bytes of the two varints after their first
		size += itemOverhead + lengths + content + it.Delta.Size()
		if it.ReadAt != 0 {
			size += timestampSize
		}
		if it.Digest != "" {
			size += 1 + len(it.Digest)
		}
		if it.Trail != "" {
			size += binary.MaxVarintLen32 + len(it.Trail)
		}
	}
	for _, s := range p.SpanItems {
		size += spanOverhead + len(s.Span.Start) + len(s.Span.End) + len(s.Digest) + len(s.Only.Tag)
		if s.Ingests {
			size += spanOverhead + s.Rows.Size()
		}
	}
	return size
}

// Size returns an upper bound on the length of the request's binary form. It copies nothing: a statement that
// sets one large value in many rows is small in memory, and huge once encoded.
func (r *Request) Size() int {
	return requestOverhead + r.Footprint.Size() + len(r.Anchor) + len(r.AllKeys) + r.Pushdown.Size() + len(r.Home)
}
