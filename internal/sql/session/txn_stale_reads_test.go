package session

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// narrowLease is a node whose lease loads the catalog only when it is asked about all of that, as a real one does if no
// change concerns the asker. It notes how old a stale snapshot may be.
type narrowLease struct {
	*memkv.DB
	notBefore base.Timestamp
}

func (n *narrowLease) CatalogLease() kv.CatalogLease { return lazyLease{n.DB.CatalogLease()} }

func (n *narrowLease) Begin(options kv.Options) kv.FullTxn {
	if options.MaxStaleness > 0 {
		n.notBefore = options.NotBefore
	}
	return n.DB.Begin(options)
}

type lazyLease struct{ kv.CatalogLease }

func (l lazyLease) Confirm(ctx context.Context, at base.Timestamp, reads *kv.Footprint) (*kv.Footprint, error) {
	if !reads.All {
		return nil, nil
	}
	return l.CatalogLease.Confirm(ctx, at, reads)
}

func TestAStaleReadIsNoOlderThanAChangeOfAnotherTable(t *testing.T) {
	for _, read := range []string{"TABLE t", "BEGIN READ ONLY; TABLE t"} {
		changer, db := open(t, threeRows)
		node := &narrowLease{DB: db}
		reader := connect(t, newEngine(t, node, node))
		reader.must("SET regionfast.max_staleness = '5s'")
		changer.must("CREATE TABLE other (id int)")
		reader.must(read)
		if changed := changer.engine.catalog.Current().Version(); node.notBefore < changed {
			t.Errorf("%s may read at %d, and the change was at %d", read, node.notBefore, changed)
		}
	}
}
