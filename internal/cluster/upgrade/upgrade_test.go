package upgrade

import (
	"context"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/kv/memkv"
)

var (
	previous = Binary{Build: "previous", Oldest: 6, Newest: 7}
	next     = Binary{Build: "next", Oldest: 7, Newest: 8}
)

// cluster has three members at version 7, which have yet to start.
type cluster struct {
	db        *memkv.DB
	members   []base.NodeID
	connected map[base.NodeID]version.Version
	stopped   []base.NodeID
}

func newCluster() *cluster {
	return &cluster{db: memkv.New(), members: []base.NodeID{1, 2, 3}, connected: map[base.NodeID]version.Version{}}
}

// start has a node report a binary, from a folder of version 7.
func (c *cluster) start(id base.NodeID, b Binary) *Service {
	gate := version.NewGate(version.Config{
		Stored: 7, Newest: b.Newest, Store: func(version.Version) error { return nil },
		Stop: func(error) { c.stopped = append(c.stopped, id) },
	})
	s := New(Config{
		Self: id, Binary: b, Host: host.Machine{}, DB: c.db, Gate: gate,
		Members: func() []base.NodeID { return c.members }, Speaks: func(id base.NodeID) version.Version { return c.connected[id] },
	})
	_ = s.report(context.Background())
	return s
}

func mustRefuse(t *testing.T, s *Service, nodes string) {
	t.Helper()
	_, err := s.Finalize(t.Context())
	if status, _ := s.Status(t.Context()); err == nil || !strings.Contains(err.Error(), ": "+nodes+";") || status.Version != 7 {
		t.Fatalf("it should wait for %s, but says %v, at version %d", nodes, err, status.Version)
	}
}

func TestFinalizeWaitsForEveryMember(t *testing.T) {
	c := newCluster()
	first, old := c.start(1, next), c.start(2, previous)
	mustRefuse(t, first, "2, 3")
	mustRefuse(t, old, "2, 3")
	c.start(2, next)
	c.start(3, next)
	c.start(3, previous)
	mustRefuse(t, first, "3")
	c.connected[2] = 7 // it has gone back too, and has yet to say so
	mustRefuse(t, first, "2, 3")
	clear(c.connected)

	c.members = c.members[:2]
	for _, was := range []version.Version{7, 8} {
		if before, err := first.Finalize(t.Context()); err != nil || before.Version != was || !first.cfg.Gate.Allows(8) {
			t.Fatalf("from version %d it says %v, and the gate is at %d", before.Version, err, first.cfg.Gate.Active())
		}
	}
}

func TestANodeThatWasAwayFollowsOrStops(t *testing.T) {
	c := newCluster()
	c.start(2, next)
	c.start(3, next)
	if _, err := c.start(1, next).Finalize(t.Context()); err != nil {
		t.Fatal(err)
	}
	if gate := c.start(2, next).cfg.Gate; !gate.Allows(8) || len(c.stopped) > 0 {
		t.Errorf("with the new binary it is at version %d, and %v have stopped", gate.Active(), c.stopped)
	}
	if c.start(3, previous); len(c.stopped) != 1 {
		t.Errorf("with the old binary, %v have stopped", c.stopped)
	}
}

func TestWhichBinariesCanRoll(t *testing.T) {
	settled := Status{Version: 7, Members: []NodeBinary{{1, previous}, {Node: 2}}}
	midway := Status{Version: 7, Members: []NodeBinary{{1, previous}, {2, next}}}
	finalized := Status{Version: 8, Members: []NodeBinary{{1, next}}}
	afterNext := Binary{Oldest: 8, Newest: 9}
	zoned := Status{Version: 7, Members: []NodeBinary{{1, Binary{Build: "x", Oldest: 7, Newest: 7, Expressions: "old zones"}}}}
	for _, c := range []struct {
		status  Status
		binary  Binary
		refusal string
	}{
		{settled, next, ""}, {midway, previous, ""}, {finalized, afterNext, ""},
		{settled, afterNext, "one release at a time"}, {midway, afterNext, "first finalize"},
		{finalized, previous, "cannot be undone"},
		{settled, Binary{Oldest: 7, Newest: 8, Expressions: "other zones"}, "All nodes must stop"},
		{zoned, Binary{Oldest: 7, Newest: 8, Expressions: "new zones", PreviousExpressions: "old zones"}, ""},
		{zoned, Binary{Oldest: 7, Newest: 8, Expressions: "new zones", PreviousExpressions: "others"}, "All nodes must stop"},
	} {
		err := c.status.CheckRolling(c.binary)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v with %+v: %v", c.status, c.binary, err)
		}
	}
}
