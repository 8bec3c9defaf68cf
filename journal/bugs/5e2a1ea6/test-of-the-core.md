# A test of the core

An independent test recorded eleven runs under faults, and [checked the record](../../results/2027-01-09-recorded-check-of-the-fixes.md). It found no lost commit and no wrong read.
It also timed over 40 mixes of transactions on one hot account against 5e2a1ea6, and tried some 25 forms of batch job beside writers. Those showed five bugs.

| Bug | One try of its fix |
| --- | --- |
| [TJ4. NOTIFY or `txid_current()` slows a hot row to two commits a second](tj4-notify-or-txid-stops-a-hot-row.md) | 126 a second at 2ec3be04, with NOTIFY |
| [TJ3. A transfer with a serial id and a NOTIFY takes seconds](tj3-notify-makes-exact-commits-miss.md) | A median of 0.16 s at 2ec3be04 |
| [TJ2. A job on the newest rows never commits](tj2-job-on-the-newest-rows-never-commits.md) | The INSERT commits at 4e21b13d. The UPDATE was not tried. |
| TJ5. A job on a hot account's last entry never commits | It commits at 2ec3be04. |
| TJ1. Old keys cannot be deleted in batches | They can at 2ec3be04. |

## Leads

- No recorded run had the witnesses as participants of a commit (a7ef4a7b), or the fix of F4.
- An interactive `FOR SHARE` on a hot account with serial ids took 5.7 s, against 0.27 s on 5e2a1ea6 (one run). An interactive transfer there can take as long on both.
- An interactive `DELETE ... WHERE key LIKE '%x'` on a busy table's primary key got `40001` in 24 tries of 24. It scans the whole table, but probably does not count as `Whole`.
  An interactive DELETE of a parent, whose check scans a busy child table, failed in two tries of two.
- `pg_current_wal_lsn()` in a hot row's transactions gave a median of 11 s on 5e2a1ea6. The newer build was not measured.
- A poller that took `LOCK TABLE` with pauses of a second made a transfer wait 18 s, and 16 s on 5e2a1ea6.
- With no fault, whole transfers on a hot account waited up to 14 s beside interactive ones and migrations.
- Not tried: clocks that stop, real loss of packets, TLS, full disks, and loads of over 45,000 rows.
