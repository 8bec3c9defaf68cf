package txn

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestTransactionsShareANodesMemory(t *testing.T) {
	c, row := New(t.Context(), Config{}), make([]byte, 1<<20)
	fill := func() (kv.Txn, error) {
		txn := c.Begin(kv.Options{Began: base.LongAgo})
		return txn, txn.Statement(t.Context(), func() error {
			for i := range 150 {
				txn.Put(base.Key(fmt.Sprint(i)), row)
			}
			return nil
		})
	}
	first, err := fill()
	for open := 1; err == nil; open++ {
		if _, err = fill(); open > UsualMemory/(150<<20) {
			t.Fatalf("%d large transactions are open", open)
		}
	}
	if !errors.Is(err, kv.ErrOutOfMemory) {
		t.Fatal(err)
	}
	first.Rollback()
	if _, err := fill(); err != nil {
		t.Errorf("memory was not given back: %v", err)
	}
}

func TestASmallNodeHasLessForItsTransactions(t *testing.T) {
	txn := New(t.Context(), Config{Memory: 300 << 20}).Begin(kv.Options{Began: base.LongAgo})
	row := make([]byte, 1<<20)
	err := txn.Statement(t.Context(), func() error {
		for i := range 150 {
			txn.Put(base.Key(fmt.Sprint(i)), row)
		}
		return nil
	})
	if !errors.Is(err, kv.ErrOutOfMemory) {
		t.Errorf("150 MiB of rows got %v, where a commit has room for 100", err)
	}
}

// putSmallRows writes so many keys more, in statements of a thousand.
func putSmallRows(t *testing.T, txn kv.Txn, from, keys int) (err error) {
	row := make([]byte, 20)
	for first := from; first < from+keys && err == nil; first += 1000 {
		err = txn.Statement(t.Context(), func() error {
			for i := range 1000 {
				txn.Put(base.Key(fmt.Sprintf("%08d", first+i)), row)
			}
			return nil
		})
	}
	return err
}

func TestACrowdOfLargeWritersIsHeldToWhatItsKeysReallyTake(t *testing.T) {
	const writers, keys, step = 7, 300_000, 10_000
	const measured = 1600 // the live heap of a node, for each key of a commit
	c := New(t.Context(), Config{})
	var open []kv.Txn
	for range writers {
		open = append(open, c.Begin(kv.Options{Began: base.LongAgo}))
	}
	for written := 0; written < keys; written += step {
		open = slices.DeleteFunc(open, func(txn kv.Txn) bool {
			err := putSmallRows(t, txn, written, step)
			if err != nil && !errors.Is(err, kv.ErrOutOfMemory) {
				t.Fatal(err)
			} else if err != nil {
				txn.Rollback()
			}
			return err != nil
		})
		if (len(open)-1)*(written+step)*measured > UsualMemory {
			t.Fatalf("%d transactions hold %d keys each", len(open), written+step)
		}
	}
	if len(open) < 2 {
		t.Errorf("%d transactions are left, where two fit", len(open))
	}
	for _, txn := range open {
		txn.Rollback()
	}
	if c.memory.Load() != 0 || len(c.overheads.of) != 0 {
		t.Errorf("%d bytes and %d overheads were not given back", c.memory.Load(), len(c.overheads.of))
	}
}

func TestTheLargestWriterIsHeldOnlyToItsCount(t *testing.T) {
	c := New(t.Context(), Config{})
	largest, other := c.Begin(kv.Options{Began: base.LongAgo}), c.Begin(kv.Options{Began: base.LongAgo})
	if err := putSmallRows(t, largest, 0, UsualMemory/keyOverhead+1000); err != nil {
		t.Fatalf("alone: %v", err)
	} else if err := putSmallRows(t, other, 0, 50_000); err != nil {
		t.Fatalf("a modest transaction beside it: %v", err)
	} else if err := putSmallRows(t, other, 50_000, 400_000); !errors.Is(err, kv.ErrOutOfMemory) {
		t.Fatalf("a large transaction beside it got %v", err)
	} else if err := putSmallRows(t, largest, 1_000_000, 20_000); err != nil {
		t.Errorf("once the other had taken the rest: %v", err)
	}
}

func TestKeysThatAStatementHasLockedCountBeforeItWritesThem(t *testing.T) {
	c := New(t.Context(), Config{})
	lockMany := func() error {
		txn := c.Begin(kv.Options{Began: base.LongAgo}).(*Txn)
		for i := range UsualMemory / keyOverhead * 9 / 10 {
			if err := txn.noteLocked(txn.buf.Entry(base.Key(fmt.Sprintf("%08d", i))), nil, validity{until: 1}); err != nil {
				t.Fatal(err)
			}
		}
		return txn.account()
	}
	if first, second := lockMany(), lockMany(); first != nil || !errors.Is(second, kv.ErrOutOfMemory) {
		t.Errorf("two transactions, of which one fits, got %v and %v", first, second)
	}
}
