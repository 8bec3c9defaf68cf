# A node that was sized as the manual says died when all its limits were reached at once

Status: fixed.

**How it showed.** A node had `--memory 1920MiB` and 2,560 MiB. A role read a table of 900 MB, left cursors open in what
statements may hold, and committed four transactions that were within their limit. The node ran out of memory, in 2 of 2
runs.

**Cause.** Each limit fitted the system by itself. But the store, the statements and a commit came to 137% of it. The
collector let garbage grow to half of the live heap whatever room there was. And a full store took half as much again as
it had asked for, because each thread's arena in the C heap keeps the most that it ever held.

**Fix.** The store is reckoned at half of `--memory`. Statements have at most a seventh of the rest, beside the six that
a commit may take. The collector works harder as the heap nears what is left. Under `ulimit`, which counts freed pages
too, all threads share one arena. Without that last part 1 run of 3 still died. With it 5 of 5 lived, at under 2,200 MiB.
A container's limit was not tried.

**Test.** `TestAllTheLimitsTogetherFitWhatTheSystemAllows` and `TestUnderUlimitAllThreadsShareTheCHeap` in
`server/node`.

**Cost.** None at the default `--memory`, a quarter of the machine, but for 3% less for transactions and connections on
small machines. With `--memory 24GiB` of 32, statements may hold 2.9 GiB, where they had 12.
