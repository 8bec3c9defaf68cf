package lint

// rules is the safety rules that were found by going through the protocol's code. docs/testing.md explains them.
var rules = []rule{
	// What a session is told.
	{
		"Housekeeping is not validated",
		"server/node.SessionsAreToldWhatPostgreSQLTellsThem",
		"sql/session/txn_validate.go", "s.Optimistic() || at.keepsHouse {", "s.Optimistic() {",
	},
	{
		"Housekeeping does not confirm the catalog",
		"server/node.SessionsAreToldWhatPostgreSQLTellsThem",
		"sql/session/txn_catalog_check.go", "if !st.keepsHouse {", "if true {",
	},
	{
		"A block that has failed unseen gets an error at its COMMIT",
		"sql/session.TheCommitTellsOfASavepointThatThereWasNoRoomFor",
		"sql/session/txn_control.go", "if t.unseen != nil &&", "if false &&",
	},
	{
		"A move from the end meets a cursor's errors",
		"server/node.SessionsAreToldWhatPostgreSQLTellsThem",
		"sql/session/portals_fetch.go", "c.reach(math.MaxInt64)\n\t\tif err != nil {", "c.reach(math.MaxInt64)\nif err != nil && false {",
	},
	{
		"A shipment leaves no statement that means something else",
		"server/node.SessionsAreToldWhatPostgreSQLTellsThem",
		"sql/session/runner_ship_parses.go", "theirs.signature()", "theirs.signature() || true",
	},

	// A range in a commit.
	{
		"Nothing is said of a record until it is applied", "kv/replica.NothingIsSaidOfAPrepareUntilItIsApplied",
		"kv/replica/participant/commit.go", "case !a.applied:", "case false:",
	},
	{
		"An inquiry that finds no record logs a refusal", "kv/replica.AnInquiryWithoutARecordRefusesThePrepareDurably",
		"kv/replica/participant/commit.go", "if !p.known(q) {\n\t\tp.abortDurably(q)",
		"if !p.known(q) {\np.answer(q, rpc.Reply{Status: rpc.Busy})",
	},
	{
		"A logged refusal stands", "kv/replica.AnInquiryWithoutARecordRefusesThePrepareDurably",
		"kv/replica/participant/commit.go", "case resolved && at == 0:",
		"case resolved && at == 0 && q.Kind == rpc.Prepare:\nreturn false\ncase resolved && at == 0:",
	},
	{
		"A record answers only for its own keys", "kv/replica.ARecordDoesNotAnswerForOtherKeys",
		"kv/replica/participant/commit.go", "case !a.prepared.Covers(q.Footprint),", "case false,",
	},
	{
		"A logged prepare is never called undelivered", "kv/replica.APrepareThatMayBeLoggedIsNotCalledUndelivered",
		"kv/replica/participant/commit.go", "\tq.Flags |= rpc.Resent\n", "",
	},
	{
		"A commit is acknowledged only once it is applied", "kv/replica.ACommitIsAcknowledgedOnlyOnceItIsApplied",
		"kv/replica/participant/commit.go", "\t\tif q.Time == 0 {\n", "if true {\n",
	},
	{
		"A leader without the record acknowledges no commit",
		"kv/replica.ALeaderWithoutTheRecordDoesNotAcknowledgeItsCommit",
		"kv/replica/participant/commit.go", "a == nil && (q.Time == 0 || recovered)", "a == nil",
	},
	{
		"Recovery's abort counts only from the log", "kv/replica.ARecoveredAbortCountsOnlyFromTheLog",
		"kv/replica/participant/commit.go", "case q.Time == 0 && recovered && a != nil:", "case false:",
	},
	{
		"An outcome is logged before the next record on its rows",
		"kv/replica.AnOutcomeIsLoggedBeforeThePrepareThatReliesOnIt",
		"kv/replica/propose.go", "if len(l.deferred) == 0 {\n\t\treturn",
		"if len(l.deferred) == 0 || l.txns.Attempts() > 1 {\nreturn",
	},
	{
		"The first outcome stands", "kv/replica.TheFirstOutcomeStands",
		"kv/replica/state/state.go", "!s.Outcomes.Add(m.Txn, m.Time) {", "s.Outcomes.Set(m.Txn, m.Time); false {",
	},
	{
		"An outcome is kept until its attempt is finished", "kv/replica.AnOutcomeIsKeptUntilItsAttemptIsFinished",
		"kv/replica/disk.go", " && s.cfg.Finished(id, outcome)", "",
	},
	{
		"No attempt at or below the floor is prepared", "kv/replica.TheFloorIsInherited",
		"kv/replica/participant/commit.go", "case q.Txn.Time <= p.state.OutcomeGCThreshold:", "case false:",
	},
	{
		"A record counts as served", "kv/replica.ARecordCountsAsServed",
		"kv/replica/participant/commit.go", "p.lease.ServeKeys(record.Time)", "",
	},
	{
		"A key's records are kept in order of timestamp", "kv/replica.AReadWaitsForARecordThatWentBelowAnother",
		"kv/replica/participant/locks/table.go", "s.undecided.Through(r.Time)", "s.undecided.Len()",
	},
	{
		"A new leader's records follow those that it inherits",
		"kv/replica.ANewLeadersRecordsFollowThoseThatItInherits",
		"kv/replica/participant/participant.go", "p.lease.Serve(record.Time)", "",
	},
	{
		"A prepare is not judged on collected versions", "kv/replica.APrepareIsNotJudgedOnCollectedVersions",
		"kv/replica/participant/commit.go", "if p.server.collected(record.Time, q.Footprint) {", "if false {",
	},
	{
		"No record lands below a sweep", "kv/replica.ASweptRangeTakesNoRecordBelowTheSweep",
		"kv/replica/participant/commit.go", "p.ServeRead(q.Time)", "",
	},
	{
		"A sweep needs the lease", "kv/replica.ASweptRangeTakesNoRecordBelowTheSweep",
		"kv/replica/participant/commit.go", "!p.leader.Covers(q.Time) || ", "",
	},
	{
		"Reads wait for a schema change that is committing", "kv/replica.NoReadPassesASchemaChangeThatIsCommitting",
		"kv/replica/participant/serve.go", "p.table.BarrierPending() || ", "",
	},
	{
		"A schema change raises the replicated fence", "kv/replica.NoReadPassesASchemaChangeThatIsCommitting",
		"kv/replica/state/record.go", "s.SchemaBarrier = max(s.SchemaBarrier, outcome.Time)", "",
	},
	{
		"A leader serves only its own keys", "kv/replica.ALeaderServesOnlyItsOwnKeys",
		"kv/replica/participant/serve.go", " || q.foundWithin != d && !q.Within(d.Span)", "",
	},
	{
		"A gateway hears only of entries of the present term", "kv/replica.AGatewayIsNotToldOfAnEarlierTermsEntry",
		"kv/replica/consensus/group.go", "entries[0].Term != g.term || ", "",
	},
	{
		"A gateway counts no joint configuration", "kv/replica.AGatewayCountsNoVotersWhileTheyChange",
		"kv/replica/serve.go", " && !l.state.Descriptor.Joint() &&", " &&",
	},

	// Splits and merges.
	{
		"A split keeps the floor", "kv/replica.TheFloorIsInherited",
		"kv/replica/state/state.go", "s.Outcomes.Clone(), s.OutcomeGCThreshold,", "s.Outcomes.Clone(), 0,",
	},
	{
		"A split keeps the outcomes", "kv/replica.OutcomesAreInherited",
		"kv/replica/state/state.go", "s.Outcomes.Clone(),", "right.Outcomes,",
	},
	{
		"A split keeps the fence", "kv/replica.TheFenceIsInherited",
		"kv/replica/state/state.go", "s.OutcomeGCThreshold, s.SchemaBarrier\n", "s.OutcomeGCThreshold, 0\n",
	},
	{
		"A split keeps what was served", "kv/replica.WhatWasServedIsInherited",
		"kv/replica/state/state.go", "right.Overwritten = m.Time,", "right.Overwritten = 0,",
	},
	{
		"A split keeps the last discard", "kv/replica.ADiscardIsInherited",
		"kv/replica/state/state.go", "= s.Discarded, m.Past", "= 0, m.Past",
	},
	{
		"A split shares out the records", "kv/replica.ASplitSharesOutTheRecords",
		"kv/replica/state/state.go", "append([]*State{s}, born...)", "[]*State{s}",
	},
	{
		"A merge keeps the floor", "kv/replica.TheFloorIsInherited",
		"kv/replica/state/merge.go", "s.OutcomeGCThreshold = max(s.OutcomeGCThreshold, right.OutcomeGCThreshold)", "",
	},
	{
		"A merge keeps the fence", "kv/replica.TheFenceIsInherited",
		"kv/replica/state/merge.go", "s.SchemaBarrier = max(s.SchemaBarrier, right.SchemaBarrier)", "",
	},
	{
		"A merge keeps what was served", "kv/replica.WhatWasServedIsInherited",
		"kv/replica/state/merge.go", "s.InheritedMaxServed = max(s.InheritedMaxServed, right.InheritedMaxServed)", "",
	},
	{
		"A merge keeps the last discard", "kv/replica.ADiscardIsInherited",
		"kv/replica/state/merge.go", "s.Discarded = max(s.Discarded, right.Discarded)", "",
	},
	{
		"A merge keeps the closed timestamp", "kv/replica.AFrozenRangePassesOnItsClosedTimestamp",
		"kv/replica/reshape/merge.go", "max(l.lease.MaxServed(), l.leader.NextClosed())", "l.lease.MaxServed()",
	},
	{
		"A merge keeps the horizon of collection", "kv/replica.MergedRowsAreNotReadBelowTheirHorizon",
		"kv/replica/storage/rows.go", "r.store.GC.RaiseThreshold(b.GCThreshold)", "",
	},
	{
		"A merge is for one generation of the left range", "kv/replica.ABequestForAnEarlierGenerationIsIgnored",
		"kv/replica/reshape/merge.go", " || b.Into.Generation != d.Generation", "",
	},

	// Leases.
	{
		"Support counts only in the epoch that bound the follower",
		"kv/replica.SupportCountsOnlyInTheEpochThatBoundTheFollower",
		"kv/replica/lease.go", " && s.Epoch == l.follower(id).epoch", "",
	},
	{
		"A prepare stays inside the lease", "kv/replica.APrepareStaysInsideTheLease",
		"kv/replica/participant/commit.go", "case !p.leader.Covers(record.Time):", "case false:",
	},
	{
		"An old leader votes only once its reads are past",
		"kv/replica.AnOldLeaderElectsNobodyUntilWhatItServedIsPast",
		"kv/replica/lease/voter.go", " && s.isPast(v.maxServed) && ", " && ",
	},
	{
		"An old leader frees its followers only then", "kv/replica.AnOldLeaderElectsNobodyUntilWhatItServedIsPast",
		"kv/replica/lease/voter.go", "if !s.isPast(v.maxServed) {", "if false {",
	},
	{
		"An old leader takes over only then", "kv/replica.AnOldLeaderElectsNobodyUntilWhatItServedIsPast",
		"kv/replica/lease/voter.go", " && s.isPast(v.maxServed) }", " }",
	},
	{
		"An old leader remembers what it served", "kv/replica.AnOldLeaderElectsNobodyUntilWhatItServedIsPast",
		"kv/replica/lease/voter.go", "v.maxServed = max(v.maxServed, h.MaxServed())", "",
	},
	{
		"A pre-vote from before its sender won ends no promise",
		"kv/replica/lease.APreVoteFromBeforeItsSenderWonEndsNoPromise",
		"kv/replica/lease/voter.go", " && (m.Kind == Vote || m.Log.Term >= p.Term)", "",
	},
	{
		"A lease that is being transferred serves nothing", "kv/replica.ALeaseThatIsBeingTransferredServesNothing",
		"kv/replica/lease.go", "nil || l.lease.Transferee() != 0", "nil",
	},
	{
		"A new leader applies the log before it serves", "kv/replica.ANewLeaderServesOnlyOnceItHasAppliedTheLog",
		"kv/replica/lease.go", " && l.state.AppliedTerm == l.r.term()", "",
	},
	{
		"Old voters stay until the new ones cover what was served",
		"kv/replica.TheOldVotersStayUntilTheNewOnesCoverWhatWasServed",
		"kv/replica/reshape/move.go", " && l.leader.Covers(l.lease.MaxServed())", "",
	},
	{
		"New voters give a lease a new end", "kv/replica.TheEndOfALeaseIsWorkedOutAgainForNewVoters",
		"kv/replica/apply.go", "r.lead.lease.ForgetEnd()", "",
	},
	{
		"A promise ends only once its end is past", "cluster/liveness.APromiseEndsOnlyOnceItsEndIsPast",
		"cluster/liveness/liveness.go", "p.givenUntil < now.Earliest", "p.givenUntil < now.Latest",
	},
	{
		"No promise ends on a node without time", "cluster/liveness.APromiseEndsOnlyOnceItsEndIsPast",
		"cluster/liveness/liveness.go", "if ok && p.Given != 0", "if (ok || true) && p.Given != 0",
	},
	{
		"Support after a lapse has a new epoch", "cluster/liveness.SupportAfterALapseHasANewEpoch",
		"cluster/liveness/liveness.go", "t.lastEpoch++", "",
	},
	{
		"The epochs of two runs differ", "cluster/liveness.EpochsOfTwoRunsDiffer",
		"cluster/liveness/liveness.go", "cfg.Host.Random() >> 24", "0",
	},
	{
		"A promise is never shortened", "cluster/liveness.AShorterPeriodDoesNotCutAPromiseShort",
		"cluster/liveness/liveness.go", "max(p.givenUntil, ", "max(0, ",
	},
	{
		"A promise to an earlier run is left to lapse", "cluster/liveness.APromiseToAnEarlierRunIsLeftToLapse",
		"cluster/liveness/liveness.go", " && (p.Given == 0 || p.GivenTo == from.Incarnation)", "",
	},
	{
		"A pong for an earlier run gives no support", "cluster/liveness.APongForAnEarlierRunGivesNoSupport",
		"cluster/liveness/liveness.go", "m.EchoRun != t.cfg.Self.Incarnation || ", "",
	},

	// Reads at followers.
	{
		"No prepare lands below the closed timestamp", "kv/replica.NoPrepareLandsBelowTheClosedTimestamp",
		"kv/replica/participant/readmarks.go", ", p.leader.NextClosed()+1)", ")",
	},
	{
		"A range is named before its prepares are closed", "kv/replica.ARangeIsNamedBeforeItsPreparesAreClosed",
		"kv/replica/propose.go", "Propose(e)\n\tl.deferUpdate()\n", "Propose(e)\n",
	},
	{
		"A leader closes only what its lease covers", "kv/replica.ALeaderClosesOnlyWhatItsLeaseCovers",
		"kv/replica/closed.go", " && l.covers(l.shard.closing.closed)", "",
	},
	{
		"A lapse of support is announced", "kv/replica.ALeaderClosesOnlyWhatItsLeaseCovers",
		"kv/replica/closed.go", "\t\ts.recheckLeases()\n", "",
	},
	{
		"The end of a term is announced", "kv/replica.ALeaderThatStepsDownStopsClosing",
		"kv/replica/followers.go", "l.revokeClosing(f)", "",
	},
	{
		"A lost announcement ends the promise", "kv/replica.AFollowerTrustsOnlyAnUnbrokenStream",
		"kv/replica/closed.go", " || a.Number != p.stream.number+1", "",
	},
	{
		"A leader's restart ends the promise", "kv/replica.AFollowerTrustsOnlyAnUnbrokenStream",
		"kv/replica/closed.go", " || p.stream.run != a.from.Incarnation", "",
	},
	{
		"A follower reads only up to the closed timestamp", "kv/replica.AFollowerAnswersOnlyWhatItIsSureOf",
		"kv/replica/closed.go", "q.Time > r.closedAt() || ", "",
	},
	{
		"A follower heeds the fence", "kv/replica.AFollowerAnswersOnlyWhatItIsSureOf",
		"kv/replica/closed.go", " || r.outdated(q)", "",
	},
	{
		"A follower reads only its own keys", "kv/replica.AFollowerAnswersOnlyWhatItIsSureOf",
		"kv/replica/closed.go", " || !q.Within(r.state.Descriptor.Span)", "",
	},
	{
		"A wiped follower reads nothing", "kv/replica.AFollowerAnswersOnlyWhatItIsSureOf",
		"kv/replica/closed.go", " || r.wiped()", "",
	},
	{
		"A snapshot under way raises the horizon", "kv/replica.AFollowerDoesNotReadBelowTheHorizonOfASnapshotUnderWay",
		"kv/replica/transfer/receive.go", "s.Storage.GC.RaiseThreshold(horizon)", "",
	},
	{
		"A partial snapshot needs the copy that it leaves out", "kv/replica.APartialSnapshotIsTakenOnlyOntoItsCopy",
		"kv/replica/transfer/receive.go", "since.Time != 0 && !s.hasCopy(in.State, since)", "false",
	},
	{
		"Rows are complete only below every record", "kv/replica.RowsAreCompleteOnlyBelowEveryRecord",
		"kv/replica/copy.go", "through = min(through, record.Time()-1)", "_ = record",
	},
	{
		"A filling follows all earlier writes", "disk/mvcc.AFillingGivesTheSameRowsAsAnImport",
		"disk/mvcc/fill.go", "if s.queue.flushedCount() < f.arenas {", "if false {",
	},
	{
		"A restarted node remembers its GC threshold", "kv/replica.ARestartedNodeRemembersItsGCThreshold",
		"kv/replica/storage/storage.go", "int64(binary.BigEndian.Uint64(value))", "0 * int64(binary.BigEndian.Uint64(value))",
	},

	// Raft and snapshots.
	{
		"The commit index is stored with the entries", "kv/replica.TheCommitIndexIsStoredWithTheEntries",
		"kv/replica/consensus/group.go", "g.log.Append(entries, commit)", "g.log.Append(entries, 0)",
	},
	{
		"A vote outlives a restart", "kv/replica.AVoteOutlivesARestart",
		"kv/replica/consensus/library.go", "hard.Term = m.Term\n\t\thard.Vote = m.Vote", "hard.Term = m.Term",
	},
	{
		"An announced commit needs an entry of the leader's term",
		"kv/replica.AnAnnouncedCommitNeedsAnEntryOfTheLeadersTerm",
		"kv/replica/consensus/group.go", "err != nil || own != term", "err != nil || own == 0",
	},
	{
		"Word of a commit needs the same entry", "kv/replica.WordOfACommitNeedsTheSameEntry",
		"kv/replica/message.go", "term == entry.Term &&", "term != 0 &&",
	},
	{
		"An answer of an earlier term is not counted", "kv/replica.AnAnswerOfAnEarlierTermIsNotCounted",
		"kv/replica/raft.go", "r.lead != nil && m.Term == r.term() &&", "r.lead != nil &&",
	},
	{
		"A message for an earlier replica is ignored", "kv/replica.AMessageForAnEarlierReplicaIsIgnored",
		"kv/replica/message.go", "r != nil && r.id != m.Receiver() &&", "false &&",
	},
	{
		"A follower that has lost entries ends the term", "kv/replica.AFollowerThatLostEntriesEndsTheTerm",
		"kv/replica/followers.go", "m.Reject && m.RejectHint < f.Match()", "false",
	},
	{
		"The log is kept until its rows are durable", "kv/replica.TheLogIsKeptUntilItsRowsAreDurable",
		"kv/replica/disk.go", "min(r.stored.durable, keep)", "keep",
	},
	{
		"Rows that are older than the log are dropped", "kv/replica.RowsThatAreOlderThanTheLogAreDropped",
		"kv/replica/replica.go", "r.log.FirstIndex() > st.Applied+1", "false",
	},
	{
		"A snapshot takes no replica back", "kv/replica.ASnapshotDoesNotTakeAReplicaBack",
		"kv/replica/transfer/receive.go", "r.State().Applied > in.State.Applied || ", "",
	},
	{
		"A snapshot revives no removed replica", "kv/replica.ASnapshotDoesNotReviveARemovedReplica",
		"kv/replica/transfer/receive.go", "hard.Destroyed || ", "",
	},
	{
		"A snapshot counts only once it is durable", "kv/replica.ASnapshotCountsOnlyOnceItIsDurable",
		"kv/replica/snapshot.go", "s.afterFlushWithin(delay, func() {", "func(_ time.Duration, now func()) { now() }(delay, func() {",
	},
	{
		"A snapshot with a gap is not installed", "kv/replica.ASnapshotWithAGapIsNotInstalled",
		"kv/replica/transfer/receive.go", " || in.next != m.Index", "",
	},
	{
		"A state with a gap is not joined", "kv/replica/transfer.AStateWithAGapIsNotJoined",
		"kv/replica/transfer/receive.go", "if m.Index != a.next {", "if m.Index < a.next {",
	},
	{
		"A snapshot writes no keys of another range", "kv/replica.ASnapshotWritesNoKeysOfAnotherRange",
		"kv/replica/transfer/receive.go", "if !s.owner.Hold(in.State.Descriptor) {", "if false {",
	},
	{
		"No batch of an import brings a deleted row back", "disk/mvcc.NoBatchOfAnImportBringsADeletedRowBack",
		"disk/mvcc/transfer.go", " && !bytes.Equal(prefixOf(it.Key()), lastRemoved)", "",
	},
	{
		"Validation skips only blocks that are too old", "disk/mvcc.ChangedAfterSkipsOldRows",
		"disk/mvcc/changed.go", "instant(t).Lower, math", "instant(t+2).Lower, math",
	},
	{
		"An old iterator sees the rows that were written since", "disk/mvcc.AReaderKeepsItsIteratorAcrossCommits",
		"disk/mvcc/reader.go", "r.it.catchUp()", "",
	},
	{
		"An old iterator sees the spans that were cleared since", "disk/mvcc.AReaderKeepsItsIteratorAcrossCommits",
		"disk/mvcc/iterator.go", "it.cursors[0].layer = it.cursors[0].now()", "it.cursors[0].end = it.cursors[0].now().end",
	},
	{
		"An old iterator is not used once its arena is flushed", "disk/mvcc.AReaderKeepsItsIteratorAcrossCommits",
		"disk/mvcc/reader.go", "if r.view != r.store.view.Load() {", "if false {",
	},
	{
		"A clear in an arena hides the rows of the files", "disk/mvcc.LayersAgainstAPlainMap",
		"disk/mvcc/iterator.go", "span := it.clearedByNewer(); span != nil", "span := it.clearedByNewer(); false",
	},
	{
		"A flush writes no row that its arena has cleared", "disk/mvcc.LayersAgainstAPlainMap",
		"disk/mvcc/arena.go", "next[0].at > c.at", "false",
	},
	{
		"A clear reaches every run", "disk/mvcc.LayersAgainstAPlainMap",
		"disk/mvcc/ingest.go", "if needed == nil {", "if needed == nil || space != bottom {",
	},
	{
		"A merge brings back nothing that has been cleared", "disk/mvcc.MergesThatDropVersionsAgainstAPlainMap",
		"disk/mvcc/input.go", "if in.isBelowCleared(in.key) {", "if true {",
	},
	{
		"A merge keeps a removal while anything older has its key", "disk/mvcc.LayersAgainstAPlainMap",
		"disk/mvcc/merge.go", "if below.mayHave(in.key) {", "if false {",
	},
	{
		"A merge keeps what a read at the threshold sees", "disk/mvcc.MergesThatDropVersionsAgainstAPlainMap",
		"disk/mvcc/merge.go", "<= threshold &&", "-1 <= threshold &&",
	},
	{
		"A table whose filter is not pinned may have any row", "disk/mvcc.ALookUpInALargeStoreReadsOnlyTheBlockOfItsRow",
		"disk/mvcc/filters.go", "bits == nil || filterPolicy", "bits != nil && filterPolicy",
	},
	{
		"A flush returns only once its rows are durable", "disk/mvcc.LayersAgainstAPlainMap",
		"disk/mvcc/flush.go", "err := s.queue.awaitFlushed(sealed)", "err := s.queue.awaitFlushed(sealed - 1)",
	},

	// Old disks.
	{
		"A replica in doubt does not vote", "kv/replica.AReplicaInDoubtDoesNotVote",
		"kv/replica/replica.go", "if s.repair.Spares(r.outside()) {", "if true {",
	},
	{
		"Doubt ends only after a second round of polls", "kv/replica.DoubtEndsOnlyAfterTwoRoundsFromTheSameRuns",
		"kv/replica/repair/recovery.go", "case d.round == 1:", "case false:",
	},
	{
		"No voter may restart between the rounds", "kv/replica.DoubtEndsOnlyAfterTwoRoundsFromTheSameRuns",
		"kv/replica/repair/recovery.go", "d.round == 2 && d.runs[m.Sender()] != from.Incarnation", "false",
	},
	{
		"A polled replica takes the highest term", "kv/replica.APolledReplicaDoesNotVoteInATermThatHasBegun",
		"kv/replica/repair/recovery.go", "max(d.term, m.Term)", "d.term",
	},
	{
		"A polled replica does not vote in that term", "kv/replica.APolledReplicaDoesNotVoteInATermThatHasBegun",
		"kv/replica/repair/recovery.go", "max(term, hard.Term), uint64(id)", "max(term, hard.Term), 0",
	},
	{
		"A voter elects no log below its floor", "kv/replica.APolledReplicaElectsNoLogBelowWhatItMayHaveHad",
		"kv/replica/lease/election.go", "} else if r.Log.Compare(s.MinElectableLog) >= 0 {", "} else {",
	},
	{
		"A replica below its floor does not stand", "kv/replica.APolledReplicaElectsNoLogBelowWhatItMayHaveHad",
		"kv/replica/lease/message.go", " && log.Compare(s.MinElectableLog) >= 0", "",
	},
	{
		"The floor keeps an acknowledged commit", "sim.AnOldDiskThatHasBeenPolledElectsNobodyBelowItsFloor",
		"kv/replica/election.go", "MinElectableLog: repair.MinElectableLog(hard),", "MinElectableLog: repair.MinElectableLog(raftlog.State{}),",
	},
	{
		"A leader vouches for one run", "kv/replica.AVouchIsForOneRun",
		"kv/replica/repair/recovery.go", " && m.Nonce == uint64(s.Config.Self.Incarnation)", "",
	},
	{
		"A leader vouches only after a commit", "kv/replica.ALeaderVouchesOnlyOnceItHasCommittedWithoutTheReplica",
		"kv/replica/followers.go", "} else if l.state.Applied >= f.barrier {", "} else {",
	},
	{
		"A removed replica does not answer a poll with nothing",
		"kv/replica.ARemovedReplicaDoesNotAnswerAPollWithNothing",
		"kv/replica/repair/recovery.go", "if removed && m.Receiver()", "if false && removed && m.Receiver()",
	},
	{
		"Consenting to an override ends one's own claim", "kv/replica.AReplicaConsentsToOneClaimOrMakesItsOwn",
		"kv/replica/repair/unsaferecovery.go", "c.waiting = nil", "_ = c",
	},

	// The lock table.
	{
		"No record is admitted beside a schema change", "kv/replica/participant/locks.ASchemaChangeIsPendingAlone",
		"kv/replica/participant/locks/admit.go", "if t.Changing() {", "if false {",
	},
	{
		"A schema change waits for the undecided records", "kv/replica/participant/locks.ASchemaChangeIsPendingAlone",
		"kv/replica/participant/locks/admit.go", "if r.HasBarrier() && t.pending+len(t.ingesting) > 0 {", "if false {",
	},
	{
		"A scan conflicts with undecided writes", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "if c.Writes() {\n\t\t\t\t\tmeet", "if false {\nmeet",
	},
	{
		"A write conflicts with undecided scans", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "if it.Writes() && p.scanned", "if false && p.scanned",
	},
	{
		"A read conflicts with undecided writes", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "return a.Writes()", "return false",
	},
	{
		"A row that must exist conflicts with its deletion", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "return a.Mode == rpc.Write && a.Row == nil", "return false",
	},
	{
		"A replacement conflicts with other writes", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "\t\treturn a.Mode == rpc.Write\n", "return false\n",
	},
	{
		"A conflict counts in both directions", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", " || conflict(c.Item, it)", "",
	},
	{
		"A change waits for a replacement to be folded", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "if s.beingReplaced() {", "if false {",
	},
	{
		"A replacement waits for changes to be folded", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "s.unfolded() && (it.Mode == rpc.Write || it.Absent)", "false",
	},
	{
		"A row that must exist is there", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "} else if s.row == nil {", "} else if false {",
	},
	{
		"A preloaded row that must exist has not been deleted since",
		"kv/replica/participant/locks.LargeParentsAreNotKeptInMemory",
		"kv/replica/participant/locks/admit.go", "s.present && !s.loaded && ", "s.present && ",
	},
	{
		"A row that must exist is not about to vanish", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "t.mayVanishOrAppear(s) {", "false {",
	},
	{
		"A row that must be absent is", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/admit.go", "it.Absent && s.row != nil || ", "",
	},
	{
		"Escrow counts pending credits", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/escrow.go", "accumulate(highest, &col.up, 1)", "",
	},
	{
		"Escrow counts commits that are not folded", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/escrow.go", "accumulate(lowest, &col.sure, 1)", "",
	},
	{
		"A change leaves room for the pending ones", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/escrow.go", "if !s.escrow.hasRoom(s.row, c) {\n\t\ts.recomputeBounds",
		"if false {\ns.recomputeBounds",
	},
	{
		"A change is folded only above all undecided ones", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/table.go", " || s.blocksRead(p.version.Time)", "",
	},
	{
		"Changes are folded in order of timestamp", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/table.go", "place := s.decided.Below(v.Time)", "place := s.decided.Len()",
	},
	{
		"A read sees commits that are not yet stored", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/read.go", "s.decided.Len() > 0 && s.decided.At(0).Time <= at", "false",
	},
	{
		"A read sees no later commit", "kv/replica/participant/locks.ResultIsThatOfTimestampOrder",
		"kv/replica/participant/locks/read.go", "s.decided.Through(at)", "s.decided.Len()",
	},
	{
		"A scan is validated against commits that are not yet stored",
		"kv/replica/participant/locks.AScanIsValidatedAgainstEveryLaterCommit",
		"kv/replica/participant/locks/read.go", "s.decided.Len() == 0 || t.newest(s) <= stretch.ReadAt", "true",
	},
	{
		"A scan is validated against storage", "kv/replica/participant/locks.AScanIsValidatedAgainstEveryLaterCommit",
		"kv/replica/participant/locks/read.go", "if t.stored.ChangedAfter(run, stretch.Only, stretch.ReadAt) {", "if false {",
	},
	{
		"A lock is not granted by a copy that was sent before a merge", "kv/replica/participant.Scripts",
		"kv/replica/participant/latecopy.go", "q.Generation < h.merged", "false",
	},
	{
		"A lock is not granted by a copy that is older than an answered one", "kv/replica/participant.Scripts",
		"kv/replica/participant/latecopy.go", "last.from == q.From && q.ID <= last.id", "last.id == 0 && false",
	},
	{
		"A lock that was released from a silent gateway is not granted by an old copy", "kv/replica/participant.Scripts",
		"kv/replica/participant/latecopy.go", "!q.timely && q.ID <= h.forgotten[q.From]", "false",
	},

	// Paused clocks.
	{
		"Witnesses are on other machines", "cluster/clock.WitnessesAreOnThreeMachines",
		"cluster/clock/witnesses.go", "t.machine != p.machine && ", "",
	},
	{
		"Nodes of one machine do not stand in for others", "cluster/clock.WitnessesAreOnThreeMachines",
		"cluster/clock/witnesses.go", "len(p.machines) == 0", "true",
	},
	{
		"A witness has time", "cluster/clock.AWitnessWithoutTime",
		"cluster/clock/witnesses.go", "answers[i].hasTime && ", "",
	},
	{
		"A time keeper asks the live nodes", "cluster/clock.ATimeKeeperAsksEveryLive",
		"cluster/clock/witnesses.go", "len(answers) >= live", "live >= 0",
	},
	{
		"Each request of an open transaction has a moment of its own", "sql/session.NothingThatRestsOnTheCatalog",
		"sql/session/runner_oneshot.go", "r.asked = s.engine.lease.Moment()", "",
	},
	{
		"A run that does not commit asks the witnesses itself", "sql/session.NothingThatRestsOnTheCatalog",
		"sql/catalog/witness.go", "p.unwitnessed = true", "",
	},

	// Speculation.
	{
		"A record goes above the range's commits", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", "p.lease.Floor()+1, ", "",
	},
	{
		"A record goes above the reads of its keys", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", "min(*first, *second)+1", "min(*first, *second)",
	},
	{
		"A record goes above the scans of its keys", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", "lowest = mark.at + 1", "",
	},
	{
		"A record with a span goes above every read", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", " || len(record.SpanItems) > 0 {", " {",
	},
	{
		"A large read binds the whole range", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", "p.ServeRead(q.Time)", "",
	},
	{
		"A marked read counts as served", "kv/replica.ARecordGoesAboveOnly",
		"kv/replica/participant/readmarks.go", "p.lease.ServeKeys(q.Time)", "",
	},
	{
		"A record goes above the scans that are forgotten", "kv/replica/participant.ReadMarks",
		"kv/replica/participant/readmarks.go", "lowest = max(lowest, m.forgotten+1)", "",
	},
	{
		"A prepare checks each row that was peeked at", "sim.OutdatedPeeksReachNoClient",
		"kv/replica/participant/locks/admit.go", "if !t.rowMatches(it, base.MaxTimestamp) {", "if false {",
	},
	{
		"A prepare checks each span that was peeked at", "sim.OutdatedPeeksReachNoClient",
		"kv/replica/participant/locks/admit.go", "base.MaxTimestamp); found {", "base.MaxTimestamp); found && false {",
	},
	{
		"A transaction that only reads validates its peeks", "sim.OutdatedPeeksReachNoClient",
		"kv/txn/validate.go", "if t.hasPeeked {\n\t\treturn false", "if false {\nreturn false",
	},
	{
		"An error after speculation has the guesses before it checked", "sim.ADeclineRestsOnNoWrongGuess",
		"kv/txn/speculate.go", "} else if e.Reported() {", "} else if false {",
	},
	{
		"An error after speculation is shown only once it is validated", "sql/session.OutdatedRowsDecideNothing",
		"sql/session/runner_speculate.go", "if invalid := s.txn.kv.Validate(ctx); invalid != nil {",
		"if invalid := ctx.Err(); invalid != nil {",
	},
	{
		"A recheck compares digests", "sim.OutdatedPeeksReachNoClient",
		"kv/replica/participant/slices.go", "len(q.conflicts) == 0 && ", "",
	},
	{
		"A span with too many keys to compare does not match", "kv/replica/participant/locks.ASpanThatIsTooLongToCompare",
		"kv/replica/participant/locks/digest.go", "room < 0 || ", "",
	},
	{
		"A skipped lock is refused while another holds it", "sim.SpeculationRespectsALock",
		"kv/replica/participant/locks/admit.go", "if it.ForUpdate {", "if false {",
	},
	{
		"A skipped lock needs a prepare even if nothing is written", "sim.SpeculationRespectsALock",
		"kv/txn/buffer/footprint.go", " || e.Peeked && e.ForUpdate", "",
	},
	{
		"A speculative run shows nothing before it has committed", "sql/session.OutdatedRowsDecideNothing",
		"sql/session/runner.go", "r.speculates() || r.gaps() > 0", "r.gaps() > 0",
	},
	{
		"A speculative run has no effect outside its transaction", "sql/session.OutdatedRowsDecideNothing",
		"sql/session/runner.go", "Assumes() || r.speculates() }", "Assumes() }",
	},
	{
		"A speculative run that exhausts a limit runs again", "sql/session.OutdatedRowsDecideNothing",
		"kv/run/policy.go", "return f.Speculated && MayBeMisled(f.Err)", "return false",
	},
	{
		"A speculative run has a bounded time", "sql/session.OutdatedRowsUseUpNoTimeout",
		"sql/session/runner_speculate.go", "overdue.Store(true)", "",
	},

	// Shipped transactions.
	{
		"A member's error is sent only once a group has confirmed it", "sql/session.AMembersErrorIsSentOnly",
		"sql/session/runner_group_member.go", "unconfirmed != nil {", "unconfirmed != nil && false {",
	},
	{
		"A member that fails inside a savepoint runs again at its gateway", "sql/session.AMemberThatFailsInside",
		"sql/session/runner_group_member.go", "len(s.txn.savepoints) > 0 {", "false {",
	},
	{
		"A member has its session's role", "sql/session.AMemberHasItsSessions",
		"sql/session/runner_group_member.go", "s.login.loginRole = packed.role", "s.login.loginRole = catalog.OwnerRole",
	},
	{
		"A member has its session's settings", "sql/session.AMemberHasItsSessions",
		"sql/session/runner_group_member.go", "r.importState(packed.state)", "",
	},
	{
		"A session with temporary tables ships nothing", "sql/session.ASessionWithTemporaryTables",
		"sql/session/runner_ship.go", `s.schema.tempSchema != "" || `, "",
	},

	// The gateway.
	{
		"An attempt is unfinished until every range has applied it",
		"sim.AnAttemptIsUnfinishedUntilEveryRangeHasAppliedIt",
		"kv/txn/commit/attempt.go", "c.announceCommit(a, heard.at,", "a.finished.Store(true)\nc.announceCommit(a, heard.at,",
	},
	{
		"A gateway that finds no record does not call that an abort",
		"sim.AGatewayThatFindsNoRecordDoesNotCallThatAnAbort",
		"kv/txn/commit/attempt.go", "flags = rpc.Recovered //", "flags = 0 //",
	},
	{
		"A commit is at the highest of its records' timestamps", "sim.Seeds",
		"kv/txn/commit/attempt.go", "a.at = max(a.at, reply.Time)", "a.at = reply.Time",
	},
	{
		"Recovery commits at the same timestamp", "sim.RecoveryCommitsAtTheHighestTimestamp",
		"kv/txn/commit/recover.go", "at = max(at, reply.Time)", "at = reply.Time",
	},
	{
		"Recovery marks its outcomes as its own", "sim.RecoveryMarksItsOutcomesAsItsOwn",
		"kv/txn/commit/recover.go", "Flags: rpc.Recovered, ", "",
	},
	{
		"A prepare carries the rows that were read", "sim.Seeds",
		"kv/txn/buffer/footprint.go", "it.ReadAt = snapshot", "",
	},
	{
		"A prepare carries the spans that were read", "sim.Seeds",
		"kv/txn/buffer/footprint.go", ", scanned(s.reads, snapshot)...)", ")",
	},
	{
		"A snapshot is not below any commit that is past", "sim.Seeds",
		"kv/txn/read.go", "now.Latest.Add(-max(age, 0))", "now.Earliest.Add(-max(age, 0))",
	},
	{
		"A snapshot moves only if its reads still hold", "sim.Seeds",
		"kv/txn/read.go", "t.recheck(ctx, at, t.readsToRecheck(), reported)", "t.recheck(ctx, at, rpc.Footprint{}, nil)",
	},
	{
		"Attempts have ids of their own", "kv/txn/commit.IDsAreUnique",
		"kv/txn/commit/committer.go", "max(c.lastID+1, latest)", "latest",
	},
	{
		"A prepare that is sent again says so", "sim.ASecondCopyOfAPrepareSaysSo",
		"kv/route/send.go", "q.Flags |= rpc.Resent", "",
	},
	{
		"An unanswered prepare may have been acted on", "sim.ASecondCopyOfAPrepareSaysSo",
		"kv/route/route.go", "maybe: l.maybe || l.id != 0,", "maybe: l.maybe,",
	},
	{
		"A dropped prepare may have been acted on", "sim.ASecondCopyOfAPrepareSaysSo",
		"kv/route/route.go", "l.maybe || reply.Status == rpc.Dropped", "l.maybe",
	},
	{
		"Stored entries count only in the leader's term", "kv/route.APrepareCountsAsStoredOnlyOnAQuorumOfOneEntry",
		"kv/route/replies.go", "stored{reply.Replica, reply.Term, reply.Index}",
		"stored{reply.Replica, 2, reply.Index}",
	},
	{
		"Stored entries count only at the leader's index", "kv/route.APrepareCountsAsStoredOnlyOnAQuorumOfOneEntry",
		"kv/route/replies.go", "stored{reply.Replica, reply.Term, reply.Index}",
		"stored{reply.Replica, reply.Term, 7}",
	},
	{
		"Only voters count, and each once", "kv/route.APrepareCountsAsStoredOnlyOnAQuorumOfOneEntry",
		"kv/route/replies.go", "return votes >", "return max(votes, len(t.stored)) >",
	},
	{
		"The requests of two runs have different ids", "kv/route.RequestsOfTwoRunsHaveDifferentIDs",
		"kv/route/route.go", "cfg.Host.Random() >> 19", "0",
	},
	{
		"A late reply is not taken for the next user of its slot", "kv/route.TablesFindWhatAMapWould",
		"kv/route/table.go", "s.id == id && id != 0", "s.id != 0",
	},

	// Time.
	{
		"A reply's upper bound includes its trip", "cluster/clock.",
		"cluster/clock/bounds.go", "counter.Add(trip + driftOver(trip) + resolution)", "counter.Add(trip / 2)",
	},
	{
		"Bounds of a keeper that was silent are not kept", "cluster/clock.BoundsDoNotOutliveAKeepersSilence",
		"cluster/clock/bounds.go", "if !v.speaks(b.at) {", "if !v.speaking {",
	},
	{
		"A keeper inherits only from replies asked for after its wait", "cluster/clock.AKeeperInheritsOnlyFromLaterPolls",
		"cluster/clock/server.go", " && v.reply.asked >= since", " && now >= since",
	},
	{
		"A keeper stores what it inherits before it speaks", "cluster/clock.AKeeperSpeaksOnlyOnceItHasStoredWhatItInherits",
		"cluster/clock/server.go",
		" && m.stored.covers(&s.legacy) && m.stored.boots.covers(s.boots) && m.stored.intact(m.self.Node, i)", "",
	},
	{
		"A keeper slews within the allowed drift", "cluster/clock.",
		"cluster/clock/server.go", "max(-limit, min(gap, limit))", "max(-100*limit, min(gap, 100*limit))",
	},
	{
		"A reply carries only the stored record", "cluster/clock.",
		"cluster/clock/machine.go", "servers: m.stored.serverTable, memory: m.stored.memory,",
		"servers: m.serverTable, memory: m.memory,",
	},
	{
		"A reply counts only for the tenure that it names", "cluster/clock.AReplyOfAnEarlierTenureDoesNotCount",
		"cluster/clock/machine.go", "reply.servers.holders[i] == t && reply.speaking", "reply.speaking",
	},
	{
		"A new era stops the keepers", "cluster/clock.",
		"cluster/clock/machine.go", "\t\tm.leaveSeat(i)\n", "_ = i\n",
	},
	{
		"A node learns the highest ceiling", "cluster/clock.",
		"cluster/clock/machine.go", "m.ceiling = max(m.ceiling, r.ceiling)", "",
	},
	{
		"A cold start waits until its era is stored", "cluster/clock.AColdStartWaitsUntilItsEraIsStored",
		"cluster/clock/cold.go", "return r.servers.epoch == m.epoch && ", "return ",
	},
	{
		"An invitation is for one run", "cluster/clock.AnInvitationIsForOneRun",
		"cluster/clock/cold.go", "m.cold.invited[i] == (invitation{t, poller.Incarnation, m.stored.boots.of(t.node)})",
		"m.cold.invited[i].tenure == t",
	},
	{
		"An invitation is taken once in an era", "cluster/clock.",
		"cluster/clock/cold.go", " || m.seatedIn == m.epoch", "",
	},

	// The log on disk.
	{
		"Records are synced before Sync returns", "disk/raftlog.",
		"disk/raftlog/log.go", "if i == len(chunks)-1 || chunks[i+1].segment != s {",
		"if i < len(chunks)-1 && chunks[i+1].segment != s {",
	},
	{
		"A segment is synced before the next is begun", "disk/raftlog.",
		"disk/raftlog/log.go", " || chunks[i+1].segment != s", "",
	},
	{
		"A failed sync is final", "disk/raftlog.",
		"disk/raftlog/log.go", "return l.fail(err)", "return err",
	},
	{
		"A record has a checksum", "disk/raftlog.",
		"disk/raftlog/record.go", " || crc32.Update(seed, castagnoli, body) != binary.LittleEndian.Uint32(data[4:])", "",
	},
	{
		"Records that a recycled file still has do not pass", "disk/raftlog.",
		"disk/raftlog/segment.go", "(h.number*0x9e3779b1 + uint32(offset)) ^ h.salt", "uint32(offset)",
	},
	{
		"A segment's header is durable before its name", "disk/raftlog.",
		"disk/raftlog/segment.go", "if err := file.SyncData(); err != nil {", "if err := error(nil); err != nil {",
	},
	{
		"A segment's name is durable before its records count", "disk/raftlog.",
		"disk/raftlog/segment.go", "if err := l.dir.Sync(); err != nil {", "if err := error(nil); err != nil {",
	},
	{
		"A spare is reused only once it has lost its name", "disk/raftlog.",
		"disk/raftlog/checkpoint.go", "if err := l.dir.Sync(); err != nil {", "if err := error(nil); err != nil {",
	},
	{
		"A checkpoint counts only once it is durable", "disk/raftlog.",
		"disk/raftlog/checkpoint.go", " && c.endsAt <= durable", "",
	},
	{
		"A checkpoint keeps the segments that hold entries", "disk/raftlog.",
		"disk/raftlog/checkpoint.go", "c.extent.keepFrom = min(c.extent.keepFrom, pinned)", "",
	},
	{
		"A checkpoint copies the notes", "disk/raftlog.",
		"disk/raftlog/checkpoint.go", "l.addToCheckpoint(&record{kind: noteRecord, name: name, value: l.notes[name]})",
		"_ = name",
	},
	{
		"Damage to synced records is not taken for a torn tail", "disk/raftlog.",
		"disk/raftlog/open.go", "if r.seal.durableTo > placeOf(s.number, end) {", "if false {",
	},
	{
		"Damage in an earlier segment is corruption", "disk/raftlog.",
		"disk/raftlog/open.go", "case end != s.size:", "case false:",
	},
	{
		"A missing segment is corruption", "disk/raftlog.",
		"disk/raftlog/open.go", "if l.segments[0].number > l.extent.keepFrom {", "if false {",
	},
	{
		"What is recovered is made durable", "disk/raftlog.",
		"disk/raftlog/open.go", "return s.file.SyncData()", "return nil",
	},
	{
		"The commit index is in the record of its entries", "disk/raftlog.",
		"disk/raftlog/open.go", "s.state.Commit = r.commit", "",
	},
	{
		"Replaced entries leave the cache", "disk/raftlog.",
		"disk/raftlog/group.go", "kept > 0 && h.cache[kept-1].Index >= first", "false",
	},
	{
		"Replaced entries lose their terms", "disk/raftlog.",
		"disk/raftlog/summary.go", "return r.from >= first", "return false",
	},
	{
		"Every sync has a stamp of its own", "disk/raftlog.",
		"disk/raftlog/log.go", "l.syncs++", "l.syncs = l.sealed.syncs + 1",
	},

	// Table groups.
	{
		"A range returns only the rows of the member that was asked for",
		"server/node.TablesOfAGroupKeepTheirOwnRows",
		"kv/replica/participant/scan.go", "if !stretch.Only.Holds(key) {", "if false {",
	},
	{
		"A scan sees only its own member's buffered writes",
		"server/node.TablesOfAGroupKeepTheirOwnRows",
		"kv/txn/buffer/set.go", "if !e.Put || !only.Holds(e.Key) {", "if !e.Put {",
	},
	{
		"Scans of different members are not joined",
		"server/node.AScanOfAGroupConflictsOnlyWithItsOwnTable",
		"kv/txn/buffer/reads.go", "r.only == stretches[last].Only && ", "",
	},
	{
		"Storage validates each member's scans by themselves",
		"kv/replica/participant/locks.AScanOfAMemberMeetsItsOwnWritesAndNoOthers",
		"kv/replica/participant/locks/read.go", "next.Only == first.Only && ", "",
	},
	{
		"An area that a table uses is not discarded",
		"sql/session.GroupsChangeNoAnswer",
		"sql/catalog/keys.go", "withoutAreas(garbage, inUse)", "garbage",
	},
	{
		"A schema change fences its table's rows in a group",
		"sql/session.AGroupsRangesAreFencedForEachOfItsTables",
		"sql/catalog/change.go", "range table.Spans() {", "range table.Spans()[:1] {",
	},
}
