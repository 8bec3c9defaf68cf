# An independent test of the fixes of loads, rights and rebuilds

All of this ran on real nodes, built from 50abfc24. TE1 and TE4 were repeated on b2a35733. Where a row says "compared", the same
statements ran on PostgreSQL 15 and on 5e2a1ea6. The verdicts are model-labelled.

| Fix | What was tried | Verdict |
| --- | --- | --- |
| LD6, LD7 | 5e2a1ea6 was killed in a load. Its folder, a backup and the archive were each opened, and got new indexes and tables. | It held. |
| BL13 | Twelve kinds of change ran beside a large INSERT, a COPY, and a COPY into a group, in 48 runs. | It held. |
| BL1, LD9 | Deferred keys were broken and mended round a COPY, a REINDEX, a rewrite and `place_with`, and compared. | [TE4](te4-reindex-checks-old-values.md). |
| F7 | A function wrote beside a large INSERT, COPY or new table, from a source, an argument or a default, and that was compared. | It held. |
| F6 | Its own reproduction was run. Lone loads also ran beside a session's lock, cursor, settings, LISTEN and temporary table. | It held. |
| F5 | Nine lone statements each lost their advisory lock in a pause. | None was confirmed. CREATE INDEX and ADD CHECK gave `40003`. |
| LD1, MN1, N3, N8 | Their own reproductions were run. For MN1, a transaction also made roles and grants and used them. | They held. |
| G1 | New routines ran in defaults, generated columns, USING and views, and that was compared. | It held. |
| G2 to G4 | 21 statements met private functions in nine places of a table, with and without a trigger. Cursors and an aggregate were compared too. | [TE2](te2-definers-cursor-is-refused.md), a regression. |
| G12, G13 | A superuser ran eleven commands on an owner's small and large tables. Some 30 forms of ALTER TABLE were compared for lost checks. | It held. |
| N1 | Writers had their own defaults, at an upgrade and at `recover`. | [TE1](te1-rebuild-runs-a-writers-code.md) and [TE3](te3-rebuild-takes-another-roles-zone.md), both regressions. |
| N2 | Some 40 generated columns were upgraded from a1363c0, and then computed again. | It does what the manual says, but see below. |
| N4, N7 | The changelog's statements and its pipeline ran as written, after upgrades from 85308f66 and 5e2a1ea6. | They held. |

**The tests of generated columns are less strict in one point.** With `regexp_replace` they expect all that they did. But the column
`called` uses no changed function, so it now keeps its values whether or not routines are spared. All five tests passed with
`callsRoutine` made to return false. That column needs an expression such as `f(regexp_replace(a, 'old', '', 'g'))`.

**Leads.**

- An old bug of regular expressions stored `12` for `12.25`. The upgrade takes that for a rounded value and keeps it, even in a
  `text` column. The log says so.
- `place_with` fails with `23505` while its table has a duplicate under a deferred unique constraint, as it did in 5e2a1ea6.
- Nobody looked whether the index and the CHECK that gave `40003` were finished under the next holder's lock.

**Not reached.** LD3, BL4 to BL7, BL9 to BL12, BL14, RV1, G10 and KB52 were not tried. No history of a cluster under load was recorded.
