# Carrying on without a majority

Status: in use. This entry dates from ff3577a.

**Problem.** With three of five replicas gone for good, a range can never elect anyone, nor change its members. The first `regionfast recover`
only cleared doubt, so such a range stayed down whatever the operator said. The override has to break Raft's rule once, and still leave one group.

| Option (by argument; only the last was built) | Trouble |
| --- | --- |
| An offline tool that rewrites the stopped survivors' disks | stops the healthy ranges too; somebody must carry 60,000 decisions between machines |
| Each survivor drops the dead from its own descriptor | survivors have applied different descriptors, so two of them can each be a majority |
| All survivors stay voters under a new descriptor | they must agree on it first, which is the same problem again |
| **One survivor becomes the only voter, with the consent of all the others** | one copy for a while, and the others are copied again in full |

**The choice** (`kv/replica/unsaferecovery.go`). The command fixes the list of survivors, so a node that fails a moment later is not written off too. A replica
whose voters have no majority among them asks *every* survivor, since its idea of the members may be old. One with a better log stays silent, and
consenting cancels one's own round, so two cannot both succeed. The winner commits its whole log and installs a snapshot of itself.

Nothing new makes the others fall in line. The winner's generation and term leap by 2^24, and the ids of new replicas by 2^12, so every old replica looks
like one that was removed, and the usual paths destroy it. One rule had to be widened: a replica is also destroyed when *another* range, of a higher
generation, holds its first key. That covers ranges that split off in the lost history, and merges use it too.

**What thinking it through found.**
- *The best log can predate a split,* whose right half has moved on and is healthy. With the leap, the stale parent would override it. So a consent names
  the first newer range that its node holds within the span, and the winner stops there.
- *A surviving gateway can know of a commit whose record was lost.* A leader takes that for proof that it has been deposed, and turns the outcome
  away, for ever; and the gateway's number, by which all outcomes are forgotten, would never rise. A recovered range logs the outcome instead.

**What the simulator found.** Survivors heard of a merge from the directory and dropped the right range, while their logs of the left never got the entry: a gap. A node
that has the left now keeps the right until it applies the merge itself (`TestAnOverrideAmidMerges`).

**What it cannot do.** Each range loses its own tail, so transactions can be torn. Keys of which no survivor has a replica are lost, and [start again empty](bugs/k37-keys-with-no-survivor.md).
That includes what a stale parent held beyond the first newer range, and a range whose merge into one on other nodes was lost. Lost nodes that run where the survivors cannot hear them are a second cluster.

**Evidence.** `internal/sim/unsaferecovery_test.go`. When one survivor has every commit and the other lags, the full check of the history holds. When commits
are really lost, every record is settled and the replicas end up alike. In both, the three lost nodes then start at once, and fall in line.
