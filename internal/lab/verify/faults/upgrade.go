package faults

import (
	"cmp"
	"context"

	"regionfast/internal/lab/localcluster"
)

// rollingUpgrade takes the steps of docs/upgrading.md: forward, back, forward again and finalize. It loses a region
// while the nodes have different binaries, and finalizes while a node is down.
func rollingUpgrade(r *round) {
	r.endChurn() // or the cluster would never settle between two nodes
	all := r.group(0, 1, 2, 3, 4)
	old := all[0].Binary()
	next := cmp.Or(r.NewBinary, old)
	if !r.upgrade(all[0], "check", next) || !r.roll(all, next) || !r.roll(all, old) || !r.roll(r.group(0, 1), next) {
		return
	}
	lost := r.regions[r.rng.IntN(len(r.regions))]
	r.kill(lost...)
	r.failover(lost...)
	r.start(lost...)
	if r.settle() && r.roll(r.group(2, 3, 4), next) {
		r.kill(r.one(0))
		r.upgrade(r.one(1), "finalize")
		r.wait(5*second, 5*second)
	}
}

// roll gives the nodes a binary one at a time, and reports whether it got to the end.
func (r *round) roll(some nodes, binary string) bool {
	for _, n := range some {
		r.step("drain %s", n.Name)
		if !r.within("node could not be drained", n.Drain) {
			return false
		}
		r.step("give %s the binary %s", n.Name, binary)
		n.SetBinary(binary)
		r.term(n)
		r.start(n)
		if !r.settle() {
			return false
		}
	}
	return true
}

// upgrade runs a subcommand of 'regionfast upgrade' on a node's machine, and reports whether it succeeded.
func (r *round) upgrade(n *localcluster.Node, args ...string) bool {
	r.step("run 'upgrade %s' on %s", args[0], n.Name)
	return r.within("upgrade "+args[0]+" failed", func(ctx context.Context) error {
		_, err := n.Operate(ctx, append([]string{"upgrade"}, args...)...)
		return err
	})
}
