# TL3. A lone founder that was resumed from a snapshot rejoined with rows of its own

Status: fixed by [timelines](../../timelines.md), which replace both fixes on this page. What is left while a cluster still grows is a limit in the guarantees.
An independent test of the operator's tools found it, on a real virtual machine.

**How it showed.** A snapshot was taken of a running machine whose node was the only one. The cluster grew to five, and the snapshot
was resumed. The node served the old rows, and acknowledged new ones. It then joined the others, and its replicas kept those rows.

**Cause.** A fork was known by a start that the others had not heard of. A resumed process takes no new start.

**Fix.** A node that serves alone has admitted every peer of its history itself. If it meets any other, it takes a new start, and
so [stops as any fork does](kb16-a-founders-copy-destroyed-replicas.md) (`Guard.noteResumption`).

**What that left.** It serves until it meets one, [as it must](kb69-a-founders-copy-serves-alone.md): a cluster of one may run while the
rest of its `--join` is silent. By reading, the fork is also missed if the resumed node is restarted before it meets another, or if both
machines of a cluster of two are resumed. We thought that to catch the first, every copy of a running founder's folder would have to be refused.

**Test.** `TestALoneFounderThatIsResumedAfterTheGrowthHasForked` in `cluster/fork` fails without the fix. On the virtual machine
the resumed node now exited, and the others kept their rows. An earlier run, on crowded cores, never grew to five healthy copies, and left no logs.

**Cost.** None.

## The second fix: an outgrown folder brings nothing in

A folder that was resumed and then restarted has the same starts as a plain copy. So no longer does any copy get the benefit of the doubt:
**data from a cluster of one or two reaches the others only if its folder knows the members that it is known to have known** (`cluster/fork/members.go`).

- A lone node admits the next one itself, so any later member shows that its folder is *outgrown*.
- One of two may only have missed the news. So the two oldest members sync before a handshake, and name the newest member that they have
  stored. Their peers keep that and pass it on. A folder that lacks that member is outgrown.
- An outgrown node that is serving has been resumed, and exits. Any other moves its data aside, logs an error, and starts again with its id
  and no data. That is the oldest copy that a disk can be, so the usual recovery covers it, also after a blackout.
- A resumed founder that admits a node gives out an id a second time. Nodes that have one id under two tokens refuse each other.
- The members that an address in `--join` names pass the same check as a handshake. They used to be merged first, which hid the fork.

| Other design (by argument) | Why it lost |
| --- | --- |
| Have the outgrown node join as a new one | After a blackout the cluster would wait for `recover`. |
| Prove that a copy is a prefix, by a checksum of its log | A copy may be from any sync, so the cluster would have to keep a checksum of each. |
| Rebuild each replica that had one or two voters | It would delete the only copy of the forked commits, and miss the fork's own ranges. |

**Tests.** `TestAResumedFounderThatRestartsKeepsItsOwnRowsApart`, `TestTwoResumedNodesThatRestartKeepTheirOwnRowsApart` and
`TestAResumedFounderCatchesUpFromItsOnlyPeer` in `server/node` stand in for a resumption by putting back the folder's note of its starts.
`TestResumedNodesNeverMixWithThoseThatJoinedLater` in `cluster/fork` plays 500 seeded forks that restart and grow. No virtual machine was resumed for this fix.

**Cost.** A harmless copy from before the growth also fetches everything anew, and its old data takes room until it is deleted. The two oldest members sync once
for each node that joins. A handshake has up to 1.5 KiB more.

**What no node can see.** One of two that was cut off before the growth, and has met nobody since, is not outgrown. If it then follows
the resumed snapshot of its partner, only the partner is found out.

## What the fix of TW2 has opened again

The second fix also [set aside the only copy of some ranges](tw2-only-copy-is-set-aside.md), which needs only a plain old copy. So a folder now keeps its data
unless the first node that it meets knows that every range has reached a later member. Take a running snapshot that is resumed in that time, serves, and is restarted before it meets anybody.
Its ranges that have no other voter wait for `recover`. In the others its log can disagree with theirs at one term and index, so its rows can differ until the comparison of replicas finds that.

With timelines, such a node exits unless its machine has been rebooted too.

## The third fix: a sole voter's copy starts over beside another voter

A second reader played that case in the simulator, and it was worse than the text above says. The copy's replica came out of recovery with its own log. In the runs that failed, the cluster never became whole
again, or two ranges held leases on the same keys after `recover`.

So a replica that is *behind*, and whose log has never had another voter, now gives up its state and its log as soon as a poll or a leader shows another voter with a log (`repair/behind.go`). It is then a replica of an empty disk.
That voter has every commit from before it got its vote, so a plain copy loses nothing. A range that the fork has split off goes in the same way, once another range with other voters is seen to have its keys.
Without that second rule, a fork that had split ten times had higher generations than the true range, and `recover` brought its halves to life.

| Other design (by argument) | Why it lost |
| --- | --- |
| Have a sole voter take a random step whenever its peers fall silent | A snapshot from before the first join has no peers to miss. |
| Have the peers keep a checksum of the log at each step | A fork that has written less than one step's worth would pass. |
| Keep the whole folder out until `recover` | The mixing would only move to after `recover`. |

**Cost.** A plain copy fetches those ranges anew. A fork's commits in them are deleted, where an outgrown folder keeps its own. They were the commits of an old image of a lone database.

**Test.** `TestNoRowOfAResumedFounderReachesARangeThatHasSpread` in `sim` has seven stories, and a planted bug for each rule. They passed in 100 seeds each. No real machine was resumed.

**What is left** is a range that has no other voter, and that is the limit of [a lone database](kb69-a-founders-copy-serves-alone.md). No other disk need have any of its entries, so nobody can tell whether the copy's log is a prefix of the lost one.
