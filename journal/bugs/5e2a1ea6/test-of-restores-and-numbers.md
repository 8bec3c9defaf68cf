# A test of restores, upgrades and the latest fixes of numbers

An independent test ran fc9ab64e as real processes. It found [TU1](tu1-later-commit-drops-the-wait.md), and no lost or wrong row.
Each form ran once unless the table says otherwise. The verdicts are model-labelled.

| Subject | What held |
| --- | --- |
| Random schema changes | Four runs made loads, rewrites, indexes and refreshes beside backups and an archiver, and killed the node amid open work. Two began on 5e2a1ea6, one of those encrypted. The node, 51 whole restores and the single tables that were restored agreed with PostgreSQL. A fifth run is the first lead below. |
| Attested reads | Five regions took some 3,000 transfers just after a restore, through two removals of regions, eight stops with clocks, and a `recover`. In two runs no read was stale, and balances, keys, ids, an index and the audit log were right. So they were in five restores to an LSN. |
| Late clean-ups | Three loads and an index build were cut off by an upgrade, by a restore of either release's backup, or by `recover`, and were made again. All rows were there for the next six minutes. |
| Full disks | The archive's place, a node's disk and the target of a restore were filled. The archive caught up, and the restore was right when it was run again. A backup, REVOKE and DROP worked on the full node. |
| Keys | A place's key was rotated during a backup and beside an archiver. The new key opened it, and the old one did not. |
| Just after a restore | Open sessions at every node, and at one that had been paused throughout, saw the restored rows, roles and transaction numbers. |
| TM6 | An ordinary role's INSERT of 200 MB committed on a new, a restarted and a restored node, and just after the last slot was dropped. |

## Leads

- An archiver that was started after an upgrade, paused at once for two minutes, and then resumed logged nothing and copied nothing for a minute. A `backup` of the old release had been
  trying the new node for those two minutes. This was seen once, and the script has not been ruled out.
- That INSERT gets `53200` if the database has a slot, although no publication has its table. The manual's "a change feed may be reading the table" hardly says so.
- A restored cluster's audit log had no entry for the `restore` itself, although the backup had the log on.
- An archiver with no `--fallback` stood still after its node's region was removed. The other nodes advertised the test's relays, which reset its connections. With `--fallback` it went on.
- Not tried: S3, certificates, `node drain`, disks that return errors, and `restore --table` of domains and composite types. The random runs made hardly any groups.
