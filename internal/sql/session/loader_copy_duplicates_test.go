package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/sqlerr"
)

// countingInserts counts the keys that transactions claim one by one.
type countingInserts struct {
	*memkv.DB
	claimed int
}

func (db *countingInserts) Begin(options kv.Options) kv.FullTxn {
	return countingInsertsTxn{db.DB.Begin(options), db}
}

type countingInsertsTxn struct {
	kv.FullTxn
	db *countingInserts
}

func (t countingInsertsTxn) Do(ctx context.Context, ops []kv.Op) error {
	for _, op := range ops {
		if op.Kind == kv.Absent {
			t.db.claimed++
		}
	}
	return t.FullTxn.Do(ctx, ops)
}

// wholeErrors shows where an error has arisen.
type wholeErrors struct{ *recorder }

func (r wholeErrors) Error(err *sqlerr.Error) {
	r.add(fmt.Sprint("ERROR ", err.Code, " ", err.Constraint, " ", err.Detail, " ", err.Context))
}

// copier returns a session whose COPYs go in blocks from so many bytes on.
func copier(t *testing.T, db *memkv.DB, blocksFrom int) (conn, *countingInserts) {
	counter := &countingInserts{DB: db}
	c := connect(t, newEngine(t, counter, db))
	c.engine.loadSizes = tinyLoads
	c.engine.loadSizes.blocksFrom, c.engine.loadSizes.oneCommit, c.engine.loadSizes.oneStatement = blocksFrom, 1<<24, 1<<24
	c.client = wholeErrors{c.out}
	return c, counter
}

func TestACopyInBlocksNamesItsFirstFaultAsInsertsDoButClaimsNoKey(t *testing.T) {
	_, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a >= 0), v int UNIQUE)",
		"INSERT INTO t SELECT -i, 0, -i FROM generate_series(1, 50) i")
	inBlocks, counter := copier(t, db, 20)
	rowByRow, _ := copier(t, db, 1<<30)
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 7))
		const count = 120
		var data []string
		for _, i := range random.Perm(count) {
			data = append(data, fmt.Sprintf("%d\t0\t%d\n", i, count-i))
		}
		for fault := range 1 + random.IntN(4) {
			free, stored := 1000+fault, -1-random.IntN(50)
			data[1+random.IntN(count-1)] = []string{
				fmt.Sprintf("%d\t0\t%d\n", stored, free), fmt.Sprintf("%d\t0\t%d\n", free, stored),
				fmt.Sprintf("%d\t0\t%d\n", stored, stored), fmt.Sprintf("%d\t-1\t%d\n", free, free), data[0], "x\n",
			}[random.IntN(6)]
		}
		want := rowByRow.copyIn("COPY t FROM STDIN", strings.Join(data, ""))
		got := inBlocks.copyIn("COPY t FROM STDIN", strings.Join(data, ""))
		if got != want || !strings.HasPrefix(got, "ERROR") || counter.claimed > 0 {
			t.Fatalf("seed %d: it claimed %d keys\n got: %s\nwant: %s", seed, counter.claimed, got, want)
		}
	}
}

func TestACopyInBlocksWaitsForTheHolderOfOneOfItsKeys(t *testing.T) {
	for end, want := range map[string]string{"COMMIT": "ERROR 23505", "ROLLBACK": "COPY 100"} {
		faketime.Test(t, func(t *testing.T) {
			holder, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, v int)", "INSERT INTO t VALUES (-1, 0, 0)")
			c, counter := copier(t, db, 20)
			holder.must("BEGIN", "INSERT INTO t VALUES (50, 0, 0)")
			answer := make(chan string, 1)
			go func() { answer <- c.copyIn("COPY t FROM STDIN", lines(1, 100)) }()
			synctest.Wait()
			holder.must(end)
			if got := <-answer; !strings.HasPrefix(got, want) || counter.claimed > 0 {
				t.Errorf("after %s, the COPY gave %s, and claimed %d keys", end, got, counter.claimed)
			}
		})
	}
}
