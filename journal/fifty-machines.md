# The main job on 50 machines

**Status:** a record of measurements on separate machines.

## The first cluster

**Questions.** Do 50 servers of four cores hold 100,000 transfers a second, with TLS and 200 million accounts? If not, which rate do they hold,
and where does the time go? Does a loss under TLS collapse when the clients have machines of their own? One machine has a sixth of those cores.
The cluster is those 50, and four load machines of four cores in each region. The build is a2d16f61, before any of this round's work on speed.

Every run passed the ledger's check. Making the ranges took 57 s, and loading the accounts 38 s. **No rate was held, and we had spoiled the test ourselves.**

| Pools | Offered, for 20 to 30 s | Achieved | Median, ms | p99, ms | CPU, µs | Connections opened |
| --- | --- | --- | --- | --- | --- | --- |
| growing | 40,000 | 37,719 | 176 | 46,006 | 2,040 | 209,941 |
| growing | 60,000 | 54,863 | 189 | 39,322 | 1,490 | 227,728 |
| growing | 80,000 | 53,212 | 4,735 | 36,700 | 1,760 | 1,344,807 |
| growing | 100,000 | 68,186 | 5,063 | 37,749 | | 965,825 |
| fixed | 20,000 | all | 136 | 698 | 3,284 | |
| fixed | 40,000 | all | 143 | 426 | 1,892 | 4,653 |
| fixed | 60,000 | 55,189 | 377 | 20,283 | 1,587 | 71,562 |
| fixed | 80,000 | 67,284 | 1,364 | 18,317 | 1,386 | 69,687 |
| fixed | 100,000 | 67,435 | 3,654 | 23,986 | | 99,951 |

**Watching took a quarter of the nodes' CPU.** A scrape of `/metrics` walked all 60,000 ranges once for each region, which took 0.4 s of CPU. Our sampler
scraped each second. Worse, each of the 20 load machines scraped every node at both ends of a step, which is eight seconds of CPU on every node
as its load begins. The earlier runs [at full size](full-size.md) had ten load machines, and so half of that. Nodes had always offered the cheap `?scope=node`,
which the benchmark now uses. But users scrape too, so a report now judges each set of replicas once, and not each range.

**The hosts were busy.** A server lost a median of 0.4 of its four cores, and a tenth of them lost 1.5 to 2.5. Which ones changed within a minute.
Some load machines lost 2.7 cores throughout, and their generators ran up to 27 s late. A quiet local read took 22 to 25 ms at the median.

We then cut us-east off at 30,000/s, with growing pools. The benchmark had already mistaken two silent seconds of one node for the loss, and
some load machines were already tens of seconds behind, so its verdict (missed, with a longest wait of 110 s) says little. The nodes' own counters show
the lost leases elected again within ten seconds, and 26,000 to 29,000 commits a second after that.

## The second cluster

**Question.** Without those scrapes, where does the time go at the highest rate that is held, and why are the slowest transfers slow? Nodes now name the stage and the
node that each slow statement waited for. We start 13 servers and six load machines in each region, measure for 20 s how much CPU the hosts take from each, and keep the best ten and four.
