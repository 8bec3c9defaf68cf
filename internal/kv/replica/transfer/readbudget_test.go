package transfer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/catchup"
)

// storeOfWideRows has so many rows of one size, which do not shrink when they are packed.
func storeOfWideRows(t *testing.T, count, size int) *mvcc.Store {
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "rows"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { rows.Close() })
	batch := rows.NewBatch()
	for i := range count {
		row := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(row)
		batch.Put(base.Key(fmt.Sprint(i)), base.Version{Time: 1}, row)
	}
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	return rows
}

// Two receivers each have twelve lines of two snapshots. One receiver takes nothing, and its snapshots are given up.
func TestSnapshotsOfWideRowsShareOneBudgetAndAllEnd(t *testing.T) {
	const rowBytes, rowsEach, linesEach = 2 << 20, 3, 12
	const stalled, taking base.NodeID = 1, 3
	rows := storeOfWideRows(t, rowsEach, rowBytes)
	shard := shardOfNode2()
	h := &steppedHost{now: time.Hour}
	shard.Config.Host = h
	shard.Loop.Init(shard.Config, host.ShardPort, workerpool.New(h, 1).Add(nil))
	r := reader{Shard: shard, budget: new(readBudget)}
	lines := map[base.NodeID][][]*readAhead{}
	var all []*readAhead
	for _, to := range slices.Repeat([]base.NodeID{stalled, taking}, linesEach) {
		line := []*readAhead{{export: rows.Export(base.Everything)}, {export: rows.Export(base.Everything)}}
		lines[to] = append(lines[to], line)
		all = append(all, line...)
	}
	ask := func(to base.NodeID) {
		for _, line := range lines[to] {
			for i, a := range line {
				r.ready(a, demand{lane: lane{to, catchup.Safe}, chunkBytes: 256 << 10, first: i == 0})
			}
		}
		if r.running {
			r.run()
		}
	}

	sent, most := 0, 0
	for range 1000 {
		ask(stalled)
		ask(taking)
		held := 0
		for _, a := range all {
			held += a.bytes
		}
		most = max(most, held)
		for i, line := range lines[taking] {
			if len(line) > 0 {
				chunk, _ := r.take(line[0])
				sent += len(chunk.rows)
				if chunk.last {
					lines[taking][i] = line[1:]
				}
			}
		}
	}
	if most > sharedBytes+3*rowBytes {
		t.Errorf("%d MiB were read ahead", most>>20)
	}
	if want := 2 * linesEach * rowsEach; sent/rowBytes != want {
		t.Errorf("%d of %d rows were sent beside a receiver that takes nothing", sent/rowBytes, want)
	}
	for _, a := range slices.Concat(lines[stalled]...) {
		r.end(a)
	}
	if r.budget.bytes != 0 {
		t.Errorf("%d bytes are still counted", r.budget.bytes)
	}
}
