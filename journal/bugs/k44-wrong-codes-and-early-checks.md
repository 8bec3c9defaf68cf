# K44. Deferred constraints came due at any schema change, and some forms had the wrong code

Status: partly fixed.

**How it showed.** A transaction that PostgreSQL commits failed with `23503` after `CREATE TEMP TABLE`. Ten other forms
failed with another code than `0A000`, and 98 statements of PostgreSQL's regression suite that it refuses were accepted.
A few of those gave a meaningless answer: a recursive reference under an outer join, a RETURN QUERY that rounded, a
comparison of unlike records.

**Cause.** Deferred checks held compiled definitions, so all were made before any change. The other forms each have a
cause of their own.

**Fix.** A deferred check waits unless the statement may change the table that was written, where PostgreSQL mostly
fails with `55006`. Its foreign key or its trigger is looked up again after each change, and it goes if that has. Some
thirty forms now are accepted or refused as in PostgreSQL, or fail with `0A000`. The statements that are still accepted
were all read, and none gives a wrong answer. Most break a rule that only PostgreSQL's storage needs, or are the syntax
of its later versions.

**Test.** `deferred_past_changes.sql`, `postponed_checks.sql`, `deferred_past_renames.sql`, `late_errors.sql`,
`small_siblings.sql`, `accepted_alike.sql`, `refused_alike.sql` and `analyze_names_columns.sql` in `sqltest/testdata`;
`known/k44_*.sql` show what is left.

**Cost.** None.

**Known issue.** A few rare forms fail with another code than `0A000`, and some statements that PostgreSQL refuses are
accepted. They are listed below.

## Accepted here

- Some statements that PostgreSQL 15 refuses are accepted, 61 in its regression suite. Among them are the use of
  an enum's new value before the commit, a change to a table that has deferred checks pending, a fetch after one that
  failed, a zone such as `MSK` before a date, regular expressions such as `a{256}`, `a{1`, `^*` and `a(?i)b`, and some syntax
  of later versions, such as a subquery without an alias.
- A literal or a parameter beside a domain's values, as in `array_append(ARRAY[code], $1)` or `lag(code, 1, $1)`, is not checked against that domain until it is stored or cast. It keeps its whole value.

## Refused with another code

These statements work in PostgreSQL, and fail here with another code than `0A000`:

| Statement | Code |
| --- | --- |
| Comparing a timestamp with a date beyond its range, or a local time on the day before the first timestamp | `22008` |
| The offset `-1:` in `make_timestamptz` | `22023` |
| `generate_series` whose step past the end overflows `numeric` | `22003` |
| `SET j['a'][-1] = ...`, where `j['a']` is missing | `22023` |
| A `cidr` in hexadecimal, and a few other rare spellings of values | `22P02` |
| Dropping a column, if a view takes another from `(t.*)`, or a body with BEGIN ATOMIC gives it an alias | `2BP01` |
| `ALTER TABLE ONLY` that drops a partitioned table's foreign key | `42P16` |
| Making a view that reads itself, which PostgreSQL reports when it is read | `42P17` |
| An error in a row of a cursor whose WHERE calls a STABLE function of yours, which comes at DECLARE | that error's |
| An error in an expression that PostgreSQL skips, because it inlines a function or needs no row | that error's |
