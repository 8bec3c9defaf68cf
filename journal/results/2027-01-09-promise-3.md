# Where promise 3 is still missed, at fc9ab64e

These runs looked for causes, and changed nothing. They had counters compiled in, and ran on a quiet machine of 32 cores unless a row says otherwise.
Each row is one run. Every ledger passed its check.

## On 25 small nodes

This is [the command under TLS](../login-storms.md), with 25 s of load, or 20 s in the third row, and no wait for the region's return.

| Nodes | Longest wait, s | Every range written, s |
| --- | --- | --- |
| fc9ab64e, under TLS and a profile | 25.4 | never |
| fc9ab64e, **without TLS** | 13.9 | 14.3 |
| 5e2a1ea6, without TLS or counters | 9.7 | 10.3 |
| The same, in turn with the next | 8.9 | 9.3 |
| d7a548f1, without TLS or counters | 8.3 | 8.7 |

**Even without TLS, this load leaves about a second to spare at best.** We suspected from the second row that the newer build was worse, and the last two rows
do not bear that out. The counters or the host may have slowed the first two runs, from which the figures below come.

us-central serves two regions' clients. In 10 s it must commit 6,000 transfers of the sweep and 10,000 of the load. Its best second had 1,934 under TLS and
2,272 without, and it was below 1,300 for the first six seconds of both runs. Without TLS it had done about 10,000 after 10 s. Europe's backlog was gone after 11 s in both.
A backlog that waits for connections is not served in order, so some transfer waits for about as long as all of it lasts.

TLS adds to that in two ways. Up to 3,000 key exchanges a second come just as the elections begin, and logins took 23% of the survivors' CPU in nine seconds.
Later, 200 to 1,000 writes a second took over 900 ms, and the nodes did 600 to 1,200 key exchanges a second. So the pools hardly grew.

Left to try: moving a share of the lost region's clients to regions whose backlog is gone. The windows of us-central also grew from 300 to 570 while it committed no more.

## Serial ids after a theft of CPU

Busy loops ran on every core for the first 12 s of [the serial command](../cold-starts-of-serial-ids.md), and us-east was cut off at 30 or 33 s.
Where we counted, the nodes got at most a tenth of their cores meanwhile, so they all but stopped. The backlog was then some 40,000 transfers.

| Run | Commits a second before the cut, once they had recovered | Longest wait, s |
| --- | --- | --- |
| 2,500 a second | not counted | 46.5 |
| 3,000 a second on that cluster afterwards, with no theft | the load | 3.7, and the verdict was met |
| 3,000 a second | 3,800 to 4,400, without those of us-east | 32.2 |
| The same, beside two runs of `verify` on other cores | 3,500 to 4,200 | 49.1, and 629 were unfinished |
| The same again | 4,100 to 5,500 | 37.7 |
| 1,200 a second on six crowded cores, a theft of 10 s, and no cut | 2,600 to 3,100 | about 16; normal after 17 s |

**We looked for the old loops, and found none.** After the theft, at most 21 transfers a second were shipped, and before the cut there was about one miss for five commits or fewer.
But the backlog drains slowly, at 500 to 2,500 a second. Two things go with that, and neither was tried by itself:

- The nodes refuse 16,000 to 18,000 transactions a second meanwhile.
- All leases had lapsed, and two nodes won 70 to 93% of them. They went home at about 100 a second, which took over 16 s.

## `regionfast verify --with all --seed 8211766`

| Machine | Every range, and a schema change, took a write after, s |
| --- | --- |
| Six crowded cores | **16.0, which breaks promise 3;** 5.3 |
| Six cores of the quiet one | 9.8; 3.9 |

[A rewrite holds the turn](../bugs/new-schema-change-slow-after-a-loss.md#a-rewrite-held-the-turn-too).
