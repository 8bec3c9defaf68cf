# V3. A ROW with a parameter stores zero for five minutes

Status: fixed. An independent review found it at cb830dda, on one node with no fault. 5e2a1ea6 has it too.

**Steps.** A composite type has a field whose domain is `interval minute`. With `5` for a parameter of no type, `SET many[1] = ROW($1)` and
`SET shift.pause = ROW($1)` stored zero. PostgreSQL stores five minutes.

**Cause.** `ROW(...)` takes a parameter of no type for text before it is known where the row will end up. [Earlier fixes](../5e2a1ea6/tv5-domain-still-cuts-a-parameter.md)
told a few constructs the type beforehand, and elsewhere converted the text afterwards, which loses the unit of a bare number.

**Fix.** A parameter is read by the type of the place where it ends up. If one that was taken for text ends up in a field, at any depth of ROW and ARRAY,
the statement is bound again with that field's type declared for it (`buildTypingRows` in `sql/plan`). The late conversion is gone.
A driver is now also told the field's type for such a parameter, and its other uses see the same rounded value.

**Rejected.** Passing the wanted type down into each construct would have been a fourth list of places. Reading the text as a literal of the field's type
would have mended the stored value, and left the parameter's other uses with text.

**Cost.** Such a statement is bound twice when it is planned. No other statement is.

**Test.** `parameters_in_rows.sql` in `sql/sqltest/testdata` fails without the fix.
