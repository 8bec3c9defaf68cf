# Z1, KB36. Transfers with serial ids collapsed after a loss, a return or a cold start

Status: fixed for a loss and a return, and open for a cold start at half of the peak. An independent test under load found it.

**How it showed.** At 400 to 1,000 transfers a second, with CPU to spare, clients in other regions waited 12 s or for good.

**Cause and fix.** Groups and exact commits refused each other, and three more loops lay behind that one.
[The journal](../../groups-give-way.md) has each, with every run.

**Test.** `TestTransfersWithSerialIdsOutliveALossAndAReturn` in `sim`. If the executor sends nothing back, its four seeds wait over 10 s, and
with the fix at most 2.8 s. The simulator has no real sequences, so the other three changes have only tests of their parts, in `sql/sequence`
and `kv/admission`. `TestALossSoonAfterAColdStartOfSerialIdsStopsNoRangeFor10s` is expected to fail. Lacking sequences, it needs 90% of the plain peak.
Its longest wait was 11.8 s, and 5.1 s without exact commits, in one run of each.

**Cost.** A transfer that is sent back has lost a trip. While a schedule is strained it lasts up to 5 s, and a bulk statement, a new process or
an altered sequence waits for its end. If over 128 calls on a node wait for a schedule, one-shot transactions get `53000` after 600 ms.

**Known issue.** If such a load starts cold at half of the peak, its first transfers can wait over 20 s, and so can those of a loss within that time.
