# Parsing BEGIN failed with 40001 after a schema change on another node

Status: fixed.

**How it showed.** A random comparison on three nodes made the schema `public` anew through one node. On another, an idle session then
prepared `BEGIN`, and was told `40001`, although it had done nothing.

**Cause.** Parse of a statement that is not a query looked up the search path, for the types of its parameters. Unlike a query, it did not look again
when the node's catalog turned out to be old.

**Fix.** It looks nothing up if there are no parameters, and otherwise looks again.

**Test.** `TestParsingAUtilityStatementSurvivesAChangeOnAnotherNode` in `sql`.

**Wrong guess.** We first blamed the rerun of a pipelined transaction, and a deferred trigger in it. The pipeline had not yet been sent.
