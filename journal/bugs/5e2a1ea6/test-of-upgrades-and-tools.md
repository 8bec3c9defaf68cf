# An independent test of upgrades, the operator's tools, disks and rights

It ran 47fc9ed4 as real processes. Each form ran once unless it found something. The verdicts are model-labelled.

| Subject | What was tried | Verdict |
| --- | --- | --- |
| Upgrades | Three nodes of each of 5e2a1ea6, 85308f66 and a1363c0 got a schema of some 90 statements. Their folders, backups and archives were opened, and eight tables were restored. Rows, look-ups, rights, writes and dumps were compared. The changelog's four queries ran as written. | [TL1](tl1-upgrade-leaves-an-index-wrong.md) and [TL2](tl2-one-view-stops-every-rename.md). The rest held. |
| MN8, TC2 | The archiver's node was killed, paused, emptied and decommissioned. One node stayed on the old release. | It held. |
| Backups in a loss | Five regions took 14,941 transfers through eight kills, pauses and cuts, each during a backup. Fifteen moments were restored, and their transfers, balances, keys and audit entries were checked. | It held. The archive stood still for at most 6 s. |
| KB17, TD1 | A real virtual machine was resumed from before two lost stamp pages, from before `init`, and from when it was the only node. | The last gave [TL3](tl3-running-founders-snapshot-forks.md). |
| `recover`, MN4, TE3 | One and two of five nodes survived, each with its own boot id. An advisory lock, a new view, a refresh and a sequence's restart were open. | It held. |
| MN7 | Nodes of six regions were emptied, before and after acceptance, and two at once. | It held. |
| DK3, DK5 | Three nodes, plain and encrypted, had their disks filled some 30 times under load, with kills and losses of power. 23 statements ran on a full disk with the audit log on. | No row was lost or wrong. |
| G6, G7, G9, G10, N5, LD5 | Some 60 further statements. | [TL4](tl4-parameter-type-of-a-closed-database.md). |

These passed their first reproductions, but were tried with no new form: TH2, TC1, TA1, TE1, TE4, N9, N10, DK4, DK6, DK7, RV3, MN2, MN3,
MN6, MN9, G5, G8, G11 and G14. MN5 was only read. No encrypted folder was upgraded.

## Leads

- Any REFRESH of a small view fails a running backup, with CONCURRENTLY too, as in 5e2a1ea6. The manual says only "rewritten". A view that is
  refreshed more often than a backup lasts would stop all backups.
- A machine that is resumed from before `init` joins under its old id with an empty folder, and is not in doubt. It ran for a second until a later
  handshake stopped it. No run made it vote in that time.
- The archiver's `--host` was decommissioned, and became a spare database. At the next restart of its other node the archiver exited, said
  that the cluster lacks commits, and advised `--stop`. It forgets no address, so that of any removed node may do the same.
- With 3 MiB free beside the ballast, TRUNCATE of 5,000 rows got `53100`. The manual says that it still works.
- On a full disk, a dropped member of a group gave its room back after 340 s, and another table within 20 s.
- During an outage the audit log names an archiver's command `backup.7`.
