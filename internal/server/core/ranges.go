package core

import (
	"encoding/binary"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
)

// Ranges describes every range. Tens of thousands of ranges lie on a few hundred sets of nodes, so it judges each
// set once, and the ranges of one set share their slices.
func (c cluster) Ranges() []kv.RangeStatus {
	survey := c.beginSurvey()
	entries := c.directory.Within(base.Everything)
	ranges := make([]kv.RangeStatus, 0, len(entries))
	var end base.Key
	gapTo := func(start base.Key) {
		if end < start {
			ranges = append(ranges, kv.RangeStatus{Span: base.Span{Start: end, End: start}})
		}
	}
	for _, e := range entries {
		gapTo(e.Span.Start)
		end = e.Span.End
		status := *survey.statusOfRangesLike(e)
		status.ID, status.Span, status.Pinned, status.Bytes = e.ID, e.Span, e.Pinned, e.Bytes
		status.Healthy = status.Healthy && survey.nodes.Holds(e.Descriptor)
		ranges = append(ranges, status)
	}
	gapTo(base.MaxKey)
	if first := &ranges[0]; first.Healthy && !c.timeIsAsSafeAs(first) {
		first.Healthy = false
		first.AwaitsTime = true
	} else if len(first.Replicas) >= fork.Enough && c.cfg.TellTimelines != nil && c.forks.IsSmall(c.live) {
		first.Healthy = false // this node could not yet tell that an old copy's data is needed no more
	}
	return ranges
}

// rangeSurvey is one walk through the directory.
type rangeSurvey struct {
	cluster
	view       *membership.View
	nodes      *placement.Cluster
	unreported map[base.Process][]base.NodeID // by publisher
	judged     map[string]*kv.RangeStatus     // by all that judge reads of an entry
	key        []byte
}

func (c cluster) beginSurvey() *rangeSurvey {
	s := &rangeSurvey{
		cluster: c, view: c.membership.View(), nodes: c.Core.cluster.Load(), judged: map[string]*kv.RangeStatus{},
		unreported: map[base.Process][]base.NodeID{c.cfg.Self: c.replicas.Unreported()},
	}
	for _, m := range s.view.Members {
		if m.ID != c.cfg.Self.Node { // before the entries are read, as a name goes when they come
			publisher := base.Process{Node: m.ID, Incarnation: c.liveness.View().Peers[m.ID].Incarnation}
			s.unreported[publisher] = c.directory.Unreported(publisher)
		}
	}
	return s
}

// statusOfRangesLike returns what judge says of an entry, or has said of one that is the same in all that it reads.
func (s *rangeSurvey) statusOfRangesLike(e *directory.Entry) *kv.RangeStatus {
	key := binary.AppendUvarint(s.key[:0], uint64(len(e.Replicas)))
	for _, r := range e.Replicas {
		key = append(binary.AppendUvarint(key, uint64(r.ID.Node())), byte(r.Role))
	}
	key = base.AppendNodes(base.AppendNodes(key, e.Behind), e.GrownFrom)
	key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(e.Publisher.Node)), uint64(e.Publisher.Incarnation))
	for _, flag := range [...]bool{e.Leased, e.FullyReplicated} {
		key = append(key, 0)
		if flag {
			key[len(key)-1] = 1
		}
	}
	s.key = append(key, e.Home...)
	status := s.judged[string(s.key)]
	if status == nil {
		status = s.judge(e)
		s.judged[string(s.key)] = status
	}
	return status
}

// judge returns the part of a range's status that follows from its nodes. Its slices have no room to append to.
func (s *rangeSurvey) judge(e *directory.Entry) *kv.RangeStatus {
	status := &kv.RangeStatus{Home: e.Home, Copies: slices.Clip(e.Copies()), Voters: e.Voters(), Behind: e.Behind}
	status.CopyRegions = make([]string, len(status.Copies))
	for i, id := range status.Copies {
		m, _ := s.view.Member(id)
		status.CopyRegions[i] = m.Region
	}
	if len(e.GrownFrom) > 0 {
		status.Voters = append(status.Voters, e.GrownFrom)
	}
	if _, read := s.unreported[e.Publisher]; !read {
		s.unreported[e.Publisher] = s.directory.Unreported(e.Publisher)
	}
	leased := e.Leased && s.running(e.Publisher)
	if leased {
		status.Leaseholder, status.LeaseholderRegion = e.Publisher.Node, s.nodes.Node(e.Publisher.Node).Region
	}
	// The leaseholder's word may be older than what this node knows of the others.
	status.Healthy = e.FullyReplicated && leased
	status.Replicas = make([]base.NodeID, 0, len(e.Replicas))
	homeUp := false
	for _, r := range e.Replicas {
		id := r.ID.Node()
		m, _ := s.view.Member(id)
		status.Replicas = append(status.Replicas, id)
		status.Healthy = status.Healthy && s.bothReach(e.Publisher.Node, id) && !s.caveatsOf(id).InDoubt
		if slices.Contains(s.unreported[e.Publisher], id) && !slices.Contains(e.Behind, id) {
			status.Behind = append(slices.Clip(status.Behind), id)
			status.Healthy = false
		}
		homeUp = homeUp || m.Region == e.Home
	}
	status.Healthy = status.Healthy && (!homeUp || status.LeaseholderRegion == e.Home)
	status.Voters, status.Behind = slices.Clip(status.Voters), slices.Clip(status.Behind)
	return status
}
