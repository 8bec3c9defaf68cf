# The gateway's cost is cold code and cold memory

Status: the trims are in use. **The aim was to halve the cost, and it was missed.** They save about a tenth of the time outside the kernel.

**Problem, and how we knew.** The client's protocol, SQL and the gateway took about 290 µs of a transfer and its read. In the model at 15,000/s, with TLS
and an ordinary role, 41772ea4 took 110, 133 and 101 µs for them, of 813 in all. That is the mean of two overloaded runs, whose cores waited 121 and 284 s for their host's.

All other figures here are from a shared machine with a load average of over 100. Counts are sound, and times are rough.

## What a transfer and its read do

These are of a2d16f61, from `perf` and from `ss`, at the gateway.

| | A transfer | A read |
| --- | --- | --- |
| System calls | 1 write, and 2 reads of which one finds nothing | the same |
| Wake-ups of its goroutine | 3: the request, the witnesses, the last answer | the same |
| Hand-overs between a reader and a session | none: they are one goroutine | none |
| Steps of the session, with and without a Describe | 23 or 16 | 5 or 4 |
| Allocations in SQL | 17, of 840 bytes | 2, of 168 bytes |
| Lines of its plans | 800, of which many are shared | 90 |
| Bare TCP acknowledgements that the node sends | 1 | 0.44 |

Both together run through at least 4,900 cache lines of code, which is 315 KB on 551 pages. A connection has about 440 lines of its own, and up to 12 KB of stack in use.
A core's second cache has 1 MB, and everything else that the node does passes through it between two transfers.

**The roofline.** Four system calls, TLS and the encoding of keys and rows come to 9 µs when all is hot. Two figures say more about what can be had.

- The kernel alone took 66 µs of a node's 295 for this work, and 57 of those were the two writes. On loopback a write also delivers the packet and wakes the client.
- The same code is nearly three times as fast when it runs all the time. A single node on one core took these medians, outside the kernel:

| Transfers a second | Read: until it waits | After | Transfer: until it waits | After | All, µs |
| --- | --- | --- | --- | --- | --- |
| 350, beside three other nodes | 66 | 19 | 162 | 28 | 274 |
| 3,000, alone | 20 | 9 | 54 | 13 | 95 |

About half of the samples follow a load from memory, and a third are at the start of a function or the target of a jump. No line of the profile has over 2%.

## What was built, and what each gains by itself

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A plan remembers who may run it; a checked plan's scope is not built again; settings are one pointer (f393653f, 5b4e61eb) | SQL for a transfer, hot, µs | 28.9; 28.6 | 23.0; 22.5 |
| | The same, with cold caches | 170; 172 | 160; 155 |
| | A read, with cold caches | 92; 93 | 83; 81 |
| | A node's time outside the kernel, three windows | 228; 176; 189 | 214; 166; 183 |
| One list of a connection's objects is fetched at each wake-up (37ed3b47) | The same windows | 214; 166; 183 | 205; 163; 175 |
| A quick answer carries its acknowledgement after a slow one (ff88a382) | Bare acknowledgements for a transfer and its read | 1.44 | 0.97 |
| A session is fetched after its wait for witnesses too | A read's work after that wait, µs | 19.5; 18.8; 18.2 | 17.9; 17.8; 16.4 |
| `statement_timeout` sets no timer until a statement waits | Allocations for a transfer | 46 | 24 |
| Gates that were never closed are found without a lock; hang-ups with one system call; a round's messages without allocating | not timed | | |

The windows are of 6 s, with the builds side by side on one core. A later run, on a machine so busy that the nodes refused work, had the list at +8%, -11% and +7%.
So its gain is not certain. **None of this was compared on a quiet machine.**

**Remembering rights weakens nothing,** because the check's reads of the catalog are still noted at each run. One check is now left out: asking the lease
a second time whether rights hold at the present. That is needless if the transaction's timestamp was taken for this very statement, or if the request's answers
count only once its commit has checked those reads. A routine still asks after 32 statements. `login_revoke_test.go` fails without either condition.

**The acknowledgement.** A commit across regions outlasts Linux's 40 ms, and the kernel then stops delaying acknowledgements on that connection. So the read that came
next drew a packet of its own. One `setsockopt` after a slow batch undoes that. The transfer's own bare acknowledgement cannot be avoided.

**Allocations.** `TestATransferAllocatesLittle` now runs as an ordinary role, within the bounds that were the superuser's. The least of five to seven rounds was 70 for the standard
transfer, 144 to 147 for `--function`, 153 one by one, and 138 to 149 for the mixed ledger. The bounds are 75, 145, 165 and 150, so none could be tightened, and that of
`--function` failed in two of four runs of three to six rounds, on the busy machine. The test itself tries twenty. Copies of arrived messages are the largest part.
That did not last. One by one, a role then failed its twenty rounds in four runs, whose least were 171 to 201. So the four old bounds are the superuser's again,
and a role has two of its own: 85 for the standard transfer, and 230 one by one. As the superuser, the latter passed in three runs of three, but only in its seventh or eighth round.

## What failed

| Tried | CPU, as a share of the same without it | |
| --- | --- | --- |
| The program's text on huge pages, in a real node | 1.02; 1.00, and 1.05; 1.01 with its constants | The earlier test had not emptied the cache of code's addresses. This one agrees with it. |
| Loading a transfer's 3,400 lines of code before it runs | saved 18 µs, and cost 20 | |
| Fetching all that a plan, a connection and the engine point to, found by reflection | 0.97; 0.91 of the time outside the kernel | [The patch](results/gateway-reflected-lists.patch) is for 8fb33b00. Only the connection's part was kept, in a safer form. |
| A profile-guided build, from the profile of real nodes | 1.04; 1.02; 0.99 | |
| Go's linker, changed to put the 3,600 hot functions together | 0.93; 0.96; 0.93, then 1.00; 0.96; 0.94, then 0.98; 0.97; 1.00 | [The patch](results/gateway-ordered-linker.patch). It gains about 4% of a whole node, and `go build` cannot use it. A random order costs 8%. |

**Gathering, again.** [The first attempt](gathering.md) needed an epoll of our own. This time only transfers were held back, until the witnesses' round or the node's beat,
so that they ran back to back. The model changed its variant every 400 ms ([the patch](results/gateway-batching.patch) is for 41772ea4). These are µs for all nodes, on 32 cores of their own:

| Variant | First run | Second run |
| --- | --- | --- |
| Unchanged | 823 | 794 |
| Transfers start after the witnesses' round | 820 | 785 |
| Transfers start with the beat | 815 | 792 |
| Both | 807 | 801 |
| Sockets are read and written without telling Go's scheduler | 810 | 796 |

A third run collapsed while its cores waited 646 s for the host's. No variant gains 2%. But the cores were over 80% full, and full cores make batches by themselves.
We did not try them at 60%.

## Wrong guesses

- **That a fifth less work is a fifth less time.** The first change cut the hot loop by 21%, and a real node's time by 5%. Repeats are what it removed, and a repeat is nearly free.
- **That the order of functions was worth a fifth.** A random order first seemed to cost 22%. But two of the three nodes in that test ran one file, and so shared its lines
  in the cache. Builds that are compared side by side must each have a file of their own.

## What stands in the way

Of the 295 µs above, the kernel has 66, the transaction and its routing 82, the session's rules 75, TLS and the protocol 40, and the executor 30.

- A path for repeated batches that skips the session's rules could save about 40 by our estimate, which is 4% of the model. It would be [a second copy of those rules](repeated-batches.md), so we did not build it.
- A transfer wakes once only to send its last prepare, after the witnesses have answered. The task that hears them could send it. We estimate 10 µs.
- A read still goes to a shard's worker and back, also on its own node. That is a tenth of the reads when a region has ten nodes.
- The last 20 entries cost a real node 2.5% of its CPU, two thirds of that in the store. We left them.

## A second look, by function

We came back to decide whether to compile repeated batches, or to serve connections from a few workers. This is b611df48 on five nodes of one core at 5,000/s, with TLS and an ordinary role,
on a busy machine. The connections' goroutines took 274 µs of 775. Time in Go's runtime and in libraries counts for the package that called them.

| What | µs | What a compiled batch, or a loop of workers, could leave |
| --- | --- | --- |
| The kernel: two writes, and four reads of which two find nothing | 56 | 50. A third of a write is waking the client. |
| The session's rules, with the catalog's reads and the gates | 50 | 25 to 30. Parameters, rows, gates, the commit and what others see of a session remain. |
| Fetching memory ahead | 28 | 20 |
| The executor, with types and keys | 28 | The same, unless its checks were written twice |
| TLS and the protocol | 20 | 17 |
| Waits and wake-ups | 11 | 5 |
| The transaction, routing, the directory, encoding and admission | 56 | The same |
| Clocks, meters and the rest | 25 | 22 |

The last column is an estimate. So all of it together is about 50 µs, or 7% of the model, and a compiled batch alone 3%. **We built neither.** A batch goes cold during its trip,
whichever goroutine runs it. And a pool hands out the connection that has just come back, so a batch already begins on warm memory.

The nodes then changed between these variants every 200 ms for seven minutes, at 5,400/s. Each figure is from 1,660 slots, and good to 0.3%.

| Variant | A node's CPU, as a share of the same without it |
| --- | --- |
| The same again, as a control | 0.998 |
| All hints to fetch memory are `PREFETCHNTA`, so that data would not push code out of the second cache | 1.004 |
| No stack is fetched | 1.012 |
| Nothing of a connection or a session is fetched | 1.022 |
| A connection yields before it writes, so that the writes come together | 1.002 |

What did go was work that no transfer asks for.

| Change | Share of a node's CPU before | After |
| --- | --- | --- |
| The cores' times are read from an open `/proc/stat`, and only the node's own are parsed (47344866) | 0.95% | 0.1% |
| The look at every replica's voters, on the five oldest nodes, fetches ahead | 0.41% | 0.1% |

The figures after are from one overloaded run. Fetching ahead in the sample of slow statements, which takes 0.3 to 0.6%, gained nothing: Go's check for nil loads each session first.

Two things were found and left. A node that has been idle gives its free pages back, and its live heap then stays on small pages until the kernel has joined them again. Joining them
by hand on two nodes of five saved about 2% of their CPU, which was near the noise. And reading the last 20 entries takes 200 µs, since it seeks in every sorted run.

**The test of allocations** counted logins, and the first use of each session and range. It now opens its connections first, sends one round without counting, and runs its six shapes
side by side. Its bounds are the same. At a load average of 400 it then took 118 s in place of 333. Five shapes passed in their first or second round. The standard transfer passed in its fifth,
as it takes 55 to 84 allocations against its bound of 75, probably by how many of its commits have attestations.

## Five nodes beside cb830dda

Each pair ran at the same time on a very busy machine, with TLS, today's client and 100,000 accounts, in steps of 10 s. The first two pairs of a row had four cores each, and the third shared eight.
The newer builds were b611df48, and then two with the changes above. Every run passed the ledger's check. We left out the steps in which both builds stalled. **No peak was measured.**

| Ledger; rates | CPU of cb830dda, µs | Of the newer build | Median of cb830dda, ms | Of the newer build |
| --- | --- | --- | --- | --- |
| Standard; 1,000, 1,200 | 2,430; 2,076 | 2,542; 1,949 | 124; 119 | 123; 128 |
| `--schema mixed`; 1,200, 900, 800 | 2,242; 2,599; 2,910 | 1,904; 2,872; 2,976 | 123; 120; 125 | 160; 118; 111 |
| `--function`; 700, 500, 500 | 3,628; 3,511; 3,775 | 3,680; 4,139; 4,564 | 349; 300; 458 | 335; 316; 292 |

The first two rows are equal within the noise. `--function` waits no longer, but took 1 to 21% more CPU on cores that were far from full. It sent 15 to 45% more frames, and its witnesses cost twice as much.
The likely cause is that a round to witnesses in other regions now leaves every 4 ms, and not eight times in a trip. That was done for the wait while a region is away, so we left it.
