package rowcache

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
)

// BenchmarkLedger is one node's look-ups for six minutes of transfers, with the filters that those build. It reports
// their CPU for a transfer. The small node is one of the model's 15, and the large one is one of the target's 50.
func BenchmarkLedger(b *testing.B) {
	for _, node := range []struct {
		name                         string
		accounts, ranges, rate, room int
	}{{"small", 133_000, 600, 1000, 96 << 20}, {"large", 4_000_000, 300, 1500, 384 << 20}} {
		b.Run(node.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			const seconds, secondsPerFlush, together = 360, 10, 20
			l := newLedger(b, node.accounts, node.ranges, node.room)
			var spent time.Duration
			for b.Loop() {
				for second := range seconds {
					for range node.rate / together {
						spent += l.transfer(together)
					}
					l.now += time.Second
					if second%secondsPerFlush == 0 {
						l.flush()
					}
				}
			}
			transfers := float64(b.N * seconds * node.rate)
			b.ReportMetric(float64(spent.Microseconds())/transfers, "µs/transfer")
			b.ReportMetric(float64(l.gets)/transfers, "look-ups/transfer")
			b.ReportMetric(float64(l.scanned)/transfers, "keys-read/transfer")
		})
	}
}

// ledger has ranges of accounts with their entries and transfers, and as many of idempotency keys.
type ledger struct {
	*store
	rng            *rand.Rand
	weights        []float64 // of the accounts, summed: Zipf 0.99
	accounts, keys []*Range
}

func keyIn(table byte, n int) base.Key {
	return base.Key(binary.BigEndian.AppendUint32([]byte{table}, uint32(n)))
}

func newLedger(b *testing.B, accounts, ranges, room int) *ledger {
	l := &ledger{store: newStore(b), rng: rand.New(rand.NewPCG(1, 1))}
	sum := 0.0
	for n := range accounts {
		sum += math.Pow(float64(n+1), -0.99)
		l.weights = append(l.weights, sum)
		l.put(nil, keyIn('a', n), []byte("a balance"))
		if n%10_000 == 0 {
			l.commit()
		}
	}
	l.flush()
	c := l.cache(Config{Bytes: room, FiltersAfter: 15 * time.Second})
	each := accounts/ranges + 1
	for i := range ranges {
		l.accounts = append(l.accounts, open(c, base.Span{Start: keyIn('a', i*each), End: keyIn('a', (i+1)*each)}))
		l.keys = append(l.keys, open(c, base.Span{Start: keyIn('k', i), End: keyIn('k', i+1)}))
	}
	return l
}

func (l *ledger) flush() {
	l.commit()
	assert.NoError(l.rows.Flush(), "flushing")
}

func (l *ledger) account() (*Range, base.Key) {
	count := len(l.weights)
	rank, _ := slices.BinarySearch(l.weights, l.rng.Float64()*l.weights[count-1])
	n := rank * 7919 % count
	return l.accounts[n/(count/len(l.accounts)+1)], keyIn('a', n)
}

// transfer makes some, and returns the CPU time of their look-ups and of telling the cache of their rows.
func (l *ledger) transfer(count int) time.Duration {
	var ranges []*Range
	var keys []base.Key
	for range count {
		id := base.Key(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.rng.Uint64()), l.rng.Uint64()))
		entry := keyIn('e', int(l.clock)) + id
		payerRange, payer := l.account()
		payeeRange, payee := l.account()
		k := l.rng.IntN(len(l.keys))
		ranges = append(ranges, payerRange, payerRange, payerRange, payeeRange, payeeRange, l.keys[k])
		keys = append(keys, payer, payer+entry, payer+"t"+id, payee, payee+entry, keyIn('k', k)+id)
	}
	l.commit()
	l.clock++
	v := base.Version{Time: l.clock}
	written := []byte("a narrow row")
	start := threadTime()
	for i, key := range keys {
		ranges[i].Get(key, base.MaxTimestamp)
	}
	for i, key := range keys {
		ranges[i].Put(key, v, written)
	}
	spent := threadTime() - start
	for _, key := range keys {
		l.batch.Put(key, v, written)
	}
	return spent
}

func threadTime() time.Duration {
	var t unix.Timespec
	assert.NoError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t), "reading the CPU time")
	return time.Duration(t.Nano())
}
