# A test of the fixes of old folders, `recover` and the connectors

An independent test read the fixes up to d7a548f1, and tried them for half an hour on real processes. It found
[TW1](tw1-leap-overrides-a-sound-range.md), [TW2](tw2-only-copy-is-set-aside.md), [TW3](tw3-reading-an-outgrown-folder-ends-the-node.md),
[TW4](tw4-swap-in-a-keyless-table-stops.md) and [TW5](tw5-published-keyless-table-stalls.md). The following held.

| Fix | What was tried |
| --- | --- |
| TL3 | Six runs of seven steps grew and shrank a cluster between one and four nodes, under inserts, kills and lost stamp pages. No sound node set its data aside or failed to start, and no row was lost. |
| TL3 | An old copy caught up in clusters of two, three and five, one of them encrypted. |
| OL4 | Four backups, one incremental, ran beside DROP INDEX, REINDEX, CREATE INDEX or changes of columns. Each restored with indexes that agreed with the table. A TRUNCATE still failed one. |
| TO2 | Fifteen queries were compared with PostgreSQL during parts and their undoing, as READ ONLY, stale, past and exported. None was wrong. A few stale or past ones took over 3 s. |
| TT8 | Some 220 random transactions on each of eight kinds of table were compared with the source. Only TW4 showed. |
| TT8 | Six kinds took 331 more each while a PostgreSQL subscriber followed their feed, and all three databases agreed. |
| TT4, TT7, TT8 | The steps that first showed them passed, once each. |

OL1 to OL3 and TT5 were only read. So were the snapshot and the open transaction after `recover`.
The fixes of TT1 to TT3, TT6, KB14, KB15 and KB25 came too late.

**Leads.** A loss of power just after a third node joins, when a founder has named it as stored. An id that is given twice after `recover` has lost
an admission. A lost merge across buckets. A backup whose moment is inside a build that is then rolled back.
