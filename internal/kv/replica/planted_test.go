//go:build planted

package replica

import (
	"strings"
	"testing"

	"regionfast/internal/check/planted"
)

// plantedBugs each put a bug back, which the test of that name must notice. A test in a package below this one is named
// after that package and a dot.
var plantedBugs = []struct{ test, file, right, wrong string }{
	{"AReplicaWhoseTurn", "lease/election.go", "if s.NodeStalled {", "if false {"},
	{"AnEarlierLeadersPromise", "lease.go", "r.closed = closedReplica{term: r.term()}", ""},
	{"ALaterLeader", "lease/voter.go", "v.released = max(v.released, max(m.Log.Term, 1)-1)", ""},
	{"ALaterLeader", "election.go", "r.voter.Release(e.Term - 1)", ""},
	{"AnOldLeaderGoesOn", "lease/voter.go", "\tv.promise = p\n", "\tv.promise, v.releasing = p, nil\n"},
	{"AnOldLeaderGoesOn", "news.go", "r.lead != nil || r.voter.Releasing() ||", "r.lead != nil ||"},
	{"ALearnerWhoseSnapshot", "message.go", "in.Holds && !in.Installing", "false"},
	{"ANewHalfYields", "apply.go", "in != nil && in.Installing", "in != nil && false"},
	{"ANewHalfThatIsGivenUp", "apply.go", "Spans.Reserve(d)", "Spans.Set(d)"},
	{"ANewHalfThatIsGivenUp", "destroy.go", "s.receiver.Drop(id)", "s.rows.ClearFrom(id, in.State.Descriptor.Span.Start)"},
	{"AnIdleRangeIsTicked", "reshape/move.go", "l.leader.TickIn(min(l.RestsTo-s.Loop.Now, restTick))", ""},
	{"ARecordGoesAboveTheLastCommit", "participant/commit.go", "p.lease.Serve(at)", ""},
	{"RowsThatAreLockedTogether", "participant/lock.go", "\treturn newest\n", "\treturn newest + 1\n"},
	{"AnOverrideFillsAGap", "repair/gaps.go", " && !s.Config.Directory.Withdrawn(e)", ""},
	{"AnOverrideFillsAGap", "../../cluster/directory/publish.go", " && !s.repeated[e.Change]", ""},
	{"ARowThatIsAppliedAmid", "transfer/receive.go", "r.State().Applied != in.applied", "false"},
	{"LargeMessagesOfOneTurn", "loop/outbox.go", "earlier > 0 && len(messages)", "false && len(messages)"},
	{"AnOverrideStopsBefore", "repair/unsaferecovery.go", "harmless = min(harmless, e.Index-1)", "continue"},
	{"ALostCommit", "participant/commit.go", "a == nil && p.leader.Recovered()", "false"},
	{"ANewLeaderIsMorePatient", "lease/holder.go", "unleasedTimeout + 2*l.Slowness", "unleasedTimeout"},
	{"AFenceThatIsOnlyDecided", "participant/commit.go", "p.committedBarrier = max(p.committedBarrier, at)", "p.state.SchemaBarrier = max(p.state.SchemaBarrier, at)"},
	{"ALeaderLearnsOfASplit", "snapshot.go", "r.raft.StepDown()", ""},
	{"AReplicaThatCannotApplyASplit", "young.go", "r.gone || r.stall != nil {", "r.gone {"},
	{"ASnapshotOfADiscardedHalf", "young.go", "r.shard.repair.ReplayCommitted", ""},
	{"ARangeWithAYoungHalf", "reshape/merge.go", "len(l.state.Young) == 0", "true"},
	{"NewsOfAMergeEvictsNothing", "destroy.go", "return member &&", "return false && member &&"},
	{"AFollowerThatIsBehindDoesNot", "decider.go", "!l.takesPart(id)", "!l.shard.peers.Live(id.Node())"},
	{"ASurvivorAnswersThePoll", "repair/recovery.go", "lastResort := s.lost(m.Descriptor)", "lastResort := false"},
	{"AStalledMerge", "apply.go", "\t\tif !r.shard.hold(merged) {", "if false {"},
	{"ALearnerTells", "election.go", "r.tellCommitted(in.From, in.Log.Index)", ""},
	{"ACandidateTells", "election.go", "r.tellCommitted(in.From, r.state.Applied)", ""},
	{"ALearnerWithALog", "repair/recovery.go", "hard.Replica != 0 && m.Receiver() == wire.AnyReplica(s.Config.Self.Node)", "false"},
	{"APollAsksTheVoters", "repair/recovery.go", "if e.Type != raftpb.EntryConfChangeV2 {", "if e.Type != raftpb.EntryConfChangeV2 || true {"},
	{"APollThatSkips", "repair/recovery.go", "if !s.ignoresSkipped(m) {", "if false {"},
	{"APollThatSkips", "message.go", "s.peers.Removed(from.Node) &&", "false &&"},
	{"transfer.GreetingsAreNotPaced", "transfer/flows.go", "if paced && !ln", "if !ln"},
	{"ADiskInDoubtDoesNotTrust", "store.go", "st.support.doubt(cfg.Log)", ""},
	{"TheEndOfAJoint", "apply.go", "hard.Commit = index", ""},
	{"ARangeThatSplitsWhile", "reshape/split.go", "max(now.Earliest, l.leader.NextClosed())", "now.Earliest"},
	{"ALearnersLateWord", "consensus/group.go", "\t\tg.wake()\n\t\tg.observe()\n", "\t\tg.startLibrary()\n\t\tg.observe()\n"},
	{"ALaterRejection", "lagging.go", "min(has+1, cmp.Or(f.from, has+1))", "cmp.Or(has + 1)"},
	{"ACandidateAsks", "consensus/library.go", "voteRequests = append(voteRequests, *m)", "g.send(*m)"},
	{"ARestingFollowerVotes", "consensus/fastpath.go", "g.sendWhenDurable(nil, []raftpb.Message{{Type: raftpb.MsgVoteResp, To: m.From, Term: m.Term}})", "g.send(raftpb.Message{Type: raftpb.MsgVoteResp, To: m.From, Term: m.Term})"},
	{"ARestingFollowerVotes", "consensus/fastpath.go", "hard.Vote = m.From\n", "hard.Vote = 0\n"},
	{"ARestingFollowerVotes", "consensus/fastpath.go", " || hard.Vote != m.From", ""},
	{"ARestingFollowerTakes", "consensus/fastpath.go", "return last == a.After", "return last.Index == a.After.Index"},
	{"WhateverLooksAtAFollower", "closed.go", "bool {\n\tr.raft.ApplyLate()", "bool {"},
	{"WhateverLooksAtAFollower", "message.go", "r.raft.ApplyLate()", ""},
	{"AFollowersBacklog", "consensus/fastpath.go", " || late > MaxLate", ""},
	{"APlainAppendIsOnly", "arrivals.go", " && r.id == m.To", ""},
	{"APlainAppendIsOnly", "arrivals.go", " && a.heard", ""},
	{"ATypedAcknowledgement", "arrivals.go", " || m.Term != r.term()", ""},
	{"ARestingFollowerApplies", "consensus/fastpath.go", "min(a.Commit, a.After.Index+uint64(len(a.Entries)))", "a.Commit"},
	{"ALostAppend", "consensus/leader.go", " && (!p.probing || m.Index == p.next-1)", ""},
	{"ALostAppend", "consensus/leader.go", "for !p.probing && ", "for "},
	{"ALostAppend", "consensus/leader.go", "if p.probing {\n\t\t\tg.sendAppend(p)", "if p.probing {"},
	{"ALostAppend", "consensus/leader.go", "\t}\n\tg.sendRest(p)\n", "\t}\n"},
	{"ALostAppend", "consensus/leader.go", "if index < p.match || index == p.match && !p.probing {", "if false {"},
	{"ASilentFollower", "consensus/leader.go", "return g.log.Bytes() > MaxInflightBytes &&", "return false &&"},
	{"OnlyALaterTerm", "consensus/leader.go", "return m.Term > g.term && ", "return false && "},
	{"OnlyALaterTerm", "consensus/group.go", "if FromLeader(m) && m.Term < g.term {", "if false {"},
	{"AnHeirCampaigns", "lease.go", " || f.Match() < l.r.raft.LastProposed() {", " {"},
	{"AnHeirCampaigns", "followers.go", "l.sendTimeoutNow(f)", ""},
	{"ALeaderThatCannotVouch", "repair/recovery.go", "min(now+2*PollAfter, d.pollBy)", "now+2*PollAfter"},
	{"AScanStopsAmongDeletedRows", "storage/rows.go", "r.Reader.Walk(", "r.Reader.Scan("},
	{"AScanStopsInALargeLockTable", "participant/locks/read.go", "keys%keysPerReport == 0 ||", ""},
	{"AScanWithALargeFilter", "participant/scan.go", "1 + q.Pushdown.Steps()/stepsPerRow", "1"},
	{"ALargePrepareIsRead", "participant/commit.go", " || !p.preload(q)", ""},
	{"ALargePrepareIsRead", "participant/locks/table.go", "+s.pins == 0", " == 0"},
	{"ALargePrepareOutlasts", "disk.go", "r.oldestPreload()", "base.MaxTimestamp"},
	{"ALargePrepareMeets", "participant/slices.go", "< hurryWithin {", "< -hurryWithin {"},
	{"ALargePrepareIsDropped", "participant/commit.go", "p.dropPreloadingPrepare(q.Txn)", ""},
	{"TheRowsOfADropped", "participant/serve.go", "p.tickPreloads()", ""},
	{"ManyOutcomes", "reshape/merge.go", "l.state.OutcomeBytes() <= l.shard", "0 <= l.shard"},
	{"ManyOutcomes", "reshape/split.go", "min(max(copies, 1), maxSplits)", "max(copies, maxSplits)"},
	{"ManyOutcomes", "participant/commit.go", "case p.state.OutcomeBytes() >", "case 0 >"},
	{"AnUpdateOfTooMany", "participant/slices.go", " || p.table.Outgrown(q.Owner, q.Txn, sizes)", ""},
	{"ALargeRecheck", "participant/slices.go", "min(len(q.Items), sliceSeeks), min(", "len(q.Items), min("},
	{"ReadsOfHugeKeys", "reshape/heat.go", "key[:min(len(key), maxSampledKey)]", "key"},
	{"AnOverdueScan", "participant/scan.go", " || c.queue[0].overdue(now)", ""},
}

// TestPlantedBugs builds the package with each bug in turn.
//
//	go test -tags planted -run TestPlantedBugs -v ./internal/kv/replica
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.test, func(t *testing.T) {
			t.Parallel()
			dot := strings.Index(bug.test, ".")
			pkg, test := "./"+bug.test[:max(dot, 0)], bug.test[dot+1:]
			planted.BuildPackage(t, pkg, bug.file, bug.right, bug.wrong).MustFail(t, "-test.run", "^Test"+test)
		})
	}
}

// TestPlantedBugsStillFit is quick, and says which entries a change to the code has left behind.
func TestPlantedBugsStillFit(t *testing.T) {
	for _, bug := range plantedBugs {
		planted.Source(t, bug.file, bug.right)
	}
}
