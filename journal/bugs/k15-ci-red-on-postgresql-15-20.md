# K15. CI failed wherever PostgreSQL was 15.20

Status: fixed.

**How it showed.** `clients/run.sh dump_order` failed in its set-up: `cannot alter type "ring" because function
in_ring(integer,ringed) uses it`.

**Cause.** The test's schema has a circle from a domain through its CHECK, a function and a table back to the domain.
The function took the table's row type, and 15.20 refuses to alter a domain that is used so. Regionfast was not at
fault.

**Fix.** The function names the table in a `regclass` default instead, which keeps the circle. That showed a sibling of
Q17, which is mended too.

**Test.** `clients/run.sh dump_order`, which passes with 15.18 and with 15.20 (`PG_BIN`).

**Cost.** None.
