package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/session"
)

// vitalsTimeout is how long a report waits for the other nodes: three round trips, and some to spare.
const vitalsTimeout = time.Second

// spareTimeout bounds the check before a drain. It outlasts a failover, and leaves the drain its time within the call's.
const spareTimeout = 15 * time.Second

// answer is the transport.Handler of the --listen address.
func (n *node) answer(ctx context.Context, caller transport.Caller, method string, request json.RawMessage) (any, error) {
	switch method {
	case probeMethod, joinMethod, timelineMethod, vitalsMethod, sessionsMethod, catalogMethod, signalMethod, musterMethod,
		identifyMethod, taskMethod, finalizedMethod:
		if !caller.Node {
			return nil, transport.Refuse(transport.Denied, "a client's certificate cannot act as a node's")
		}
	default:
		if !caller.Operator() {
			method = fmt.Sprintf("%.63s", method) // the caller chooses it
			if n.refusals.Admit(transport.CallerAddress(ctx), time.Now()) {
				n.log.Warn("refused an operator's command", "command", method, "user", caller.User)
			}
			n.auditCommand(ctx, caller, audit.Denied, method, "")
			return nil, transport.Refuse(transport.Denied, "only the user admin may run operator commands")
		}
		if method != admin.StatusMethod && method != admin.UpgradeStatusMethod {
			return n.obeyAudited(ctx, caller, method, request)
		}
	}
	return n.obey(ctx, method, request)
}

// obey answers a call whose caller may make it.
func (n *node) obey(ctx context.Context, method string, request json.RawMessage) (any, error) {
	switch method {
	case probeMethod:
		return decoded(ctx, request, n.probed)
	case joinMethod:
		return decoded(ctx, request, n.admit)
	case admin.InitMethod:
		return decoded(ctx, request, n.initialise)
	case admin.LoginMethod:
		return n.loginURL(), nil
	case admin.StatusMethod:
		return decoded(ctx, request, n.report)
	}
	m := n.member.Load()
	if m == nil {
		return nil, n.notYet()
	}
	switch method {
	case timelineMethod:
		return decoded(ctx, request, n.hearTimelines)
	case vitalsMethod:
		return decoded(ctx, request, func(_ context.Context, asked admin.StatusRequest) (*admin.Vitals, error) {
			return n.vitals(m, asked), nil
		})
	case sessionsMethod:
		return decoded(ctx, request, func(_ context.Context, topic monitor.Topic) (monitor.Report, error) {
			return m.engine.Report(topic), nil
		})
	case catalogMethod:
		return decoded(ctx, request, func(ctx context.Context, news session.CatalogNews) (struct{}, error) {
			return struct{}{}, m.engine.Hear(ctx, news)
		})
	case signalMethod:
		return decoded(ctx, request, func(_ context.Context, s session.Signal) (session.Signalled, error) { return m.engine.Signal(s), nil })
	case identifyMethod:
		return decoded(ctx, request, func(_ context.Context, parties []monitor.Party) ([]monitor.Activity, error) {
			return m.engine.Identify(parties), nil
		})
	case musterMethod:
		return decoded(ctx, request, func(ctx context.Context, muster ordering.Muster) ([]string, error) {
			return m.engine.Muster(ctx, muster), nil
		})
	case taskMethod:
		if !m.serving.Load() {
			return nil, n.notYet()
		}
		return decoded(ctx, request, m.engine.RunRemoteTask)
	case backup.Method:
		if !m.serving.Load() {
			return nil, n.notYet()
		}
		return transport.Answerer(m.backups.Answer), nil
	case admin.DrainMethod:
		return decoded(ctx, request, n.drainNode)
	case admin.DecommissionMethod:
		return decoded(ctx, request, n.decommission)
	case admin.AcceptMethod:
		return decoded(ctx, request, m.acceptRegion)
	case admin.UpgradeStatusMethod:
		return m.upgrades.Status(ctx)
	case admin.DefinitionsMethod:
		return catalog.ReadDefinitions(ctx, m.core.DB())
	case admin.FinalizeMethod:
		return n.finalize(ctx, m)
	case finalizedMethod:
		return m.upgrades.IsFinalized(ctx)
	case admin.RecoverMethod:
		m.log.Warn("an operator has forced recovery; acknowledged commits may be lost")
		m.core.ForceRecovery()
		if err := m.core.Clock().Force(); !errors.Is(err, clock.ErrTimeRuns) {
			return nil, err
		}
		return nil, nil
	}
	return nil, fmt.Errorf("this node does not know the command %q; it runs version %s", method, Version())
}

func decoded[Request, Reply any](ctx context.Context, body json.RawMessage, do func(context.Context, Request) (Reply, error)) (any, error) {
	var request Request
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("malformed request: %w", err)
	}
	return do(ctx, request)
}

func (n *node) notYet() error { return transport.Refuse(transport.NotYet, "%s", n.whyNotReady()) }

func (m *member) steward() admin.Steward { return admin.Steward{Self: m.self.Node, Core: m.core} }

func (m *member) picture() admin.Picture { return m.steward().Picture() }

func (m *member) report() admin.Report {
	const handover = 500 * time.Millisecond // three of the longest round trips
	return m.picture().Steadied(func() admin.Picture {
		time.Sleep(handover)
		return m.picture()
	}).WithContents(m.engine.DescribeSpan).Report()
}

func (n *node) report(ctx context.Context, request admin.StatusRequest) (admin.Report, error) {
	m := n.member.Load()
	if m == nil {
		return admin.Report{}, n.notYet()
	}
	// A script may ask right after it has stopped a node.
	if err := m.core.Canvass(ctx); err != nil {
		return admin.Report{}, err
	}
	report := m.report()
	report.Cluster, report.From, report.State = *n.cluster.Load(), m.self.Node, string(n.state())
	if !request.Vitals {
		return report, nil
	}
	ctx, cancel := context.WithTimeout(ctx, vitalsTimeout)
	defer cancel()
	var wg sync.WaitGroup
	wg.Go(func() { report.Rebuilds = m.engine.Rebuilds(ctx) })
	for i := range report.Nodes {
		if other := &report.Nodes[i]; other.ID == m.self.Node {
			other.Vitals = n.vitals(m, request)
		} else if other.Live {
			wg.Go(func() { _ = n.memberDialer().Call(ctx, other.Address, vitalsMethod, request, &other.Vitals) }) // a silent node shows without them
		}
	}
	wg.Wait()
	if request.History {
		report.History = new(admin.History)
	}
	for _, other := range report.Nodes {
		if other.Vitals == nil {
			continue
		}
		report.CatchUp.Add(other.Vitals.CatchUp)
		if request.History && other.Vitals.History != nil {
			report.History.Add(*other.Vitals.History)
			other.Vitals.History = nil
		}
		if other.Vitals.LacksJoin && len(report.Nodes) > 1 {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Node %d has no other node in its --join, so it "+
				"could not find this cluster if it lost its disk. Add some, and restart it.", other.ID))
		}
	}
	return report, nil
}

func (n *node) vitals(m *member, request admin.StatusRequest) *admin.Vitals {
	v := &admin.Vitals{
		Run: m.self.Incarnation, Version: Version(), State: string(n.state()), Uptime: time.Since(n.began).Seconds(),
		DiskFree: m.space.Load().Free, DiskFull: m.diskFull.Load(), RoundTrips: map[string]float64{},
		Commits: m.db.waits(), Failures: m.db.failures(), BulkBytes: m.network.Traffic(host.Bulk).ReceivedBytes,
		Waiting: m.core.Waiting(), Hotspots: m.db.sampler.shown.Load(), LacksJoin: len(n.otherSeeds()) == 0,
		Witnesses: m.core.Clock().Status().Witnesses,
	}
	if request.History {
		v.History = m.db.history.read()
	}
	stats := m.core.Stats()
	v.HotRows = stats.HotRows
	v.Grouped = stats.GroupMembers
	v.CatchUp = admin.CatchUp{Replicas: stats.CatchUpReplicas, BytesLeft: stats.CatchUpBytesLeft, SecondsLeft: stats.CatchUpSecondsLeft}
	for region, trip := range m.roundTrips() {
		v.RoundTrips[region] = trip.Seconds() * 1000
	}
	return v
}

// roundTrips returns the shortest round trip to each region.
func (m *member) roundTrips() map[string]time.Duration {
	view := m.core.Membership().View()
	trips := map[string]time.Duration{}
	for id, trip := range m.network.RoundTrips() {
		if peer, ok := view.Member(id); ok && (trips[peer.Region] == 0 || trip < trips[peer.Region]) {
			trips[peer.Region] = trip
		}
	}
	return trips
}

// memberDialer is for every call to the address of a member.
func (n *node) memberDialer() transport.Dialer {
	dialer := n.dialer
	dialer.Cluster = *n.cluster.Load()
	return dialer
}

// drainNode drains this node, or passes the request on: the operator may be able to reach only this one.
func (n *node) drainNode(ctx context.Context, request admin.DrainRequest) (any, error) {
	m := n.member.Load()
	if request.Node != 0 && request.Node != m.self.Node {
		target, ok := m.core.Membership().View().Member(request.Node)
		if !ok || target.Status == membership.Removed {
			return nil, fmt.Errorf("the cluster has no node %d", request.Node)
		}
		if target.Address == n.self.Address {
			return nil, fmt.Errorf("node %d is no longer at %s", request.Node, target.Address)
		}
		// A stranger that runs release 0.1.0 would not look at the dialler's cluster.
		if reply, err := n.probe(ctx, target.Address, probeRequest{}); err != nil {
			return nil, fmt.Errorf("calling %s: %w", target.Address, err)
		} else if reply.Cluster != *n.cluster.Load() {
			return nil, fmt.Errorf("node %d is no longer at %s; the node there is of cluster %q", request.Node, target.Address, reply.Cluster)
		}
		return nil, admin.Client{Dialer: n.memberDialer(), Address: target.Address}.Drain(ctx, request)
	}
	if !request.Force { // also if it has drained before, since it still votes
		ctx, cancel := context.WithTimeout(ctx, spareTimeout)
		defer cancel()
		if err := m.steward().Spare(ctx); err != nil {
			return nil, err
		}
	}
	if err := m.drain(); err != nil {
		return nil, fmt.Errorf("node %d serves no more SQL, but has not handed over every lease: %w", m.self.Node, err)
	}
	return nil, nil
}

// drainLeavers is admin.Steward.Drain. A node that fails to drain is removed all the same, as it has no data.
func (n *node) drainLeavers(ctx context.Context, ids []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, clientsTimeout+drainTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, id := range ids {
		wg.Go(func() {
			if _, err := n.drainNode(ctx, admin.DrainRequest{Node: id, Force: true}); err != nil {
				n.log.Warn("a node is removed without having drained", "removed", id, "why", err)
			}
		})
	}
	wg.Wait()
}

func (n *node) decommission(ctx context.Context, request admin.DecommissionRequest) (admin.Progress, error) {
	m := n.member.Load()
	steward := m.steward()
	steward.Drain = n.drainLeavers
	step, err := steward.Retire(ctx, request)
	if err != nil {
		return admin.Progress{}, err
	}
	if len(step.Leave)+len(step.Remove) > 0 {
		m.log.Info("an operator has changed the standing of nodes", "leaving", step.Leave, "removed", step.Remove)
	}
	return step.Progress, nil
}

func (m *member) acceptRegion(ctx context.Context, region string) (any, error) {
	if err := m.core.AcceptRegion(ctx, region); err != nil {
		return nil, err
	}
	m.log.Info("an operator has accepted a region", "region", region)
	return nil, nil
}
