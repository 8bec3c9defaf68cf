package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/session"
)

// The calls by which nodes watch and stop each other's sessions.
const (
	sessionsMethod = "survey"   // monitor.Topic: monitor.Report
	identifyMethod = "identify" // monitor.Party: a monitor.Activity for each
	signalMethod   = "signal"   // session.Signal: session.Signalled
	musterMethod   = "muster"   // ordering.Muster: names
	catalogMethod  = "catalog"  // session.CatalogNews: nothing
	taskMethod     = "task"     // session.RemoteTask: a count of rows

	sessionsTimeout = 5 * time.Second
)

// peers implements session.Peers.
type peers struct {
	n *node
	m *member
}

// others returns the live nodes but this one.
func (p peers) others() (nodes []kv.NodeStatus) {
	for _, other := range p.m.core.Cluster().Nodes() {
		if other.Live && other.ID != p.m.self.Node {
			nodes = append(nodes, other)
		}
	}
	return nodes
}

func (p peers) Survey(ctx context.Context, topic monitor.Topic) (all []monitor.Report, silent []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, sessionsTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, other := range p.others() {
		wg.Go(func() {
			var theirs monitor.Report
			err := p.n.memberDialer().Call(ctx, other.Address, sessionsMethod, topic, &theirs)
			mu.Lock()
			defer mu.Unlock()
			all = append(all, theirs)
			if err != nil {
				silent = append(silent, other.ID)
			}
		})
	}
	wg.Wait()
	return all, silent
}

func (p peers) Identify(ctx context.Context, node base.NodeID, parties []monitor.Party) (sessions []monitor.Activity) {
	if gateway, known := p.m.core.Membership().View().Member(node); known {
		_ = p.n.memberDialer().Call(ctx, gateway.Address, identifyMethod, parties, &sessions) // the wait then names only the node
	}
	return sessions
}

func (p peers) Signal(ctx context.Context, signal session.Signal) (outcome session.Signalled, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sessionsTimeout)
	defer cancel()
	for _, other := range p.others() {
		if outcome == session.NoSuchSession && signal.MayBeOn(other.ID) {
			if err := p.n.memberDialer().Call(ctx, other.Address, signalMethod, signal, &outcome); err != nil {
				return outcome, fmt.Errorf("%w: node %d did not answer", kv.ErrUnavailable, other.ID)
			}
		}
	}
	return outcome, nil
}

func (p peers) Muster(ctx context.Context, muster ordering.Muster) []string {
	ctx, cancel := context.WithTimeout(ctx, sessionsTimeout)
	defer cancel()
	others := p.others()
	names := make([][]string, len(others))
	var wg sync.WaitGroup
	for i, other := range others {
		wg.Go(func() { _ = p.n.memberDialer().Call(ctx, other.Address, musterMethod, muster, &names[i]) }) // the gate will do
	}
	wg.Wait()
	return slices.Concat(names...)
}

func (p peers) Tell(ctx context.Context, news session.CatalogNews) {
	var wg sync.WaitGroup
	for _, other := range p.others() {
		wg.Go(func() { _ = p.n.memberDialer().Call(ctx, other.Address, catalogMethod, news, new(struct{})) }) // it will find out by itself
	}
	_ = p.m.engine.Hear(ctx, news)
	wg.Wait()
}

func (p peers) Send(ctx context.Context, to base.NodeID, task session.RemoteTask) (rows int64, _ error) {
	address := p.liveAddress(to)
	if address == "" {
		return 0, fmt.Errorf("%w: node %d is not live", kv.ErrUnavailable, to)
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	go func() {
		for sleep(ctx, time.Second) && p.liveAddress(to) == address {
		}
		hangUp()
	}()
	err := p.n.memberDialer().Call(ctx, address, taskMethod, task, &rows)
	return rows, err
}

// liveAddress is empty unless the node is another that is live, and that this one reaches.
func (p peers) liveAddress(id base.NodeID) (address string) {
	for _, node := range p.m.core.Cluster().Nodes() {
		if node.ID == p.m.self.Node && slices.Contains(node.Unreached, id) {
			return ""
		} else if node.ID == id && node.Live {
			address = node.Address
		}
	}
	return address
}
