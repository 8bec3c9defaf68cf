# A test of the last fixes

An independent tester read these changes and tried them on real nodes, from 3a38d9c8 on. It found [UD1](ud1-cascade-leaves-entries.md), [UD2](ud2-replaced-column-still-admits.md)
and [UD3](ud3-cascade-and-a-helper.md). The cases of the first two pass with their fixes.

| Change | What was tried | Result |
| --- | --- | --- |
| A poll bars voters (UB2, UC2) | 20 clusters grew from one node to as many as seven, amid writes, splits, moves and some merges. They had 159 rounds of kills, reboots and blackouts. | None lost a commit or needed `recover`. |
| A subscription's former marks (C7) | 62 rounds of changes of publications, from PostgreSQL 13, 15 and 18, with dropped publications, and crashes of either side. | None stopped falsely, and the rows agreed. |
| Long rows of COPY | Values of 30 to 70 MiB, on nodes with 256 MiB to 1 GiB, also under `ulimit -d`. | No node died. With 1 GiB, 63 MiB went through `pg_dump` and `pg_restore`. Smaller nodes mostly give `53200`. |
| Index functions in cascades (UB3) | 96 forms, against PostgreSQL and 7500bf99. | UD1 and UD3. |
| Shared locks at COMMIT, and NOWAIT | Seven mixes of lockers beside transfers on three hot rows, in five regions, with no fault, once each. | No `40001`, no wrong sum, and no wait of 3 s. Beside NOWAIT pollers, transfers fell from 984 to 596, where in 7500bf99 the pollers waited for 9 s. |
| Policies' look-ups (TY7) | 14 cases, against PostgreSQL and both older builds. | UD2. Another session's temporary table of the same name now brings `40001` too. |
| A stuck subscriber (TY8) | Its own case, once. | It passed. |

Two of the clusters never had all ranges healthy within 90 s, while the load kept making new ones. None was unavailable. Three later runs that were in that state
became healthy within 12 s of the load's end.

**Not tried:** lost shared locks under faults, a loss of unsynced writes amid growth, `decommission`, and a source's failover just after a change of publications.
By reading, the last may stop a subscription falsely, since `reconcile` lowers the position but not `Former.Until`.
