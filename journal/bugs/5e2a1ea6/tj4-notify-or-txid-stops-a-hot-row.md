# TJ4. NOTIFY or `txid_current()` slows a hot row to two commits a second

Status: [fixed](tj3-notify-asked-witnesses-again.md). An independent test of the core found it. It came with the clock's witnesses, and 5e2a1ea6 does not have it.

**The promise.** Whole transactions that read and then write a contended row commit in groups, in 200 to 350 ms. Transactions that notify do not wait for each other.

**Steps.** Start five regions with the real round trips. Have 30 clients send `BEGIN; SELECT ... FOR UPDATE; UPDATE ...; NOTIFY paid; COMMIT` as one string, all for one row.
Each row is one run of 20 s, on crowded cores.

| Run | Commits a second | Median |
| --- | --- | --- |
| One node in each region | 1.5 | 20.5 s |
| The same, with an INSERT of `txid_current()` in place of the NOTIFY | 2.8 | 10.3 s |
| Two nodes in each region | 2.0 | 15.1 s |
| Three nodes in each region | 67 | 0.36 s |
| One node in each, with an INSERT of a constant | 125 | 0.23 s |
| One node in each, on 5e2a1ea6 | 128 | 0.22 s |

Another cluster had medians of 12.8 s with the NOTIFY and 6.9 s with `txid_current()`, against 0.14 and 0.13 s on 5e2a1ea6.

**Cause** (read). `Hub.now` and `Session.transactionNumber` take the time from a new transaction, which now waits for the witnesses, as in [TJ3](tj3-notify-makes-exact-commits-miss.md).
The members of a group run one after another, so each of those trips holds up the whole row.
