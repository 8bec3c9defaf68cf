package node

import (
	"context"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/server/admin"
)

// A cluster begins as its founder alone, and its replicas and time take some seconds to spread. If init finds nodes
// in enough regions to outlive one, the cluster promises nothing until it would: no node serves SQL, and init waits.
//
// formingKey holds how many regions that takes, and is deleted by the first node to see the cluster formed. A node
// cannot go by its own view alone, as it may first look after a region has been lost.
const formingKey base.Key = "\x01forming"

const (
	fewestRegions = 3
	// Up to so many nodes, the first ranges also reach their places before the cluster serves. Among more that takes
	// minutes, and at any moment some node may be slow, so they need only have all their copies.
	settledUpTo = 50
	formingLook = 100 * time.Millisecond
	formingRead = 500 * time.Millisecond // for a distant node to read formingKey
	initTimeout = 45 * time.Second       // below the command's own limit
	viewTimeout = 5 * time.Second
)

type forming struct{ regions int }

func (f *forming) Code(c *codec.Coder) { codec.Uint(c, &f.regions) }

// beginForming is for the founder, before it admits anyone.
func (m *member) beginForming(ctx context.Context, regions int) error {
	if regions < fewestRegions {
		return nil
	}
	for m.setForming(ctx, codec.Append(nil, &forming{min(regions, placement.Copies)})) != nil && sleep(ctx, formingLook) {
	}
	return ctx.Err()
}

func (m *member) setForming(ctx context.Context, row []byte) error {
	txn := m.core.DB().Begin(kv.Options{})
	defer txn.Rollback()
	if err := txn.Statement(ctx, func() error { txn.Put(formingKey, row); return nil }); err != nil {
		return err
	}
	return txn.Commit(ctx)
}

// awaitFormed returns once the cluster has formed, which it nearly always has long ago.
func (m *member) awaitFormed(ctx context.Context) error {
	for complaint := (complaint{last: time.Now(), count: 3}); ; {
		err := m.checkFormed(ctx)
		if err == nil {
			return nil
		}
		m.unformed.Store(&err)
		if complaint.due() {
			m.log.Warn("not ready yet", "why", err)
		}
		if !sleep(ctx, m.formingInterval()) {
			return ctx.Err()
		}
	}
}

// formingInterval is how often a node looks whether the cluster has formed: about 100 times a second between them all.
func (m *member) formingInterval() time.Duration {
	return formingLook * time.Duration(1+len(m.core.Membership().View().Members)/10)
}

func (m *member) checkFormed(ctx context.Context) error {
	txn := m.core.DB().Begin(kv.Options{})
	ops := []kv.Op{{Kind: kv.Get, Key: formingKey}}
	defer txn.Rollback()
	if err := txn.Statement(ctx, func() error { return txn.Do(ctx, ops) }); err != nil || ops[0].Row == nil {
		return err
	}
	var f forming
	if err := codec.Decode(ops[0].Row, &f); err != nil {
		return err
	}
	const still = "the cluster is new, and serves once it could lose a region"
	picture := m.picture()
	switch report := picture.Report(); {
	case len(report.Regions) < f.regions:
		return fmt.Errorf("%s; nodes have joined in %d of the %d regions that init found", still, len(report.Regions), f.regions)
	case !report.Survives, !picture.HasAllCopies(), report.Ranges.Healthy < report.Ranges.Total && len(report.Nodes) <= settledUpTo:
		return fmt.Errorf("%s; that takes about ten seconds with all its nodes up, see 'regionfast status'", still)
	}
	return m.setForming(ctx, nil)
}

// awaitServing is the end of init.
func (n *node) awaitServing(ctx context.Context) error {
	ready := func() bool { return n.state() == Ready }
	status := func() admin.Report { return n.member.Load().picture().Report() }
	if !awaitGoodStatus(ctx, ready, status) {
		return fmt.Errorf("cluster %s is founded and needs no other init, but %s", *n.cluster.Load(), n.whyNotReady())
	}
	if len(status().Regions) >= fewestRegions {
		// The operator's next command may go to any node, so each gets the time for one more look.
		sleep(ctx, min(n.member.Load().formingInterval()+formingRead, viewTimeout))
	}
	return nil
}

// awaitGoodStatus waits until a node is ready, and reports whether it became so. It then waits a little longer for the
// node's own status to say that the cluster would survive losing a region.
func awaitGoodStatus(ctx context.Context, ready func() bool, status func() admin.Report) bool {
	for end := time.Now().Add(initTimeout); !ready(); {
		if time.Now().After(end) || !sleep(ctx, 10*time.Millisecond) {
			return false
		}
	}
	// Another node may have seen the cluster formed first, and the operator's next command asks this one.
	for end := time.Now().Add(viewTimeout); time.Now().Before(end); {
		if report := status(); report.Survives || len(report.Regions) < fewestRegions || !sleep(ctx, formingLook) {
			break
		}
	}
	return true
}
