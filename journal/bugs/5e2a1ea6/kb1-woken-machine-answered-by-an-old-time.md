# KB1 to KB5, KB7, KB8, KB11. A machine that had stopped with its clock gave stale reads and a wrong order

Status: fixed.

**Found by** the project's own tests, as the rest of [Y10](../y10-paused-machine-gave-stale-reads.md). An independent review of 5e2a1ea6
then showed all but KB11 on real processes, with a library that stops a process's clocks.

**How it showed.**

| ID | The stop | What the woken node did | Test, in `sim` unless it says otherwise |
| --- | --- | --- | --- |
| KB1, KB2 | 2 s | It read an old row by its own lease, 1,867 times in a row if it was cut off. | `TestALeaseholderReadsWhatWasCommittedDuringALongStop` |
| KB3 | 0.8 s | It read an old fee by a read lease. | `TestANodeThatHasNoticedAStopUsesNoOldReadLease` |
| KB4 | 3.4 s | It let a revoked right work. | `TestAWokenNodeSeesAViewThatWasReplacedAfterItsLeaseRanOut`, `sql.TestNothingThatRestsOnTheCatalogIsAnsweredWithoutWitnesses` |
| KB5 | over 6 s | A read with a bound of 4 s missed a commit that was 6 s old. | `TestAStaleReadKeepsItsBoundAfterALongStop` |
| KB7 | 0.2 s | It committed below an acknowledged commit. | `TestAWriteOnAWokenNodesOwnLeaseComesAfterWhatWasCommittedMeanwhile`, `TestAWokenExecutorCommitsAfterWhatWasCommittedMeanwhile` |
| KB8 | 0.5 s | It drew ids below an acknowledged one. | the same test in `sql` |
| KB11 | a few ms | It never noticed. | `TestAStopOfAFewMillisecondsReordersNothing` |

**Cause.** The node's `Latest` was too low by the length of the stop. Margins covered 300 ms of that, and only for transactions with a conflict.

**Fix.** No request relies on `Latest` until two other machines have given theirs. [The journal](../../stopped-clocks.md) has the rule,
its proof and its cost. The margins and the marking of overtaken replies are gone.

**The same mistake elsewhere.** Passwords at login, `txid_current`, the snapshot after `LOCK TABLE`, members of groups and the
cluster's own transactions all go by the same rule. `kv.Now` still asks nobody. Its callers measure ages and deadlines.

**Test.** Each rule has a planted bug in `sim/planted_pauses_test.go` or `check/lint/rules_list_test.go`, and its test was seen to fail with that.
The review's cases pass. The check of the simulator's history makes no allowance for a stop any more.

**Cost.** One trip for each transaction, which [crosses the WAN](../../stopped-clocks.md#what-it-costs) in a region with fewer than three machines.
A node that is cut off refuses at once what it used to serve for up to two seconds. The messages about time and the prepare have new fields.
