# M3. SET (a, b) = (subquery) ran the subquery once for each column

Status: fixed.

**How it showed.** A function that charges ran twice, and the columns came from different runs. An assignment to a part
of a jsonb column ran again for each later one.

**Cause.** One expression was put into several places.

**Fix.** The first column to be evaluated runs a volatile subquery into a slot, which the others read. Earlier
assignments to parts are held in a slot too.

**Test.** `sqltest/testdata/effects_once.sql`.

**Cost.** None.
