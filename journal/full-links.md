# A link that live traffic fills

Status: in use. This entry dates from cb0edac.

**Problem, and how we knew.** Catching up can make way, but live traffic cannot. When a second region is lost while one is catching up, one node leads three
regions' ranges, and its links, which were half full, must carry half as much again, thousands of elections, and everything that waited. With links capped at twice
the live traffic, it took 21 and 22 s until every range had taken a write. Behind a queue of over a second clients send each
transfer again, and every copy is prepared and aborted.

The runs are `bench return --second-loss REGION`, after 30 or 45 s away, on eight cores, with ranges and rate cut in the same proportion, so that the test's own write to every
range weighs as much against the cap as it does at full size. [The benchmarks](results/first-version.md#a-region-returns) have later runs. Each figure is one run.

| us-west is lost: 30,000 ranges, 1,000/s | Every range written after |
| --- | --- |
| Before | 21 and 22 s with 6,000 ranges at 500/s; not within 64 s with 60,000 at 1,000/s |
| **Frames are compressed while the link is full** | 6.4, 5.1 s; 10.5 at 15,000 ranges and 500/s |
| ... and gather for 20 ms behind a long queue, so as to shrink more | 12.3 s |

| us-central, which had us-east's leases too, is lost: 15,000 ranges, 500/s | Cap, MB/s | Every range written after |
| --- | --- | --- |
| With compression | | 21.6 s |
| **Slow followers no longer unpace one that is behind** | 0.77 | 18.6 s; 19.2 in another |
| **An urgent flow allows itself 30 ms of queue, not 150** | 0.84 | 13.7 s |
| ... and frames gather for 25 ms | 0.87 | 11.5 s |
| ... or leaders send fewer heartbeats over a link with a queue | 0.85 | 13.5 s |
| ... or both | 0.72 | 17.6 s |

The cap follows the live traffic that each run measures, and explains those last four as well as the changes do. So neither gathering nor fewer heartbeats was kept, and the
gain from the gentler urgent flow is not established. It stays because 150 ms of queue on every link to a node is what makes that node's admission turn its clients away.
Commit `4c1bbdb` has gathering, and a switch for no compression.

**The choice** is `network/transport/compress.go`: zstd at its fastest, one frame at a time, and only for a burst of over 32 KiB or while the receiver says that the link is full. Live
traffic shrinks to about a half (0.40 to 0.20 MB/s on one link; 2.0 to 2.6 times with full frames). What is left is mostly random ids. Doing it always would halve the bytes
between regions, for about 6% more CPU; CPU is what this database is short of.

**What failed.** The first trigger was one acknowledgement 40 ms late. A collection is enough for that, so on a busy machine with open links compression was always on, and took CPU
just when there was none. Now every frame for 200 ms must be late, which the receiver works out from their stamps.

**Left open.** The second case still misses 10 s, and where the CPU fills up as well, any second loss can collapse. A gateway learns of a full link from pings, which see a router's quarter of a second and not the seconds that wait in
sockets, and it cannot tell that a transfer is the copy of one that is still on its way. Compression under TLS tells someone who can both send transactions and watch a
link how well their bytes compress beside other people's; it happens only in those moments, in frames that mix many clients.
