package session

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/memkv"
)

// waitedFor is a cluster that notes up to when it has been asked to wait.
type waitedFor struct {
	*memkv.DB
	until *base.Timestamp
}

func (w waitedFor) AwaitPast(_ context.Context, t base.Timestamp) error {
	*w.until = t
	return nil
}

// Another node's time may be that far behind.
func TestATransactionsNumberIsPastWhenItIsAnswered(t *testing.T) {
	cluster := waitedFor{memkv.New(), new(base.Timestamp)}
	c := connect(t, newEngine(t, cluster.DB, cluster))
	number, err := strconv.ParseInt(strings.TrimSuffix(c.ask("SELECT txid_current()"), "; SELECT 1"), 10, 64)
	if err != nil || int64(*cluster.until)>>tickBits <= number>>nodeBits {
		t.Errorf("the number %d was answered after a wait until %d (%v)", number, *cluster.until, err)
	}
}
