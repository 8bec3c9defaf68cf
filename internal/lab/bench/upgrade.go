package bench

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

// The targets for an upgrade and its undoing.
const (
	upgradeP99         = 250 * time.Millisecond
	upgradeLongestWait = time.Second
)

// rebuildPatience bounds the wait for what the nodes rebuild after an upgrade.
const rebuildPatience = 30 * time.Minute

// UpgradeOptions describes a run of Upgrade.
type UpgradeOptions struct {
	Cluster  localcluster.Config // which begins with the old binary
	New      string              // the other binary
	Workload ledger.Workload
	Rate     float64
	SQL      []string // run before the upgrade, such as CREATE INDEX
}

// Upgrade takes the steps of docs/upgrading.md while transfers flow. It gives each node the new binary, then the old
// one, then the new one again, and finalizes.
func Upgrade(ctx context.Context, o UpgradeOptions, observer Observer) (*Findings, error) {
	return runExperiment(ctx, o.Cluster, o.Workload, observer, func(ctx context.Context, e *experiment) error {
		e.Title = fmt.Sprintf("Upgrade of %d nodes, back and forward again, at %.0f transfers/s", len(e.cluster.Nodes), o.Rate)
		old := e.cluster.Nodes[0].Binary()
		return e.underLoad(ctx, o.Rate, func() error {
			for _, sql := range o.SQL {
				if err := e.bank.Clients.Exec(ctx, wan.USCentral, sql); err != nil {
					return fmt.Errorf("%s: %w", sql, err)
				}
			}
			said, err := e.cluster.Nodes[0].Operate(ctx, "upgrade", "check", o.New)
			if err != nil {
				return err
			}
			e.Note("%s", strings.TrimSpace(said))
			for _, stage := range []struct {
				name string
				do   func() error
			}{
				{"before", func() error { return e.wait(ctx, "before the upgrade", 10*time.Second) }},
				{"forward", func() error { return e.roll(ctx, o.New) }},
				{"back", func() error { return e.roll(ctx, old) }},
				{"forward again", func() error { return e.roll(ctx, o.New) }},
				{"finalizing", func() error { return e.finalize(ctx) }},
			} {
				from := e.bank.Now()
				if err := stage.do(); err != nil {
					return fmt.Errorf("%s: %w", stage.name, err)
				}
				e.judgeUpgrade(stage.name, from)
			}
			return nil
		})
	})
}

// roll gives the nodes a binary, one at a time.
func (e *experiment) roll(ctx context.Context, binary string) error {
	for i, n := range e.cluster.Nodes {
		e.Progress("restarting "+n.Name, int64(i), int64(len(e.cluster.Nodes)))
		from := e.bank.Now()
		if err := n.Drain(ctx); err != nil {
			return err
		}
		n.SetBinary(binary)
		if err := e.supervisor.lose(ctx, n.Name, Terminated); err != nil {
			return err
		}
		if err := e.supervisor.restore(ctx, n.Name); err != nil {
			return err
		}
		e.mark(n.Name, from, e.bank.Now())
		if err := e.awaitStatus(ctx, n, DefaultSettleFor, isHealthy); err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) finalize(ctx context.Context) error {
	n := e.cluster.Nodes[0]
	said, err := n.Operate(ctx, "upgrade", "finalize")
	if err != nil {
		return err
	}
	e.Note("%s", strings.TrimSpace(said))
	if err := e.awaitStatus(ctx, n, rebuildPatience, hasRebuilt); err != nil {
		return err
	}
	return e.wait(ctx, "after the upgrade", 5*time.Second)
}

func isHealthy(status string) bool { return strings.Contains(status, " 0 degraded, 0 unavailable") }

var unfinishedRebuild = regexp.MustCompile(`in database ".*": (due|under way|done)`)

func hasRebuilt(status string) bool { return !unfinishedRebuild.MatchString(status) }

// awaitStatus asks a node for 'regionfast status' each second, until that is as wanted.
func (e *experiment) awaitStatus(ctx context.Context, n *localcluster.Node, patience time.Duration, wanted func(string) bool) error {
	for began := e.bank.Now(); ; {
		said, err := n.Operate(ctx, "status")
		if err != nil || wanted(said) {
			return err
		} else if e.bank.Now()-began > patience {
			return fmt.Errorf("after %v the status of %s is still this:\n%s", patience, n.Name, said)
		} else if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// judgeUpgrade arranges for the verdict on a stage that lasted from a time until now.
func (e *experiment) judgeUpgrade(stage string, from time.Duration) {
	to := e.bank.Now()
	e.note(stage, from)
	e.add((to - from).Seconds(), "s", "%s", stage)
	e.judges = append(e.judges, func() Verdict {
		s := e.bank.Summarize(from, to)
		v := Verdict{Subject: stage}
		v.requireNoFailure(s)
		p99 := s.All.Percentile(99)
		v.require(p99 <= upgradeP99, upgradeP99.String(), "p99 %d ms", p99.Milliseconds())
		v.require(s.All.Max <= upgradeLongestWait, upgradeLongestWait.String(), "longest wait %.2f s", s.All.Max.Seconds())
		v.tell("%d sent again", s.Retried)
		return v
	})
}
