# Text that was taken from `json` could have a character that the value did not

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. `'{"ref": "a\u0000"}'::json ->> 'ref'` gave `a` and
U+FFFD, and so did `"a\ud800"`. Two different references thus became one. PostgreSQL fails with `22P05` and `22P02`.
So it was in `#>>`, `json_each`, `json_object_keys`, `json_array_elements_text`, `json_strip_nulls`, `json_to_record`
and the strings of a JSON path.

**Cause.** `json` keeps these escapes, but text cannot hold them. Only the conversion to `jsonb` checked for them.

**Fix.** Those functions make the same check. Unlike PostgreSQL's, an operator that picks one part checks only that
part, so the other members of a stored value can still be read. A key with such an escape equals no text.

**Test.** `sqltest/testdata/json_escapes_without_text.sql`.

**Cost.** If an existing index or generated column takes such a string from a row, writing that row can now fail.
Drop the index or the expression, mend the row, and make it again.
