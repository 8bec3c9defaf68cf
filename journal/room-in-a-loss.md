# Why two simulated losses passed only narrowly

**Status:** in use.

**Problem, and how we knew.** At a2d16f61, `TestLosingARegionUnderLoadEndsInNoCollapse` failed with 2 of the seeds 1 to 16, and
`TestSurvivorsOfALossAtThePeakGoOnCommitting` with 3. Any change of the code is another seed, so any change could turn them red.
We printed each pool's connections, dials and line, and each node's window and share for logins, second by second. The two had different causes.

## The first test: the gap between rounds of witnesses

Its backlog was gone after 8 s in every seed. It failed because p99 then stayed at 290 to 308 ms, where 300 is allowed. With one node in a region and us-east
gone, a commit from us-west waits 130 ms for its witnesses and 130 ms for a majority. A round of witnesses left only eight times in a trip, which added up to 16 ms.
That rule is meant for trips that an overload has made long, and these are long by distance.

| Seeds 1 to 16 | Failed | Normal after, s |
| --- | --- | --- |
| As it was | 2 | 8 to 16 |
| Attestations also on busy nodes, if the witnesses are over 125 ms away | 5 | 8 to 16 |
| 16 rounds in a trip | 0 | 7 to 14 |
| **32 rounds in a trip to far witnesses** | 0 | 7 to 9 |

With both changes of this entry, 24 of 24 seeds were normal within 9 s. With [another layout of messages](rolling-upgrades.md#lengths-and-a-requests-own-form), 14 of 14 passed, but three took 12 to 16 s:
us-central then runs at 90%, and its queues still lift one second's p99 to 300 ms now and then.

The cost falls on clusters with one or two nodes in a region. A busy node there sends up to 250 rounds a second, where it sent 60 to 200.

## The second test: lost connections

In the bad seeds a node lost up to 65 of its 109 connections in one second. Fewer than 256 calls waited for a leaseholder, and fewer than 32 for credits, so all were allowed to
wait for seconds, and their clients hung up. Those limits assume that a few logins are cheap. But logins were already queueing, and the pool took 10 s to grow back.
Meanwhile the transactions of healthy ranges had no connection. In two seeds the trouble began before the loss: logins without TLS had no share, and took up to 40% of a core.

| | Seeds | Failed | Commits a second, of 141 needed | Normal after, s, of 20 allowed |
| --- | --- | --- | --- | --- |
| As it was | 16 | 3 | 123 to 180 | 12 to 15 |
| Waiters are refused in time during a storm | 16 | 1 | 150 to 178 | 10 to 15 |
| That, and commits that wait for a lost node get `40003` at 750 ms | 16 | 2 | 150 to 176 | 12 to 16 |
| Refusals while logins are rationed, and a window of at most what ends in 500 ms | 16 | 0 | 161 to 181 | 11 to 16 |
| A share for logins without TLS | 36 | 1 | 158 to 179 | 11 to 16 |
| **That share, and refusals while logins are rationed** | 36 | 0 | 165 to 176 | 10 to 14 |

The last row was built, with "16 logins have waited within a second" as its sign. That also sees a client that is too slow to use its turns.

Logins without TLS [once lost their share](feedback-in-an-overload.md), because one that was given up cost 70% of a whole one. [Since then](login-storms.md) a storm waits in the kernel, where it costs nothing.

The simulator's clients still have the pools that [the benchmark's had](load-generator.md#pools-as-applications-have-them). With a trial copy of the mended pools, the second test
failed with 11 of 36 seeds before these two changes, and with none after.

**A wrong guess.** We took the 290 ms for look-ups of keys that had stayed on after the overload.
