# Q10. COPY loaded nothing from a file whose lines end in a carriage return

Status: fixed.

**How it showed.** With HEADER it took the whole file for the header, and answered `COPY 0`. It stored a stray carriage
return, which PostgreSQL rejects.

**Cause.** Only a newline ended a line.

**Fix.** The first line says how lines end, as in PostgreSQL. Another kind of ending that is not quoted or escaped is
`22P04`.

**Test.** `copy_line_endings.sql` in `sql/sqltest`.

**Cost.** Data that mixes line endings is now refused, as PostgreSQL refuses it.
