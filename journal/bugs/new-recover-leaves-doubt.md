# After `recover`, foreign keys, sequences and enums do not show what was lost

Status: open.

**How it showed.** A foreign key stays valid over a child whose parent was lost. A sequence whose range went back
repeats values that rows have. A row whose enum label was lost shows a number.

**Cause.** An unsafe recovery takes ranges back to different moments. [The mending of the
catalog](o25-new-table-has-lost-rows.md) covers keys, columns and indexes, but not these.

**Fix.** None has been tried. The mending could mark every foreign key NOT VALID and move each sequence on, and printing
a value with no label could fail.

**Test.** `TestARowWithALostEnumLabelShowsNoNumber` and `TestAForeignKeyIsNotValidOverOrphansAfterAnUnsafeRecovery` in
`sql` are expected to fail. The sequence has no test.

**Cost.** None.

**Known issue.** After `regionfast recover` has lost commits, a foreign key may be marked valid over orphans, a sequence
may repeat values, and a row with a lost enum label shows a number.
