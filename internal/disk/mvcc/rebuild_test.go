package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

func payerKey(account int) []byte {
	return binary.BigEndian.AppendUint32([]byte{2, 7}, uint32(account))
}

func accountSpan(first, end int) base.Span {
	return base.Span{Start: base.Key(payerKey(first)), End: base.Key(payerKey(end))}
}

func openOnDisk(t testing.TB, memory int64) *Store {
	s, err := Open(Options{Dir: t.TempDir(), Memory: memory})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

const transfersPerAccount = 20

// putTransfers writes narrow rows, each of its own transaction.
func putTransfers(t testing.TB, s *Store, accounts int) {
	rng := rand.New(rand.NewPCG(1, 0))
	batch := s.NewBatch()
	for account := range accounts {
		for range transfersPerAccount {
			key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(payerKey(account), rng.Uint64()), rng.Uint64())
			began := base.Timestamp(1<<60 + rng.Int64N(1e15))
			gateway := base.NodeID(1 + rng.IntN(5))
			txn := base.TxnID{Time: began, Gateway: base.Process{Node: gateway, Incarnation: uint32(gateway) * 0x2345678}}
			batch.Put(base.Key(key), base.Version{Time: began + 4e7, Txn: txn}, binary.AppendUvarint(nil, rng.Uint64()))
		}
		must(t, batch.Commit())
	}
	must(t, s.Flush())
}

// exportInTurns returns the chunks of some spans, in the order in which their senders' turns would bring them.
func exportInTurns(t testing.TB, from *Store, spans []base.Span, chunkBytes int) (chunks [][]byte) {
	var exports []*Export
	for _, span := range spans {
		exports = append(exports, from.Export(span).Stream())
	}
	for ; len(exports) > 0; exports = exports[1:] {
		data, last, err := exports[0].Next(chunkBytes)
		must(t, err)
		chunks = append(chunks, data)
		if last {
			exports[0].Close()
		} else {
			exports = append(exports, exports[0])
		}
	}
	return chunks
}

func firstKeyIn(data []byte) base.Key {
	var c codec.Coder
	var head chunkHead
	c.Borrow(data[1:])
	head.Code(&c)
	return keyOf(head.from)
}

func cpuOf(work func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // fails only for another first argument
	work()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkRebuild fills an empty store from eight ranges at once. It gives the CPU of each side, and the bytes that
// are sent, written and kept, all for one row.
func BenchmarkRebuild(b *testing.B) {
	b.Run("all in the bottom", func(b *testing.B) { benchmarkRebuild(b, false) })
	b.Run("a later row in every block", func(b *testing.B) { benchmarkRebuild(b, true) })
}

func benchmarkRebuild(b *testing.B, scattered bool) {
	const accounts, ranges = 100_000, 8
	const rows = accounts * transfersPerAccount
	from := openOnDisk(b, 1<<30)
	putTransfers(b, from, accounts)
	compact(b, from)
	batch := from.NewBatch()
	for account := 0; scattered && account < accounts; account += 2 {
		batch.Put(base.Key(payerKey(account)), at(1), noise(account, 8))
	}
	must(b, batch.Commit())
	must(b, from.Flush())
	var spans []base.Span
	for i := range ranges {
		spans = append(spans, accountSpan(i*accounts/ranges, (i+1)*accounts/ranges))
	}
	for b.Loop() {
		to := openOnDisk(b, 512<<20)
		var chunks [][]byte
		sending := cpuOf(func() { chunks = exportInTurns(b, from, spans, 128<<10) })
		sent := 0
		receiving := cpuOf(func() {
			fillings := map[base.Span]*Filling{}
			for _, data := range chunks {
				sent += len(data)
				span := spans[slices.IndexFunc(spans, func(s base.Span) bool { return s.Contains(firstKeyIn(data)) })]
				if fillings[span] == nil {
					fillings[span] = to.NewFilling(span)
				}
				fillings[span].Add(data)
			}
			for _, filling := range fillings {
				must(b, filling.Finish())
			}
			to.tasks.Wait()
		})
		b.ReportMetric(float64(sending)/rows, "send-ns")
		b.ReportMetric(float64(receiving)/rows, "receive-ns")
		b.ReportMetric(float64(sent)/rows, "sent-B")
		b.ReportMetric(float64(to.Metrics().WrittenBytes)/rows, "written-B")
		size, err := to.Size(base.Everything)
		must(b, err)
		b.ReportMetric(float64(size)/rows, "kept-B")
	}
}

func TestTheRowsOfARebuildAreWrittenOnce(t *testing.T) {
	const accounts = 6000
	from, to := openOnDisk(t, 0), openOnDisk(t, 32<<20)
	putTransfers(t, from, accounts)
	spans := []base.Span{accountSpan(0, accounts/2), accountSpan(accounts/2, accounts)}
	for _, data := range exportInTurns(t, from, spans, 16<<10) {
		must(t, to.ImportReplacing(data, base.Everything, 0, ""))
	}
	must(t, to.Flush())
	to.tasks.Wait()
	size, err := to.Size(base.Everything)
	must(t, err)
	if written := to.Metrics().WrittenBytes; written > size*5/4 {
		t.Errorf("%d bytes were written, to keep %d", written, size)
	}
	if !slices.EqualFunc(versionsOf(t, from, spans), versionsOf(t, to, spans), bytes.Equal) {
		t.Error("the stores differ")
	}
}
