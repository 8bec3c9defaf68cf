package admin

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/network/transport"
)

// Core is what a Steward needs of its node's protocol. Package core describes the methods.
type Core interface {
	DB() kv.DB
	Cluster() kv.Cluster
	Clock() *clock.Service
	Membership() *membership.Table
	Announce(context.Context, []membership.Member) error
	Canvass(context.Context) error
	RollCall(ctx context.Context, without, forerunners []base.NodeID, spans []base.Span) (reliant int)
	IntendToStop() (withdraw func())
}

// Steward carries out whatever takes a voter away: an admission that replaces a node, a drain, and a removal.
//
// Each is judged inside a transaction on the register of nodes, by what the live nodes answer after that has begun. So
// they take turns, whichever nodes run them, and each sees what the ones before it have done.
type Steward struct {
	Self base.NodeID
	Core Core
	// Drain, if it is set, takes live nodes out of service before they are removed. Nobody answers them after that, so
	// their clients' commits would be left in doubt.
	Drain func(context.Context, []base.NodeID)
}

// Picture returns what the node has heard so far.
func (s Steward) Picture() Picture { return s.pictureOf(s.Core.Membership().View()) }

func (s Steward) pictureOf(view *membership.View) Picture {
	return NewPicture(view, s.Core.Cluster().Nodes(), s.Core.Cluster().Ranges(), s.Core.Clock().Status())
}

// judge returns a check that asks the live nodes how they are, and applies a rule. It keeps the rule's last answer in
// refusal, to tell that from a failure of the transaction.
func (s Steward) judge(ctx context.Context, refusal *error, rule func(Picture, *membership.View) error) membership.Check {
	return func(before, after *membership.View) error {
		if err := s.Core.Canvass(ctx); err != nil {
			return err
		}
		*refusal = rule(s.pictureOf(before), after)
		return *refusal
	}
}

// Admit is membership.Admit and its announcement. It refuses to replace a member that the cluster cannot spare.
func (s Steward) Admit(ctx context.Context, applicants ...membership.Applicant) (
	admitted, all []membership.Member, err error,
) {
	checkReplacements := s.judge(ctx, new(error), func(p Picture, after *membership.View) error {
		var ids []base.NodeID
		for _, old := range removed(p.view, after) {
			ids = append(ids, old.ID)
			if err := p.CheckReplacement(old, after); err != nil {
				return fmt.Errorf("this node's folder is empty, so it would replace node %d for good, but %w", old.ID, err)
			}
		}
		if err := s.checkCommits(ctx, p, ids); err != nil {
			return fmt.Errorf("this node's folder is empty, so it would replace node %d for good, but %w", ids[0], err)
		}
		return nil
	})
	check := func(before, after *membership.View) error {
		if len(removed(before, after)) == 0 {
			return nil
		}
		return checkReplacements(before, after)
	}
	table := s.Core.Membership()
	admitted, all, err = membership.Admit(ctx, s.Core.DB(), table.View(), check, applicants...)
	table.Announce(all...)
	return admitted, all, err
}

// checkCommits returns an error unless every commit is on a majority without some nodes. Nobody waits for a node once it
// has been removed, so two old disks could otherwise leave a range to go on without one.
func (s Steward) checkCommits(ctx context.Context, p Picture, ids []base.NodeID) error {
	var spans []base.Span
	for _, r := range p.ranges {
		if slices.ContainsFunc(r.Replicas, func(id base.NodeID) bool { return slices.Contains(ids, id) }) {
			spans = append(spans, r.Span)
		}
	}
	if reliant := s.Core.RollCall(ctx, ids, p.view.ReplacedBefore(slices.Min(ids)), spans); reliant > 0 {
		return fmt.Errorf("in %d of %d ranges the other replicas have yet to show that a majority of them has every commit",
			reliant, len(p.ranges))
	}
	return nil
}

// removed returns the members that a change removes, as they were.
func removed(before, after *membership.View) (members []membership.Member) {
	for _, old := range before.Members {
		if m, _ := after.Member(old.ID); old.Status != membership.Removed && m.Status == membership.Removed {
			members = append(members, old)
		}
	}
	return members
}

// Spare returns why this node should not be stopped now. If it returns nil, nobody counts on the node until it restarts.
func (s Steward) Spare(ctx context.Context) error {
	// If a majority is missing already, the transaction could only wait.
	if err := s.Core.Canvass(ctx); err != nil {
		return err
	}
	if err := s.Picture().CheckStop(s.Self); err != nil {
		return err
	}
	var refusal error
	var withdraw func()
	check := s.judge(ctx, &refusal, func(p Picture, _ *membership.View) error { return p.CheckStop(s.Self) })
	_, err := membership.Consult(ctx, s.Core.DB(), s.Core.Membership().View(), func(before, after *membership.View) error {
		if withdraw == nil {
			withdraw = s.Core.IntendToStop() // before the commit, so that whoever comes next hears of it
		}
		err := check(before, after)
		if err != nil {
			withdraw() // before the lock goes, so that whoever comes next is not refused for it
			withdraw = nil
		}
		return err
	})
	if err != nil && withdraw != nil {
		withdraw()
	}
	if err != nil && refusal == nil {
		return fmt.Errorf("could not confirm that the cluster can spare node %d (%w); try again, or use --force", s.Self, err)
	}
	return err
}

// Retire takes the next step of a retirement, and returns it.
func (s Steward) Retire(ctx context.Context, request DecommissionRequest) (Step, error) {
	step, err := s.Picture().NextStep(request)
	if err != nil {
		return Step{}, err
	}
	if err := s.raise(ctx, request, step, membership.Leaving, step.Leave); err != nil {
		return Step{}, err
	}
	if s.Drain != nil {
		s.Drain(ctx, step.Drain)
	}
	return step, s.raise(ctx, request, step, membership.Removed, step.Remove)
}

// raise gives some of a step's nodes a new standing.
func (s Steward) raise(
	ctx context.Context, request DecommissionRequest, step Step, standing membership.Status, ids []base.NodeID,
) error {
	if len(ids) == 0 {
		return nil
	}
	var refusal error
	check := s.judge(ctx, &refusal, func(p Picture, _ *membership.View) error {
		if err := p.checkStep(request, step); err != nil || standing != membership.Removed {
			return err
		}
		if err := s.checkCommits(ctx, p, ids); err != nil {
			return transport.Refuse(transport.NotYet, "%v", err)
		}
		return nil
	})
	all, err := membership.SetStatus(ctx, s.Core.DB(), s.Core.Membership().View(), check, standing, ids...)
	if err == nil {
		err = s.Core.Announce(ctx, all)
	}
	if err != nil && refusal == nil {
		return transport.Refuse(transport.NotYet, "could not confirm the change: %v", err)
	}
	return err
}
