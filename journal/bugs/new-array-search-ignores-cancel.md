# A search of an array could not be cancelled

Status: fixed.

**How it showed.** `array_position`, `array_positions`, `array_remove` and `array_replace` ran for minutes beyond
`statement_timeout`, given 200,000 elements and a long number, document or blank-padded text to look for. Found among
100,000 calls with extreme arguments and 150 hostile statements.

**Cause.** Their loops did not look for a cancellation, and one comparison can take milliseconds.

**Fix.** They do. Long numbers are also compared without counting their digits, since a comparison of two arrays cannot
be interrupted.

**Test.** `TestASearchOfAnArrayCanBeCancelled` in `sql/builtin`.

**Cost.** None.
