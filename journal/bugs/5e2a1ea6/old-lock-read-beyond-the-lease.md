# A lock that had waited long read beyond the lease

Status: fixed. Seed 930077975 found it at fc9ab64e, as the one failure in 100,000. 5e2a1ea6 has the same code.

**How it showed.** The simulator saw a deposed leader serve 517 ms into its successor's lease. That ended the run, so no client's answer was judged.

**Cause.** A lock whose rows may have been collected moves to the highest timestamp that its range has used. This leader had been cut off just after its
election, and started only when the held acknowledgements arrived. So that timestamp was the present, and its lease had ended. A check further down covers the rows'
own timestamps, so by reading the gateway got no wrong row.

**Fix.** The lock waits until the lease covers its new timestamp. The other two places that raise a request's timestamp go back through the first check, or note no read.

**Test.** `an_old_lock_reads_nothing_beyond_the_lease` in `kv/replica/participant` fails without the fix. The seed passes at fc9ab64e with only this change.

**Cost.** None.
