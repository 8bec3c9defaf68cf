# TJ3. A transfer with a serial id and a NOTIFY takes seconds

Status: [fixed](tj3-notify-asked-witnesses-again.md). An independent test of the core found it. It came with the clock's witnesses, and 5e2a1ea6 does not have it.

**The promise.** Notifications commit in their transaction's one round. A whole transaction's additions go on commuting before `nextval`.

**Steps.** Start five regions with the real round trips. Have 30 clients send whole transactions that add to two accounts, insert two entries with `bigserial` ids, and NOTIFY.
Each row is one run, from its tenth to its twentieth second, on crowded cores.

| Run | Transfers a second | Median |
| --- | --- | --- |
| One node in each region, and one hot account | 12 | 2.80 s |
| The same, with no account shared | 12 | 2.64 s |
| Two nodes in each region | 63 | 0.33 s |
| Three nodes in each region | 159 | 0.18 s |
| One node in each, with no NOTIFY | 178 | 0.17 s |
| One node in each, on 5e2a1ea6 | 109 | 0.15 s |

Three more runs like the first had medians of 2.5 to 2.7 s. `missed_commits` rose by about 20 for each transfer.

**Cause** (read). `Hub.now` says that it makes no trip, but it begins a new transaction, whose snapshot now waits for the witnesses. `Outbox.Write` and `Outbox.Narrow` each call it
after the ids are drawn. So the exact timestamp is past when the commit is sent, and the transaction runs again until it has used up its misses.
