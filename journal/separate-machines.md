# What five separate machines showed

Status: a record of measurements. This entry dates from 839ff4f.

The figures are in [the first version's results](results/first-version.md#separate-machines). One machine of 32 cores had hidden most of this, by lending any node all the CPU that it wanted for a moment, and by short runs.

## Five minutes in, every node slowed down
The search for the peak kept failing at lower and lower rates. We blamed the hosts, which did steal CPU; but all five nodes had gone from 1.5 cores to 2.0 in the same 20 s. Versions had become old enough to collect,
and that took 38% of the CPU. [Blocks say whether they hold garbage](storage-tuning.md#collecting-old-versions), but scattered updates put a little into nearly every block of `accounts`, and each quiet row beside it cost a seek through all levels.
The step past one row already leads to the next, so now it seeks only when that is not so.

| | Before | After (faedcf4) |
| --- | --- | --- |
| `BenchmarkCollectAmongQuietRows`, three runs, ns a row | 1,887, 1,909, 1,783 | 462, 443, 348 |
| Collecting, in one profile at 2,991 transfers/s | 38% | 2% |
| CPU a transfer at that rate, once it has begun, by the minute | 3.03 ms | 2.27, 2.68, 2.16 (1.93 to 2.00 until then) |

The profile after is of another moment and flatters; compactions were 28% of it. **A run of under six minutes still understates the cost of a transfer,** by a tenth to a third.

## BBR holds a link still
p99.9 was high on an idle-looking cluster. These machines use BBR, which shrinks a connection's window to four packets now and then to measure the round trip: it was so in 98 of 8,000 looks at the busy links.
That is the very percent that p99 is made of. Steps of 10 to 60 s, not alternated, so the hosts' noise is in them too:

| | Transfers/s | p99.9, ms |
| --- | --- | --- |
| BBR | 2,800 to 3,500 | 331, 241, 282, 271, 333, 348, 220, 300 |
| CUBIC, and no slow start after idleness | 3,300 to 4,700 | 309, 211, 190, 180, 238, 202 |

Nodes do not choose for themselves, since BBR is the better one on a link that loses packets. It is a line in the operator's guide.

## The successor needs twice the room
us-central takes all of us-east's leases, being nearest, and all of its clients for the same reason. So 70% of a peak that CPU sets is well over 100% there. One loss in five took 23 s, with half of that machine's cores stolen
just before; the other three regions' clients were hurt far less. Spreading the leases over two regions would help, and would cost those ranges a longer trip. It has not been tried.

## Everything loses power
At 1,200 transfers/s the nodes served again 11 s after the loss, and then sat idle: *the load generators* had collapsed. Each had 20,000 connections half open, and was so busy that all timed out.
They now open 100 a core at a time. With that mended, and at 2,300/s, it was the nodes' turn:

| Build | After the loss |
| --- | --- |
| faedcf4 | half the ranges had no lease after 100 s, and more all the time; [waiting calls took the CPU](bugs.md#waiting-for-ranges-kept-them-from-coming-back). Well again within a minute of the load's being stopped. Not checked |
| faedcf4 again | it crawled for 45 s, with up to 34,000 goroutines in a node, and recovered. The check was spoiled (below) |
| 3dbe6a4, twice in one run | commits again after 9 and 12 s; at most 285 ranges lost their lease in the three nodes that we looked at; waiting was 5 to 13% of the CPU, not 42 to 59. Every answer was right |

Two against two proves little. And the backlog still drains badly: the first had not gone when the second loss came 95 s later, and the second took 65 s. One node, that of the merchant, let about ten commits a second through its own gateway
while the others kept its shards busy, and clients stay with a node that says `53000`. So one transfer waited 161 s. **The gates are not fair to each other.**

## A false alarm
One check found ten wrong answers: transfers that were there though never committed, and reads that saw them early. A run that had been interrupted had used the same `--run`, and so the same keys. The rows' times showed it:
all four were written two minutes before. `bench` now refuses a number that has been used.

## What 150 machines would ask (calculated)
Here a frame held six or seven messages. With 150 nodes a gateway has 149 peers, and some 24 of a transfer's messages would travel alone: about 15,000 packets a second from each machine at 50,000 transfers/s, and twice that from the merchant's
leaseholder. [The pause that fills frames](filling-frames.md) does little at 200 messages a second on a link. That is the first thing to measure at size. The hot row itself is not the worry: with one in every transfer, at 4,000/s, its node used 1.5 cores.
