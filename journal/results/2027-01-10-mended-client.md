# cb830dda measured again, with the mended client

**Problem.** The benchmark's client had three faults that real pools lack, and it logged in as the superuser. A later gain of the server
could not be told from a gain of the client. So we [mended the client](../load-generator.md#pools-as-applications-have-them) first, and measured the same server again.
The server of e3df16b1 and 5d905bcf is that of cb830dda, with some files moved.

All runs had a virtual machine of 32 cores (AMD EPYC) to themselves, TLS, and a ledger that passed its check. "Host wait" is how long that machine's
cores waited for its host's, in seconds over the whole run. Hundreds mean a busy host.

    M="regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --memory 3GiB"

## A steady load

`$M --duration 60s --rate 5000,5000,5000,7500,7500,7500,7500,10000,15000` ran three times, with host waits of 368, 283 and 10 s.
The table has the last three steps, which began after six minutes. All earlier steps held a p99 of 160 to 164 ms.

| Transfers/s | p99, ms | Median, ms | CPU, µs | Cores busy, % |
| --- | --- | --- | --- | --- |
| 7,500 | 161; 162; 161 | 81; 82; 80 | 1,285; 1,298; 1,274 | 64; 65; 64 |
| 10,000 | 165; 171; 165 | 85; 87; 84 | 1,084; 1,125; 1,097 | 72; 75; 73 |
| 15,000 | 3,588; 485; 609 | 183; 108; 99 | 915; 875; 866 | 92; 88; 87 |

An aged cluster holds 10,000 a second, and not 15,000. No rate between was tried.

## us-east cut off at 7,500 a second

These add `--rate 7500 --warm-up 10s --duration 45s --drain 10s --lose us-east --lose-how cut --lose-at 10s --settle-for 10s`. The old and the mended client took turns.
The last row adds `--no-sweep --fixed-pools --connections 9000`, and shares its host waits with the row above it. No transfer failed.

| Client | Longest wait, s | Waits over 2 s | Connections opened | Verdict | Host wait, s |
| --- | --- | --- | --- | --- | --- |
| Old, as the superuser | 9.4; 14.4; 6.9 | 24,743; 41,517; 10,139 | 61,018; 82,337; 45,954 | met; missed; met | 4; 468; 23 |
| Mended, as an ordinary role | 20.8; 33.2; 5.0 | 45,733; 144,766; 5,381 | 91,525; 134,245; 35,946 | missed; missed; met | 1,003; 643; 19 |
| The same, with fixed pools and no sweep | 4.3; 4.7; 3.7 | 2,142; 2,928; 1,160 | 4,853; 6,548; 4,603 | missed; met; met | |

The host decides more than the client does, so these runs do not show whether the mended client is easier or harder on a cluster. They do show that
a busy host turns a loss into a storm of logins. The run with fixed pools that missed its verdict never got back to a p99 of 300 ms.

"Unbounded" pools are in fact bounded by the default of 17,500 connections, which is 1,166 for each of 15 nodes. With the sweep, requests found
their pool full between 81,000 and 1,189,000 times in a run, with either client.

## The loss on 25 small nodes

    regionfast bench ledger --secure --nodes-per-region 5 --cores-per-region 2 --memory 1GiB --accounts 1000000 --ranges 60000 \
      --rate 2500 --duration 35s --drain 10s --lose us-east --lose-how cut --lose-at 5s --settle-for 20s

The longest waits were 11.3, 11.2 and 12.2 s, with host waits of 6, 80 and 10 s. All three missed the verdict. Each opened 81,000 to 94,000 connections for 87,000 transfers.
