package mvcc

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/base"
)

// agedLedger is one replica's share of a ledger whose entries and transfers lie among their accounts.
type agedLedger struct {
	*Store
	b             *testing.B
	rng           *rand.Rand
	weights       []float64 // of a region's accounts, summed: Zipf 0.99
	led, followed *Batch
	reader        *Reader
	spent         map[string]time.Duration
}

const (
	agedRate      = 6500 // transfers a second
	agedPerFlush  = 10 * agedRate
	agedRetention = 3 * time.Minute
)

type agedTransfer struct {
	version base.Version
	keys    [6]base.Key
	rows    [6][]byte
}

func accountKey(n int) []byte { return binary.BigEndian.AppendUint32([]byte{0x11, 9, 1}, uint32(n)) }

func (l *agedLedger) account() []byte {
	if l.rng.IntN(20) == 0 {
		return accountKey(7) // the merchant
	}
	n := len(l.weights)
	rank := sort.SearchFloat64s(l.weights, l.rng.Float64()*l.weights[n-1])
	return accountKey(l.rng.IntN(5)*n + rank*7919%n)
}

func agedTime(transfer int) base.Timestamp { return base.Timestamp(1e18 + transfer*1e9/agedRate) }

func (l *agedLedger) transfer(n int) (t agedTransfer) {
	be, rng := binary.BigEndian, l.rng
	now := agedTime(n) + base.Timestamp(rng.IntN(1e5))
	gateway := base.Process{Node: base.NodeID(1 + rng.IntN(5)), Incarnation: 1}
	t.version = base.Version{Time: now, Txn: base.TxnID{Time: now - base.Timestamp(rng.IntN(2)*1e6), Gateway: gateway}}
	payer, payee, amount := l.account(), l.account(), rng.Int64N(1e4)
	id := be.AppendUint64(be.AppendUint64([]byte{10}, rng.Uint64()), rng.Uint64())
	number := func(n int64) []byte { return binary.AppendVarint([]byte{9}, n) }
	entry := func(account []byte) base.Key {
		return base.Key(account) + "\xff\x01\x08" + base.Key(be.AppendUint64(nil, uint64(now/1000))) + base.Key(id)
	}
	t.keys = [6]base.Key{
		base.Key(payer), base.Key(payee), entry(payer), entry(payee), base.Key(payer) + "\xff\x02" + base.Key(id),
		base.Key(fmt.Sprintf("\x10k\x01us-eas%d/%x----\x00", rng.IntN(5), id[1:])),
	}
	t.rows = [6][]byte{
		number(1e12 - amount), number(1e12 + amount), number(-amount), number(amount),
		append(number(rng.Int64N(1e6)), number(amount)...), number(int64(now / 1000)),
	}
	if t.keys[0] == t.keys[1] {
		return l.transfer(n)
	}
	return t
}

// timed counts the CPU of do, and of the compactions that it starts. Ones that fell behind would look cheaper.
func (l *agedLedger) timed(stage string, do func()) {
	start := cpuTime()
	do()
	for idle := 0; idle < 2; idle++ {
		time.Sleep(5 * time.Millisecond)
		if m := l.db.Metrics(); m.Compact.NumInProgress > 0 || isMerging(l.Store) || len(l.view.Load().arenas) > 1 {
			time.Sleep(50 * time.Millisecond)
			idle = 0
		}
	}
	l.spent[stage] += cpuTime() - start
}

// write stores transfers as a node does, which leads a fifth of its ranges.
func (l *agedLedger) write(transfers []agedTransfer) {
	for i, t := range transfers {
		batch := l.followed
		if i%5 == 0 {
			batch = l.led
		}
		for j, key := range t.keys {
			batch.Put(key, t.version, t.rows[j])
		}
		if batch == l.led || batch.Len() >= 64<<10 {
			must(l.b, batch.Commit())
			l.reader.Refresh()
		}
	}
	must(l.b, l.followed.Commit())
}

func (l *agedLedger) get(t agedTransfer) {
	for _, key := range t.keys {
		_, _, err := l.reader.Get(key, base.MaxTimestamp)
		must(l.b, err)
	}
}

func (l *agedLedger) lastEntries(t agedTransfer) {
	rows := 0
	more := func(base.Key, []byte, base.Version) bool { rows++; return rows < 20 }
	must(l.b, l.reader.Scan(base.Prefix(t.keys[0]+"\xff\x01"), base.MaxTimestamp, true, more))
}

// sweep reads every row, and returns the CPU time for each.
func (l *agedLedger) sweep(reverse bool) (nanoseconds float64) {
	rows := 0
	start := threadTime()
	count := func(base.Key, []byte, base.Version) bool { rows++; return true }
	l.reader.Refresh()
	must(l.b, l.reader.Scan(base.Everything, base.MaxTimestamp, reverse, count))
	return float64(threadTime()-start) / float64(rows)
}

// BenchmarkAgedLedger runs b.N checkpoints of ten seconds each: use -benchtime 42x. The figures are the CPU time of a
// stage for each transfer, on one replica. Files is flushes and compactions, and get and scan are for one read.
func BenchmarkAgedLedger(b *testing.B) {
	if b.N == 1 {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s, err := Open(Options{Dir: b.TempDir(), Memory: 3 << 30})
	must(b, err)
	defer s.Close()
	l := &agedLedger{Store: s, b: b, rng: rand.New(rand.NewPCG(1, 1)), spent: map[string]time.Duration{}}
	l.led, l.followed, l.reader = s.NewBatch(), s.NewBatch(), s.NewReader()
	defer l.reader.Close()
	for rank, sum := 1, 0.0; rank <= benchAccounts/5; rank++ {
		sum += math.Pow(float64(rank), -0.99)
		l.weights = append(l.weights, sum)
	}
	const reads, parts = 2000, 4
	transfers := make([]agedTransfer, agedPerFlush)
	var runs int
	for flush := range b.N {
		for i := range transfers {
			transfers[i] = l.transfer(flush*agedPerFlush + i)
		}
		for part := range parts {
			some := transfers[part*agedPerFlush/parts:][:agedPerFlush/parts]
			for stage, read := range map[string]func(agedTransfer){"get": l.get, "scan": l.lastEntries} {
				l.timed(stage, func() {
					for _, t := range some[:reads/parts] {
						l.led.SetMeta("turn", nil) // a busy store changes between any two reads
						must(b, l.led.Commit())
						l.reader.Refresh()
						read(t)
					}
				})
			}
			start := threadTime()
			l.timed("files", func() {
				l.write(some)
				l.spent["write"] += threadTime() - start
			})
		}
		if threshold := agedTime(flush * agedPerFlush).Add(-agedRetention); threshold > agedTime(0) {
			s.Expire(threshold)
		}
		l.timed("files", func() { must(b, s.Flush()) })
		runs += int(s.Metrics().ReadAmplification)
	}
	l.spent["files"] -= l.spent["write"]
	total := b.N * agedPerFlush
	per := map[string]int{"write": total, "files": total, "get": 6 * reads * b.N, "scan": reads * b.N}
	for stage, n := range per {
		b.ReportMetric(float64(l.spent[stage])/1e3/float64(max(n, 1)), stage+"-µs")
	}
	b.ReportMetric(l.sweep(false), "forward-ns/row")
	b.ReportMetric(l.sweep(true), "backward-ns/row")
	m := s.Metrics()
	b.ReportMetric(float64(m.WrittenBytes)/float64(total), "written-B")
	b.ReportMetric(float64(s.flushedBytes.Load())/float64(total), "disk-B")
	b.ReportMetric(float64(runs)/float64(b.N), "runs")
	b.ReportMetric(0, "ns/op")
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
