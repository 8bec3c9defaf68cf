# A deferrable unique key was not held

**Who found it.** We did, while we tried other ways of writing a key for the mistake of [DA1](da1-insert-succeeds-on-a-committed-key.md).

**How it showed.** Under `UNIQUE ... DEFERRABLE`, two open transactions each inserted one value, and both got `INSERT 0 1`. In PostgreSQL the second waits at the end of its statement. Only one could commit.

**Cause.** Such an index has an entry for each row, and its check only read the entries of a value. So no key stood for the value, and nothing was locked.

**Fix.** The check first locks and deletes the key that a plain unique index would have. The deletion's version makes the next holder read after that commit.

**Cost.** One more trip for each check in a transaction block, and one more key in the commit for each value.

**Test.** `TestADeferrableUniqueKeyIsHeldOnceItHasBeenChecked`.
