# Suspicions about SQL's answers

Each was compared with PostgreSQL 15. Scripts are in `internal/sql/sqltest/testdata`.

| Suspicion | What was found |
| --- | --- |
| Replacing an IMMUTABLE function leaves an index on it wrong | So it does in PostgreSQL, whose manual forbids that. A read that meets such an entry fails with `XX001`. |
| ADD COLUMN does so to an index on the whole row | It is refused with `0A000`, as docs/differences.md says. |
| Some 32 enum labels beside one neighbour fail with `54000` | True, and loud. Ranks are stored in keys, so they cannot be renumbered. |
| ALTER DOMAIN does not look at materialized views | It was true, and is [mended](../new-domains-of-rows-and-parameters.md). |
| `lower` and `\w` know letters beyond ASCII | As in PostgreSQL under C.UTF-8, which is what the scripts are recorded with. |
| A BEFORE UPDATE trigger sees a generated column's old value | No longer: it sees NULL. |
| A prepared statement reads `'now'` again at each run | PostgreSQL does too, whenever it analyses the statement anew, so nothing may rely on either. |
| `ALIAS FOR $0`, `SET (a, b) = ROW((f()).*)`, and COPY's WHERE on another column have the wrong code | Now `0A000`: `accepted_alike.sql`. |
| RETURN QUERY converts its columns | It was true, and now fails with `42804`: `refused_alike.sql`. |
| A set-returning function in a select list runs to its end under LIMIT | If it writes, leaving rows unread fails with `0A000`: `small_siblings.sql`. |
| An upsert is slow in a transaction that has locked 200,000 rows | A matter of speed, and not measured again. |
| The catalog's views were never compared | They were, and [mended](../new-descriptions-differ.md). |
| Answers differ on several nodes, under faults | 2,989 statements of generated histories agreed on three nodes, while two were killed or paused in turn. |
| Faults during large statements, and results of over 200,000 rows | In the same run, with 13 kills and 10 pauses, 30 updates and 136 reads of 250,000 rows: by key, by index, and through a cursor. Every read had every row once, all of one update, and none older than was acknowledged. 18 more lost their connection or got none. |
| Large statements in a group commit | 143 functions that wrote 6,000 rows each, among 8,714 payments to the same hot row, of which nearly all joined groups. Every balance equalled its entries. |
| Real drivers | `clients/run.sh` and [four applications](../../results/2027-01-01-applications.md) pass as before. No pooler was tried. |
