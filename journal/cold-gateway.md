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
