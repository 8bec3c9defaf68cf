package txn

import (
	"errors"
	"fmt"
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
