# In an overload, more payments wait 45 s than before these fixes

Status: open.

**How it showed.** An outside checker ran a ledger with hot rows through faults and two floods of 2,500 clients. At
a1363c0, 9,527 payments committed and 96 had no answer after 45 s. At 575699f, side by side and with the same seed,
those were 3,618 and 2,411. An earlier pair of runs gave 11,688 and 100, against 5,217 and 2,400. The machine was busy.
No answer was wrong, and an uncontended row took a write soon after each flood. Its other loads with faults also
committed a little over half as much as before.

**Cause.** Not shown. The likely one is that [sequences now keep their order](k6-sequence-goes-backwards.md), which adds
trips while a row is locked. That halved the rate of another of its loads.

**Fix.** None yet. The fix of sequences stays, as a wrong balance is worse than a wait. To try: repeat the run with
`CACHE 100`, to confirm the cause; then refuse a newcomer with `53000` where the queue for a row or a sequence is too
long.

**Test.** None shows the overload. `TestNobodyWaits45sInACrowdOnSeveralHotRows` in `sim`, which is expected to fail,
shows [the same waits](new-crowded-rows.md) in a smaller crowd.

**Cost.** None.

**Known issue.** When thousands of clients flood a ledger with hot rows, many wait 45 s or more where they should be
refused with `53000`, and fewer than half as many commit as at a1363c0. Ordered sequences are the likely cause, so try
`ALTER SEQUENCE ... CACHE 100`.
