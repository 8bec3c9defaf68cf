package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

func TestTheSpansThatATransactionHasReadAreCounted(t *testing.T) {
	txn := New(t.Context(), Config{Memory: 4 << 20}).Begin(kv.Options{Began: base.LongAgo}).(*Txn)
	for i := range 500 {
		txn.noteRead([]base.Span{base.Prefix(base.Key(fmt.Sprint("ti", i, strings.Repeat("x", 8000))))}, row.TableFilter{})
	}
	if err := txn.account(); !errors.Is(err, kv.ErrOutOfMemory) {
		t.Errorf("8 MB of spans got %v, where transactions may hold 4", err)
	}
	txn.buf.Condense()
	if err := txn.account(); err != nil {
		t.Errorf("once condensed they got %v", err)
	}
}
