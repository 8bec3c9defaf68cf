# A feed named rows by a text that they never had

Status: fixed.

**How it showed.** A fuzzer applied the feed of random schema changes to a copy. After `ALTER id TYPE varchar(3) USING
left(id, 3)` the deletion had a NULL key, and after `numeric(5, 1)` it had the rounded one, so the copy kept the old row
too. Under `REPLICA IDENTITY FULL` an old row had NULL for each value that the new type could not read. And an update of
a key from `1.0` to `1.00` came without the old key, which PostgreSQL sends.

**Cause.** [The fix of O7](o7-rewrite-sends-wrong-deletes.md) compared the key's types and not their modifiers, and
looked only at the primary key. An update was thought never to change that.

**Fix.** In the first three cases the table is truncated and sent anew. An update has its old key if the text differs.

**Test.** `TestARewriteThatRoundsAKeyNamesNoRowByItsNewText` and `TestARewriteSendsNoOldRowThatNeverWas` in
`server/node`, and `TestAnUpdateHasItsOldKeyIfThatIsEqualButReadsOtherwise` in `sql/feed`.

**Cost.** Those rewrites send all the rows, and not only the changed ones.
