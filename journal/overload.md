# Overload: a rate at the gateway, steered by the queues

Status: replaced by [credits from the leaseholders](credits.md) in e02b764. This design can be checked out at eb4638d.

**Problem.** Offered more than it could take, the first version collapsed. Clients timed out after a second and sent everything again, and 12,000/s offered
gave 2,700 to 7,700. A region's failure did the same to a cluster at 70% of its peak, since for three seconds a third of all transfers wait, and are sent again.

All figures are of `regionfast bench ledger --ranges 60000 --memory 4GiB`, one run each. [The first version's results](results/first-version.md) have the final ones.

## What was tried

| | Result |
| --- | --- |
| Refusing at once | Clients came back within 100 ms, 130,000 to 320,000 times in ten seconds. 13,000/s offered gave 7,400 to 9,400 |
| A limit on the transactions under way, cut while queues are long, with a wait of 300 ms for room (until 9fcbda7) | 18,000/s gave 10,600 in one run, and 12,000/s only 7,300 in another. On 14 cores, 12,000/s gave 4,436, and 205,535 attempts met silence |
| A rate, with newcomers given turns up to 250 ms ahead | In the model of `admission_test.go`: 73% of capacity, and queues of 410 ms |
| **A rate, with no turns: a newcomer asks four times** | On 14 cores, 14,000/s gave 10,218, and 25,221 met silence. Transfers had become a third cheaper meanwhile |

**Why a count fails.** After a failure thousands of transactions wait for an election, and cost nothing. They filled the limit, which fell to 200 while the elections
made queues, and then took three seconds to grow back. So those that could have committed were refused: 42,883 times at 5,000/s.

**Why turns fail.** A line of 250 ms is 250 ms more before a change of the rate has any effect, and the controller swings.

**The gains** are those of PIE (RFC 8033) for a delay of 150 ms, chosen in the model at 1.2, 2 and 4 times capacity, with and without pauses for collection.
A fixed step upwards while the queue is empty either swung (queues of 142 ms) or took over ten seconds to recover (82% of capacity); a step that grows the longer the queue stays empty gives 100% and 21 ms.

**Wrong guess: to cut at once by a quarter.** Near the peak a collection of 250 ms was enough to start the limiter, and the cut then made 41,182 refusals in 40 s at 12,500/s, where the count had made 2,078 at 13,000/s.
It now starts at the rate that it finds, after 400 ms.

**Elections are not overload.** At 25 nodes their queues cut the successors' rate to the floor, below what those had been taking with ease, and every range had taken a write after 3.9 to 5.3 s, against 2.8 s with
no limiter at all. So the rate stays above the last one that made no queue, which is believed less each second that the queue lasts.

## What else fed the collapse

- **Page faults.** Waiting connections double the live heap, and the collector then wanted four times that again. In the seconds after a failure the kernel spent a seventh of the nodes'
  CPU clearing huge pages. Garbage is now limited to a quarter of `--memory`.
- **A second admission.** A transaction that guessed wrong was admitted again, so it could wait twice and be refused with its work half done.
- **The elections themselves,** which now wake only the successor: see [failover](failover.md).

**Left as it is: limiters are not fair to each other.** A node whose shards the others keep busy holds back only its own clients. After every one of five small machines had lost power at 70% of their peak,
the merchant's node let about ten commits a second through, and one of its clients waited 161 s. Sharing the signal by gossip would also let one sick node slow all the rest.

## One node that is flooded

A gateway sees only its own queues. Where every node holds every range that is enough, but among 150 one leaseholder can drown alone. So a shard whose
thousands of messages have waited over 200 ms for four seconds refuses new prepares itself (`kv/replica/flood.go`). At first the wait alone was enough, and
loading 40 million accounts then failed with 53000. It comes last because the transaction's other ranges have worked in vain by then.
