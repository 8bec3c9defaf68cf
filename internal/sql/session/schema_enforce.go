package session

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

// A gentle change of the catalog stops nobody. The nodes are told of it, and finish what they began without it; only
// then do the ranges turn away older catalogs, of which there are none left unless a node or a client is slow.

const (
	// catalogDrainTime is how long transactions get to finish on an old catalog: one sent statement by statement across
	// regions takes about a second.
	catalogDrainTime = 1500 * time.Millisecond
	// notifyTimeout is how long a node gets to answer. Nothing relies on it but the speed of its clients.
	notifyTimeout = catalogDrainTime + time.Second
)

// CatalogNews tells a node of a change of the catalog.
type CatalogNews struct {
	Version         base.Timestamp
	DrainOldCatalog bool // answer only once no transaction has an older catalog, or after a while
	Hold            bool // and then hold the snapshots of those that are left
}

// Hear takes news from another node. The changer may hold the turn meanwhile, so a drain waits neither for those who
// want that, nor again for a transaction that has outlasted one.
func (e *Engine) Hear(ctx context.Context, news CatalogNews) error {
	if _, err := e.catalog.CatchUp(ctx, news.Version); err != nil || !news.DrainOldCatalog {
		return err
	}
	e.drainOldCatalog(ctx, news)
	if news.Hold {
		return e.holdSnapshotsBefore(ctx, news.Version)
	}
	return nil
}

func (e *Engine) drainOldCatalog(ctx context.Context, news CatalogNews) {
	behind := e.sessionList.all()
	outlasted := base.Timestamp(e.drainedCatalog.Load())
	for end := time.Now().Add(catalogDrainTime); time.Now().Before(end); {
		behind = slices.DeleteFunc(behind, func(s *Session) bool {
			a, _ := s.presence.look()
			return a.catalog == 0 || a.catalog >= news.Version || a.catalog < outlasted || a.wantsTurn
		})
		if len(behind) == 0 || sleep.For(ctx, 10*time.Millisecond) != nil {
			return
		}
	}
	e.drainedCatalog.Store(int64(news.Version))
}

func (e *Engine) notifyPeers(ctx context.Context, news CatalogNews) {
	if peers := e.config.Peers; peers != nil {
		ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
		defer cancel()
		peers.Tell(ctx, news)
	}
}

// enforce returns the catalog, once every writer of some tables obeys it, and a new snapshot has all that others wrote.
func (e *Engine) enforce(ctx context.Context, tables ...catalog.ID) (obeyed *catalog.Snapshot, err error) {
	err = retry.ThroughFailover(ctx, func() error {
		current, err := e.catalog.Reload(ctx)
		if err != nil {
			return err
		}
		obeyed = current.Snapshot
		e.notifyPeers(ctx, CatalogNews{Version: obeyed.Version(), DrainOldCatalog: true})
		for _, id := range tables {
			t := catalog.Get[*catalog.Table](obeyed, id)
			if t == nil {
				continue
			}
			for _, span := range t.Spans() {
				if err := e.config.Cluster.RaiseBarrier(ctx, span, obeyed.Version()); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return obeyed, err
}
