package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// The versions are spread over files and the arena, and one key has far more than fewVersions.
func TestHistoryAgreesWithAList(t *testing.T) {
	store, err := Open(Options{FS: vfs.NewMem(), Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	type write struct {
		key  base.Key
		at   base.Timestamp
		text string
	}
	random := rand.New(rand.NewPCG(1, 1))
	var writes []write
	last := map[base.Key][]byte{}
	const end = 5000
	for at := base.Timestamp(1); at <= end; at++ {
		key := base.Key(fmt.Sprintf("k%04d", random.IntN(2)*random.IntN(2000)))
		var row []byte
		if random.IntN(5) > 0 {
			row = fmt.Appendf(nil, "row %d", at)
		}
		batch := store.NewBatch()
		batch.Put(key, base.Version{Time: at}, row)
		trail := ""
		if at%3 == 0 {
			trail = fmt.Sprint("trail ", at)
			batch.PutTrail(key, base.Version{Time: at}, trail)
		}
		err := batch.Commit()
		if err == nil && at%900 == 0 {
			err = store.Flush()
		}
		if err != nil {
			t.Fatal(err)
		}
		writes = append(writes, write{key, at, fmt.Sprintf("%q to %q by %q", last[key], row, trail)})
		last[key] = row
	}

	for range 100 {
		after := base.Timestamp(random.IntN(end))
		through := after + base.Timestamp(random.IntN(1<<random.IntN(12)))
		history, err := store.History(after, through)
		if err != nil {
			t.Fatal(err)
		}
		var got []write
		err = history.Keys(base.Everything, func(key base.Key, changed bool) bool {
			return !changed || history.Versions(key, func(v Version, previous []byte) bool {
				got = append(got, write{key, v.Time, fmt.Sprintf("%q to %q by %q", previous, v.Row, v.Trail)})
				return true
			}) == nil
		})
		if closeErr := history.Close(); err != nil || closeErr != nil {
			t.Fatal(err, closeErr)
		}
		slices.SortFunc(got, func(a, b write) int { return int(a.at - b.at) })
		if want := writes[after:min(through, end)]; !slices.Equal(got, want) {
			t.Fatalf("in (%d, %d] it found %d versions, and there are %d", after, through, len(got), len(want))
		}
	}
}
