# A commit's own leaseholders are its witnesses

Status: in use. The code is `kv/route/attesters.go`, and `CanAttest` in `cluster/clock/attest.go`.

**Problem, and how we knew.** On [50 machines](fifty-machines.md) a local transfer from us-central took 80 ms at the median, and its majority is 40 ms away.
The model, whose nodes are 0.1 ms apart, takes 54 to 62 ms. We added up the path, with the 3 ms that a round trip took inside a region there.

| Step, by calculation | ms |
| --- | --- |
| The client's round trip | 3 |
| **The round of witnesses, with two waits for a tick** | 5 to 7 |
| The round trip to the leaseholders, with two more | 5 to 7 |
| Three waits for a beat. The slowest of three participants counts, so each is about 0.8 of a period | 6 to 10 |
| Two syncs, the leader's and the follower's | 2 to 4 |
| The trip to the majority | 40 |
| In all | 61 to 71 |

The rest is queueing: nodes there waited 2 to 12 ms for a core. A local commit [holds one prepare back](stopped-clocks.md) until its witnesses have answered,
and all its prepares are near, so nothing hides that round.

## The rule

It is that of [attestations](attestations.md), without their extra records. If two of a commit's leaseholders are in its region, and on two other machines,
their prepares name those processes. Only the named process accepts such a prepare, and it does so above all that it takes to be past. The commit
has the highest of its records' timestamps, so it is above three machines' readings, all taken after the request was read. A refusal is still believed only after a round.

- The gateway learns where its neighbours run from their answers to searches. It passes over one whose `Latest` was over 5 ms ahead, since the commit would wait that out.
- The mark belongs to a key, and not to a node. So a copy that follows a lease or a split is still marked, and another leaseholder refuses it.
- Such a refusal would cost a failover one more attempt. So a call that is late asks for a round, and its later copies carry that time in place of the mark.
- Leaseholders in other regions do not attest. Their `Latest` is another, and their trip hides the round anyway.

**How often.** A transfer has three participants. If leases are spread evenly, two distinct other nodes are among them 94% of the time with ten nodes
a region, and 44% with three. Such a commit also wakes its session once less.

**What it gains** was not measured by itself. [With the changes to the beat](longer-beats.md#what-it-gains), the model's local median fell by about 3 ms. On 50 machines it did not fall.
