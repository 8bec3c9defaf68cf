# A test of attested exact commits, and of one role's flood

An independent test tried [the changes for serial ids](../../cold-starts-of-serial-ids.md) and KB29's fix on real processes.
It found [TR1](tr1-flood-still-refuses-payments.md), and no new fault in ids.

| What ran, on five regions | Result |
| --- | --- |
| About 29,000 requests of 16 shapes in five runs, beside `setval` up and down, RESTART, REVOKE, 20 stops with clocks, 4 cuts and 4 kills | No id was lost, came twice or ignored an earlier `setval`, and no poller missed one. Two were below the id of a failed batch, which is TN2. |
| 3,622 requests on nodes with boot ids of their own, under 15 faults that included stops of two machines | The record replayed in the feed's order. |
| 15 resets under exact commits, such as `setval` to the highest id under a lock, and changes of INCREMENT, CACHE and MAXVALUE | No insert failed or was lost. |

**A wrong guess.** Draws seemed to pass a REVOKE. But whoever may insert into a table may draw from the sequences that it owns.
The three runs with an unowned sequence had no such draw.

**Leads.**

- `BEGIN`, `TRUNCATE` and `COMMIT`, sent one at a time beside ten writers, got `40001` in 10 tries of 10, as on 5e2a1ea6. After `LOCK TABLE`, all 10 committed.
- The load was at most 150 requests a second in the recorded runs. So they hardly tried the crowds of a cold start, or the smaller window of one core.
- We did not try a flood through another gateway, a flood on the payments' hot row, or a graceful stop just after an exact draw.
