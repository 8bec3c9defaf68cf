# K28, K41, K48. Stalls that were seen once, or are only suspected

Status: open.

**How it showed.** After every machine had lost power under load, one transfer waited 161 s (K28). Also seen once each
(K48): a RENAME of 6.7 s, two failed SKIP LOCKED transactions, a collapse under TLS, a CREATE TABLE that got `40003` with
no fault, and a shard's turn of 375 ms. By reading (K41), nothing bounds the time that a shard spends on Pebble's
tombstones, on a snapshot's chunk, or on a transaction's read spans.
Beside migrations of 40,000 rows and moving leases, 3 of 2,291 payments got `40P01` in one run, and none in the next. Beside
migrations on hot rows the slowest payment once took 26 s, against 13 s in one run at 6d63ac8e, and four whole ones got `40001`.
In one of 40 runs of the independent reproduction R3, none of five nodes answered for 25 s. Its logs were not kept.

**Cause.** Not known. Admission has been replaced since the first.

**Fix.** None, as none has been reproduced. `TestOverloadRestartOfEveryNode` in the simulator, which is K28's case, was
normal again after 27 s in one run. The failures of SKIP LOCKED and of CREATE TABLE
[did not come back](ruled-out/queues.md). The others were not looked for.

The wait of 161 s was on five small machines, whose power was cut twice at 70% of their peak. It was
[put down](../separate-machines.md) to one gateway that admitted ten commits a second while the others kept its shards busy. Overloaded
gateways now [even out their rates](../credits.md). Two later attempts did not bring it back, and so do not prove that this was the cure:

- The simulator restarted every node twice within 25 s at that load. The longest wait was 32 s, and 47 s with the merchant's node 30% slower.
  The region that fared worst got over three quarters of an equal share. With the evening out switched off it got 58%, and the longest wait was 45 s.
- Real nodes had eight rounds of `checks/run power-loss` in which all lost power, on three cores and with 60 clients. No transfer took
  over 2.8 s, no client went without a commit for over 12.2 s, and none of 53,355 acknowledged transfers was lost.

**Test.** None, since we know of no way to bring any of them about again.

**Cost.** None.

**Known issue.** A few stalls of up to some seconds, and one of minutes after every node had lost power under load, have
been seen once and not explained. So have a wait of 26 s and a few `40P01`s beside large migrations. None gave a wrong answer.
