# A test of upgrades, archives under routine work, and `recover`

An independent test ran 7500bf99 as real processes. It found [TZ1](tz1-rebuild-takes-the-owners-later-zone.md) and [TZ2](tz2-upgrade-spares-changed-forms.md).
Their steps pass at 6d3f9844, where it found [TZ3](tz3-changed-form-behind-execute.md). Both builds have [TZ4](tz4-stop-at-another-cluster.md).
No run lost a row that it should have kept. The verdicts are model-labelled.

| Subject | What held |
| --- | --- |
| Upgrades under load | Three nodes were killed amid transfers and a COPY, with a subscriber and an archiver: three times on 5e2a1ea6, and once each on 85308f66 and a1363c0. Those on 5e2a1ea6 were also amid a subscription's parts or its first copy. Rows, keys, sequences, policies, the subscriber and two restores were right. |
| Upgrades after changes of members | Nine runs grew, shrank, emptied, restarted and recovered a cluster at random, before and after its upgrade. No node set its data aside. The changelog's ways back worked too. |
| Old definitions | The SQL tests' files were loaded into 5e2a1ea6, and gave some 1,650 tables and views. After an upgrade and a restore they differed only by intended fixes and by their own side effects. |
| Old unfinished work | Backups and moments were taken amid 23 kinds of open lock or migration, on both releases. So were four loads that were rolled back or cut off, whose successors were watched for six minutes. Half-undone parts were undone, also after `recover`. |
| Old backlogs | A subscriber and four slots of the old release read its backlog from the new one, in three runs. |
| Routine work | Two runs had TLS, a mock of S3 and two archivers. A backup ran during each drain, decommission, pause, loss of a region and replacement of the authority. All 28 moments and 14 backups restored rightly. |
| A faulty store | Writes failed or lost their replies, commands were killed, and keys were rotated, with and without `single_writer`. All 86 finished backups passed `verify`, and those that were restored were right. |
| Restores | Twelve restores, ten of them of restored clusters, met kills, drains or an upgrade. 71 times across an upgrade, decommissions and outages were exact to 150 ms. `--table` kept the values of 118 tables of many types, and those of `regclass` and `regtype` as numbers. |
| `recover` | In 16 runs one or two of five nodes survived, and a missing one returned. All agreed, and no later commit was lost. Open transactions got `40001`. |
| OL1 to OL3, OL5 to OL7, OL9 | Each held in a few new forms. No loss of power was staged. OL8 was only read. |
| KB28, KB47, TR1, TU1 | No REVOKE waited over 0.5 s behind 13 kinds of holder. Bulk work made no node sick. No payment was refused beside four floods. No id was out of order in six further forms. A node that was cut off for 600 ms of each second fell sick and got well. One that was cut just before it each time did not, and the script may have undone that cut. |

## Leads

- A lone survivor of `recover` that is restarted before the missing nodes are removed needs a second `recover`. Its log blames a reboot, though there was none. That showed every time that we looked.
- After `recover`, `regionfast.history_holds` still showed a slot's hold as not lapsed, some 10 s later. A lost slot should hold nothing back.
- Just after a restore to a moment inside an open CREATE INDEX, a lone INSERT got `40001` after 0.3 s. That was seen once.
- The first backup after `recover` took 5 s, 32 s and about 90 s in three generations of one database of 400,000 rows. The machine was crowded.
- A catalog's range that 5e2a1ea6 has split was not upgraded, as making 34,000 types there took too long. Nor were ages under `key_retention`.
- One paused node died with no word in its log, just as the shell that had started it ended. It did not recur once the nodes were detached.
