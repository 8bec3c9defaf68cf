# Some statements of PostgreSQL 15 did not parse, or were read as in 17

Status: fixed.

**How it showed.** A comment after `NOT`, `NULLS` or `WITH`, as in `id NOT /* ... */ IN (...)`, or between the halves of
a string, gave `42601`. So did a column called `system_user`, or a function called `json_value`. `E'\v'` was a vertical
tab, and not `v`.

**Cause.** The parser is a library with the grammar of PostgreSQL 17. Its scanner reports comments as tokens, which
spoils the look-ahead for pairs of keywords.

**Fix.** `parse/grammar.go` edits the text without moving any token. It blanks comments after a syntax error, hides
eleven later keywords from the grammar, and drops that backslash.

**Test.** `grammar_of_15.sql`. The first fix left its disguise in `SET app.json_value`: `grammar_of_15_names.sql`.

**Cost.** A statement that is not cached is searched for those words. One that has a comment and does not parse is
parsed twice.
