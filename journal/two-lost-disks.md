# Any two disks, with no operator

Status: in use. This entry dates from 9bf660c.

**Problem.** Promise 1 lets any two replicas go. Yet in three cases the cluster then waited for `regionfast recover`, and the tests stepped round each:
the simulator played the operator, and the lab waited for a new cluster to settle before it broke anything. A review called that unsound, and it was.

## A seat of time on the move

A cold start needs three seats that know all that they ever stored. A seat's new holder knows nothing until three others run, so two wiped holders and one
move left only two. The first cure had the successor copy the past from the last holder, while two other time servers were speaking. A restart of any of those four undid it.

| Option (by argument; only the last was built) | Trouble |
| --- | --- |
| Move a seat only with its old holder's consent | the usual reason for a move is that the holder is silent |
| Start cold once all members but two answer | nobody can list the members without time, and a node that has left may hold the highest ceiling |
| Keep the copy, and make its conditions durable | a silent witness can come back from an older disk and forget the tenure |
| **Leave the past where it is, and ask all who may have it** | a record keeps four tenures for each seat, not two |

So a seat counts if every node that it has been given to answers, back to the last that inherited it (`clock.accounted`). That took code away.
Each of them must be sure of its own disk for that tenure, and a disk becomes sure of all *later* tenures once its node has heard three time servers.
There can be no time server that the list lacks: the first such would have needed three other seats to store its tenure, and so one of the three that count.

**What the simulator found next.** With the operator gone, one seed in 10,000 of wipes alone failed. It had four nodes in one region and one in
another, and seats were balanced by region first: three and two. Two disks then held three seats. That buys nothing, as neither of two regions can outlive the
other, so nodes now come first unless that gives a region a majority which it need not have. For the same reason a node is given no seat while
another that it had is still on its way. The simulator used to skip a wipe that would have taken a third seat; it no longer does.
Its idea of "spread" had to follow: it took five nodes in four regions for settled while one of them still had two seats, and a move was about to mend that.

**What real processes found.** The past stays with the last holder, so that holder must stay too. A decommission removed it as soon as its seat had been *given* away, two seconds before
the successor inherits, and two lost disks in those seconds stopped time for good. Now a live node is not removed while it is a former holder of a seat whose successor has not stored its inheritance (`Status.HandingOver`).
To let a removed node go on answering would not do: it has been told that its disk may be emptied. A *dead* node is still removed at once, and counts as one of the two disks until its seat speaks elsewhere.

**Left.** A seat that moves four times with no successor taking it counts for nothing. Each move needs the last successor to fail within two seconds.

## A new replica on a machine that had ever rebooted

Recovery covers replicas that are not on the disk, since an old copy may have lost one whole. So every replica that came by snapshot started in recovery, for the rest of the disk's life, and
with two others gone there was nobody to clear it.

| Option | Trouble |
| --- | --- |
| Promote a learner only once it is cleared | a voter that missed a split is no learner |
| End a disk's recovery once all its ranges are cleared | it cannot know which ranges it has forgotten |
| **Compare the replica's birth with the reboot** | some 30 bytes in a range's state |

The entry that names a replica carries the leader's `Earliest`. A node in recovery notes its `Latest` once it has time. If the first is higher, the replica was named after
the node started, and no older disk can have had it (`diskDoubt.spares`). This replaced the rule by which a split's halves inherited their parent's standing.

## The founder's first ten seconds

A cluster begins as one node, and time takes about eight seconds to spread. Founding it on five nodes at once would need an agreement before there is anything to agree
with. Instead it promises nothing meanwhile: if `init` finds nodes in three regions or more, no node serves SQL and `init` does not return until a region could be lost.
That fact is a row, and not each node's own view: a node that first looked after the founder had died would wait for ever.

## What cannot be narrowed

Three of five replicas are each gone or just rebooted, and one at least is gone. Take one that is gone and two more of the three. A commit may have been acknowledged by exactly
these. If those of them that rebooted were put back to older copies, which is at most two disks, and the gone ones are only cut off, every assumption holds. And
the nodes that can be heard have, bit for bit, what they would have if there had been no such commit. Whoever serves in the one world serves in the other, and loses it.

The only way out is to know that a gone disk is *lost*, so that it uses up the allowance of two and the rebooted one must be sound. But an empty node at an old address may
be a disk that was not mounted, and being wrong would lose commits in silence, just when faults are piling up. That judgement is what `recover` asks of a person.
A node that the cluster has removed is another matter: its disk is refused for ever, so it [is not waited for](bugs/r8-replaced-disk-and-two-reboots.md).

## Just after a cluster has grown

**Problem.** A cluster of three nodes keeps its five seats of time on them: two, two and one. When it grows to five, small
ranges have five replicas within two seconds, but seats move one at a time, in about four seconds each. In between, the
cluster said that every range was healthy, and the loss of two disks stopped time for good. The simulator had been taught
to wait for the seats (229ce70), which it can see and an operator cannot.

**The first fix (6a4db85) only changed what the cluster said.** The first range is not `healthy` while the seats that
speak would survive fewer lost nodes, or fewer lost regions, than its replicas would (`timeIsAsSafeAs`). That rule
stays, since a time server that restarts is silent for a while too. But for some seconds every range still had five
voters, which promise 1 says is enough, and the loss of two still stopped time. The simulator did not see it, because it
waited for health.

| Option (only the last was built) | Trouble |
| --- | --- |
| Start time again whenever the ranges have a quorum | The two lost nodes are a quorum of seats, and of each range that has not moved yet. If they are only cut off, there are then two clocks. |
| The same, once empty nodes answer at both addresses | That shows that the old processes do not run now. Their disks may only be unmounted, and could start a second clock later. |
| Move both seats at once | It halves the window, and does not close it. |
| **Time moves first** | A range keeps its old quorum for 4 to 10 s longer. |

**The rule.** A range does not take new voters that would let it survive more lost nodes or regions than time would
(`placement.OutgrowsTime`). So whatever number of losses a range's voters can survive, time can too. New replicas are
still added and filled at once, as learners, and only their votes wait. A large range takes longer than that to copy
anyway.

**What this does and does not buy.** Before the seats have moved, two lost disks still stop the cluster, exactly as they
would have before it grew: its ranges have three voters, and say so. No protocol can do better than shorten that time,
since the old nodes are a quorum until they have agreed not to be. What has gone is the state in which the rows were
safe and time was not. We first rejected this option because rows depend on three disks for some seconds longer. But
they had done so for the cluster's whole life, and a promise with no exception is worth more than those seconds.

**Two exceptions,** in both of which the rows matter more. A range that has a voter down is repaired without waiting.
And a range waits for a minute at most. The cluster is not `healthy` in either case.

**Tests.** `TestFiveVotersOutliveAnyTwoDisksAtOnce` grows clusters of one, three and four nodes, and wipes the two with
the most seats as soon as every replica knows of five voters. It does not ask about health. Without the rule it fails.
Half of the random `wipes` episodes in small clusters now do the same.

**A wrong guess.** The test first wiped as soon as the *leaders* had five voters, and failed with the rule in place. A
follower learns that the joint configuration has ended one message later, and until then it still needs a majority of
the old voters. So a change of members is complete only when the followers have heard of it, some 100 ms after the
leader. We changed the test, but `healthy` still went by the leader, and real processes later
[fell into that gap](bugs.md#a-range-was-called-healthy-before-its-followers-knew-its-new-voters). It now waits for the
followers too.

## A decommission that leaves three copies

With three regions of which two have one node each, ranges drop to three copies. The simulator's wipes used to leave such
a decommission out (8c59eac), while the real command made it in silence. The command now
[says what will be left](shrinking.md) and needs a flag. The wipes decommission any node, down to three, and lose as many
disks meanwhile as the command says that the cluster will survive.
