//go:build planted

package sim

// The bugs that are planted in the packages under server.
var _ = plant([]plantedBug{
	{"a sick node keeps its leases", "ASickNodeWith", "server/core/peers.go", "n.Sick = true\n\t\t\tn.Fit = false", ""},
	{"an isolated node is still supported", "ASickNodeThatCannot", "server/core/health.go",
		"c.replicas.SetSurrendering(report.Surrenders)", ""},
	{"suspects get no probes", "AGatewayWithoutRangesGoesRound", "server/core/health.go", "c.health.Suspect(node)", ""},
	{"a cluster is healthy while a time server is silent", "AClusterIsNotHealthy", "server/core/ranges.go", "first.Healthy && !c.timeIsAsSafeAs(first)", "false"},
	{"an admission replaces whom it must", "AThirdUnmounted", "server/admin/steward.go",
		"len(removed(before, after)) == 0", "true"},
	{"a removal takes the directory's word", "TwoOldDisksBesideAWiped", "server/admin/steward.go",
		"reliant > 0 {", "reliant > len(spans) {"},
	{"a range without a leader cannot spare a learner", "StandInsAreHiddenInTurn", "server/admin/decommission.go",
		"learns || ", "learns && "},
	{"a broken Bulk connection is still used", "ALargeEntryOnABroken", "server/core/health.go",
		"class == host.Bulk && n.c.health.BulkIsBroken(to)", "false"},
	{"an admission removes a region", "ANodeOfAnotherRegion", "server/admin/decommission.go",
		"if old.StoresData() && ", "if false && "},
	{"learners count as votes", "LearnersAreNoVotes", "server/core/ranges.go",
		"slices.Clip(status.Voters),", "[][]base.NodeID{status.Replicas},"},
	{"nodes keep their doubt to themselves", "ReplicasInDoubtAreNo", "server/core/peers.go",
		"InDoubt: c.replicas.InDoubt()", "InDoubt: false"},
	{"drained nodes count as votes", "OnlyAMinorityMayDrain", "server/admin/votes.go", " && !n.Stopping", ""},
	{"a removal is judged outside its transaction", "TwoRemovalsAtOnce", "server/admin/steward.go",
		"err := p.checkStep(request, step); err != nil ||", "err := error(nil); err != nil ||"},
	{"stalled nodes count as votes", "NodesThatCannotTakePart", "server/admin/votes.go", " && !n.Unfit", ""},
	{"a former machine vouches for its folder", "AFolderOnItsFormerMachineElects", "server/core/core.go", "c.replicas.Doubt()", ""},
	{"seeds are not waited for", "ACopyOfTheLoneFounder", "server/core/seeds.go", "len(c.cfg.Seeds) == 0 ||", "true ||"},
	{"an outgrown folder keeps its data", "NoRowOfAResumed", "cluster/fork/fork.go", "\treturn Outgrown", "\treturn Sound"},
	{"a sole voter takes no steps", "ASoleVoterThatLacksOnlyRows", "cluster/fork/guard.go", "own.Length++", ""},
	{"timelines are not stored", "AGrownClusterTakesBack", "server/core/history.go", "c.cfg.Log.SetNote(timelinesNote, saved)", ""},
	{"no detours", "ABridgeHolds", "server/core/core.go", "c.detours.Start(ctx)", ""},
	{"no sweeps", "", "server/core/core.go", "c.txns.Committer().StartSweeps(ctx, c.LeadsFirstRange)", ""},
	{"a time server leaves before its successor has inherited", "ALeavingKeeper", "server/admin/decommission.go", " && !slices.Contains(p.clock.HandingOver, m.ID)", ""},
	{"a removal is reported before it is stored", "ARemoval", "server/core/peers.go", "!slices.Contains(c.members(), c.cfg.Self.Node)", "true"},
})
