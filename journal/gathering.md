# Taking a busy node's input in batches

Status: **gathering was removed, because it did not raise the peak.** ef833857 has its code, in `network/poll`, `kv/replica/beat` and
`server/node/tempo.go`. Fetching a session's memory (`warm.go` in `sql` and `kv/route`) and reusing a transaction's are still in use.

A node whose cores were 65% full left what arrived in its sockets, and [the beat](the-beat.md) took each kind of input in a batch.
That was to halve the cost of the client protocol, SQL, the gateway, the transport and the scheduler.

## The decision

ef833857 ran with gathering and without it, alternately, three times each, on a quiet machine of 32 cores. The clusters were young,
and every run passed the ledger's check. Figures are in the order of the runs.

```sh
regionfast bench ledger --cores-per-region 2 --ranges 60000 --memory 3GiB --rate 10000,12000,14000,16000 --duration 12s --warm-up 2s
```

| Offered | Gathering | CPU, µs | Busy, % | p50, ms | p99, ms | Local median in us-central, ms | A quiet read's median, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | without | 695; 645; 616 | 69; 64; 62 | 84; 80; 79 | 202; 189; 165 | 53; 51; 50 | 0.9; 0.8; 0.7 |
| | with | 620; 612; 609 | 62; 61; 61 | 82; 80; 80 | 168; 165; 163 | 52; 50; 51 | 3.3; 1.0; 1.6 |
| 12,000 | without | 578; 576; 570 | 69; 69; 68 | 82; 82; 81 | 168; 221; 171 | 53; 52; 52 | 0.9; 0.9; 0.8 |
| | with | 532; 526; 529 | 64; 63; 63 | 84; 84; 83 | 243; 221; 170 | 53; 53; 53 | 3.9; 3.9; 3.8 |
| 14,000 | without | 535; 546; 528 | 74; 76; 74 | 85; 87; 85 | 363; 387; 323 | 54; 55; 55 | 1.1; 1.2; 1.0 |
| | with | 535; 495; 521 | 75; 69; 73 | 104; 88; 90 | 982; 269; 314 | 61; 56; 58 | 5.6; 4.6; 5.0 |
| 16,000 | without | 550; 542; 527 | 88; 86; 85 | 114; 129; 111 | 1,358; 1,233; 645 | 82; 119; 78 | 3.3; 2.8; 2.1 |
| | with | 542; 518; 542 | 87; 82; 86 | 163; 122; 164 | 1,368; 831; 1,249 | 451; 106; 135 | 10.2; 7.3; 9.9 |

By the medians, gathering saved 5%, 8%, 3% and nothing of the CPU. So it saved CPU only while there was some to spare. Each
variant held three of its twelve steps, and neither held 14,000/s. Near the peak a read took four to five times as long.

Users pay for the cores that the peak needs, so we removed it, with about 1,100 lines and an epoll of our own. The price is those few
percent of CPU at middling loads. It may be more for `--fee` and for statements that are sent one by one, where the runs below
gained most, and which we did not run again. The rest of this entry describes the work as it was while gathering was in use.

## Against the build before

These are from eight cores of a shared machine, with 100,000 accounts and 1,000 ranges. Every run passed the ledger's check.
In the first five rows two clusters took turns every 4 s, and their nodes shared the cores with the load. In the others the builds took turns, with steps of 7 s.

| | CPU before, µs | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 4,000/s | 1,059 | 1,041 | 165 | 170 |
| 6,000/s | 819; 822; 811; 780 | 789; 777; 784; 758 | 273; 214; 206; 207 | 198; 188; 185; 180 |
| 7,000/s | 1,022; 704 | 688; 711 | 7,381; 193 | 280; 218 |
| `--function --uniform`, 4,700/s | 1,008; 1,062; 1,124 | 962; 1,026; 1,042 | 264; 291; 323 | 270; 266; 281 |
| `--one-by-one --for-update --uniform`, 2,800/s | 1,646; 1,606; 1,658 | 1,503; 1,579; 1,514 | 529; 526; 498 | 556; 536; 527 |
| One core a node, 5,500/s | 618; 678 | 610; 600 | 166; 187 | 170; 180 |
| One core a node, 7,500/s | 525; 566 | 541; 507 | 187; 363 | 525; 549 |
| One core a node, 5,000/s, with us-east cut off | 677 | 690 | 3,240 | 3,674 |

Another run with one core a node overloaded both builds. Two earlier pairs near the peak also had a longer tail, so **a node of one core does not gather.**
We did not find the cause. Its sync keeps its only processor, so its clients cannot run meanwhile.

## Why our stages cost more than the model's

Those stages took about 250 µs of a transfer's 500, and their floor is 16. A profile by function or by line has no peak. So we timed
SQL alone for a transfer, in µs, on a shared machine:

| The session | The code | |
| --- | --- | --- |
| The same one again | hot | 11 to 18 |
| One of 600 | hot | 21 to 30 |
| One of 600 | after a sleep of 0.5 ms | 36 to 58 |
| One of 600 | after a walk through 64 MiB | 130 to 175 |

The second run after either is hot again. On these machines a random read takes 16 ns within 512 KiB, and 150 within 8 MiB, so the third
cache is of no use. That makes two causes. Code is cold after each sleep, and each session's memory is always cold.

## How it was measured

Two equal steps of one cluster differed by up to a fifth, as the host's load changed. So an experimental build changed between
its variants every 160 ms, on all nodes at once, and each node logged its CPU for each slot. A figure is the mean of the slots between the
10th and the 70th percentile, which leaves out flushes and collections. Equal variants still differ by about 10 µs.
Each figure is **one run** of a young cluster, in µs for a transfer and its read. Every run passed the ledger's check. That build was not kept.

**Its "before" flatters gathering.** It kept sockets in our epoll with the gate open, which we later found to cost up to 25 µs a request more than Go's poller
(see the end). That matters most where cores are idle, and for statements that are sent one by one. So the next section ranks the variants soundly, but its
gains over "before" are upper bounds. `--fee`, the mixed ledger and 25 nodes have not been measured against the build before.

## Gathering, by itself

On a quiet machine of 32 cores, two clusters at a time, with two cores a region:

| | Period, ms | Before | All input once a beat | Twice | **Peers, then clients during the sync** |
| --- | --- | --- | --- | --- | --- |
| Standard, 16,000/s, cores 88% full | 4 | 567 | 532 | 543 | 534 |
| The same, overloaded | 8 | 591 | 585 | 583 | 584 |
| `--function --uniform`, 11,000/s | 6 | 680 | 559 | 587 | 568 |
| `--one-by-one --for-update --uniform`, 6,000/s | 6 | 1,239 | 852 | 995 | 908 |
| 25 nodes, 7,000/s | 8 | 1,272 | 1,165 | | |
| The same, and frames within a region wait too | 8 | | 1,121 | 1,160 | 1,123 |

With one core a region, at 7,000/s on the shared machine, the first two columns were 495 and 438, and with a period of 4 ms, 527 and 471.

We chose the last column, and read the peers again after the sync. It costs as little as the cheapest. With all input at the start, a
prepare waits for a sync that it does not need, and the local median was 1 to 7 ms longer than with two gatherings.
On 25 nodes a transfer takes 5.2 frames in place of 7.7, and 5 wake-ups in place of 10.

**The price is time.** A quiet local read took 4 to 9 ms in place of 1, and on 25 nodes 15 in place of 4.5. A local transfer's median rose by 2 to 9 ms, or by 15 to 50
if it is sent one by one. So a node gathers only while its cores are well filled. We did not measure what it costs a hot row that interactive transactions lock.

**Wrong guess: that this would raise the peak.** Full cores make batches by themselves. At 12,000/s on five cores a transfer took 445 µs with gathering, and 437 without.
The gain is largest where cores are idle at the peak, as with `--fee`. With four cores a region, this and the next change together gave:

| `--fee`, in steps of 5 s | CPU before, µs | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 22,000/s | 674 | 529 | 542 | 240 |
| 28,000/s | 624 | 517 | 1,818 | 467 |

**A goroutine still serves each connection.** In a batch, a transfer takes 4 µs to decode, 29 in SQL, 11 to send, 11 to announce its outcome, 6 to finish, and 14 to
write. So a loop in place of the goroutines has little left to save, and any statement may block.

## Fetching a session's memory

A session now asks for its memory when it wakes, some 30 KB with its stack. It also keeps its last twelve named statements beside their map.

| Gathering, one core a region | Nothing | `PREFETCHT1` | **`PREFETCHT0`** | Plain loads |
| --- | --- | --- | --- | --- |
| Only the shards fetch ahead | | 469, 440 | 453, 447 | 476, 455 |
| Sessions do too | | 451, 444 | **431, 422** | 449, 451 |
| SQL alone, for a transfer and a read | 42, 35, 36 | 35, 34, 31 | 34, 30, 27 | 35, 29, 26 |

Other programs disturbed the second run. On the quiet machine the same change gave 577 against 561, 574 against 572 with `--function`, 997 against 932 one by one,
and 1,145 against 1,136 on 25 nodes.

At first it gained nothing, and we nearly removed it. The processor seems to drop many `PREFETCHT1` in a row. A hundred dependent reads within
16 KiB of cold memory took 14.5 µs unaided, 4.7 after those hints, 2.3 after `PREFETCHT0`, and 1.1 after plain loads. But loads stall on scattered objects.

## Reusing a transaction's memory

A one-shot transaction's `Txn` goes back to a pool, unless it had locks, an errand or a group. The two of a transfer and its read were 2.3 KB, a tenth of all
bytes that it allocates, and 0.65% of its CPU. That was not timed alone.

## What gained nothing

None of these was committed.

| Tried | With | Without |
| --- | --- | --- |
| The program's text on huge pages, by `MADV_COLLAPSE`: cold SQL | 170, 170 | 174, 147 |
| A profile-guided build: cold SQL | 161, 176 | 146, 131 |
| The same: hot SQL | 18.8, 18.3 | 17.9, 17.5 |
| All of a batch's reads, then all its SQL, then all its writes | 446, 476, 567 | 457, 468, 561 |
| A worker that wakes lets the other goroutines go first | 432, 470, 573 | 446, 476, 561 |
| Waiting 4 or 8 ms for a second worker, and not 0.5 | 528, 1,127 | 534, 1,123 |

**At first all sockets stayed in our epoll,** with its gate open when the node did not gather (4e9f124e). But the goroutine that passes an event on makes Go wake a
second thread. One client that repeated `SELECT 1` then cost its node 45 and 48 µs a statement, against 20 and 23 before. Now sockets move only while the node gathers.

A test found one fault before it was in use. Linux does not report again what a nested epoll already had when it is enabled, so the gate now empties the epoll as it opens.

## What to do next

- SQL is now within twice its hot cost, so it must do less. [A compiled batch](repeated-batches.md) saved 14 µs. A session is 7 KB, and copies its settings
  several times for each statement.
- Writes to sockets take about 50 µs. On one machine a third of that is waking the client or the relay.
- Copies of arrived messages are 6 KB a transfer. Followers keep pointers into them, so they cannot be reused as they are. Replies could be, but are few of those bytes.
- A node of 25 sent 280 frames a second for pings and the time, beside 800 for transfers. Each wakes its receiver, and none can wait for a beat.
