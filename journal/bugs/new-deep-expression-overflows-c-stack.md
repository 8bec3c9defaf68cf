# Any role could kill a node with one call of `pg_get_expr`

Status: fixed.

**How it showed.** `SELECT pg_get_expr('(a[a[...((a OR b) IS NULL)...]])', 0, true)`, with 1,980 subscripts, needs no privilege
and has 6 KB. It ended the process with a segmentation fault. Under `ulimit -s unlimited`, which gives a thread 2 MiB of
stack, so did a sum of 1,950 terms. A superuser's view or CHECK of that depth took the same path.

**Cause.** The bound on a statement's depth was measured for the parser. The library's way back from a tree to text is
also in C, and takes several times as much stack for each level. If its text does not parse to the same tree, we put each
operand in brackets, which doubles the depth again.

**Fix.** A tree is measured before it is written out, and may be 1,500 messages high. 24 shapes were then tried at ten depths
on stacks of 2 MiB. `pg_get_expr` returns a deeper text as it was given. A policy whose condition cannot be written out
now ends the connection that lists it, where an assertion would have stopped the node.

**Test.** `TestDeepTreesAreNotTurnedBackIntoText` in `sql/parse`.

**Cost.** A view, a CHECK or another definition with over about 750 operators inside each other fails with `54001`, or with
half as many if it needs brackets. Lists, and chains of AND or of OR, may still be long. Such a definition from an earlier
build still works, but the catalog shows it with the names that it was made with, and `pg_policy` cannot be read.
