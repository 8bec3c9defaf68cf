# In an overload, more payments waited 45 s than before the first fixes

Status: fixed.

**How it showed.** An outside checker ran a ledger with hot rows through faults and two floods of 2,500 clients. At
a1363c0, 9,527 payments committed and 96 had no answer after 45 s. At 575699f, side by side and with the same seed,
those were 3,618 and 2,411. No answer was wrong.

**Cause.** A queue for locks that fed itself. While anyone waits for a row's lock, additions to the row are refused, and
run again with locks. A payment with an idempotency key was never shipped for that. So stacks of the nodes showed 426
sessions waiting for locks, and 239 members waiting for recalls behind them. With no fault, half of all payments took
locks, and a group had under two members. Admission saw nothing, as a wait for a lock costs no CPU.

[Ordered sequences](k6-sequence-goes-backwards.md) made that worse, but were not the root: each holder kept its lock for
two more trips. In 40 s with no flood, 768 payments committed and 99 took over 20 s. With `CACHE 100` those were still
1,110 and 58. Members also waited for values more often than they had to, and a recall gave its locks up unused if its
members did so for over 250 ms.

**Fix.**

- A leaseholder tells each waiter its place. A one-shot transaction that still has three turns ahead of it after 750 ms
  is shipped. For 5 s, and for as long as the executor then announces the row, its gateway ships all that come to it.
  Rows that members only add to are no longer announced, so that those go back to escrow.
- The rest are [refused if their turn would come too late](new-crowded-rows.md).
- A member needs a new block only for the rows that it, or a member that has joined a group, has seen. It gives up its
  turn while it waits for one, and a retry waits up to 700 ms longer for it.

**Test.** `TestWholeTransactionsLeaveALongQueueForTheGroups` in `sim`, and `TestPaymentsThatAreSentWholeLeaveALongQueue`
in `server/node`. [The runs](new-crowded-rows.md#runs) are all listed.

**Cost.** Protocol: the answer to a waiting lock has three more fields. More transactions are shipped, so more get `40003`
when the executor's node is lost.
