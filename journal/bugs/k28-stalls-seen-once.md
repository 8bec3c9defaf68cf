# K28, K41, K48. Stalls that were seen once, or are only suspected

Status: open.

**How it showed.** After every machine had lost power under load, one transfer waited 161 s (K28). Also seen once each
(K48): a RENAME of 6.7 s, two failed SKIP LOCKED transactions, a collapse under TLS, a CREATE TABLE that got `40003` with
no fault, and a shard's turn of 375 ms. By reading (K41), nothing bounds the time that a shard spends on Pebble's
tombstones, on a snapshot's chunk, or on a transaction's read spans.

**Cause.** Not known. Admission has been replaced since the first.

**Fix.** None, as none has been reproduced. `TestOverloadRestartOfEveryNode` in the simulator, which is K28's case, was
normal again after 27 s in one run. The failures of SKIP LOCKED and of CREATE TABLE
[did not come back](ruled-out/queues.md). The others were not looked for.

**Test.** None fails.

**Cost.** None.

**Known issue.** A few stalls of up to some seconds, and one of minutes after every node had lost power under load, have
been seen once and not explained. None gave a wrong answer.
