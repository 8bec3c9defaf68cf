# FA4: a COPY was read again by the columns of a later migration

**Who found it.** An independent test of clients and their protocol.

**How it showed.** An `ALTER TABLE` committed while a client was sending the rows of a `COPY FROM`. The COPY succeeded. A binary amount of 2500 was stored as `1.235e-320` after a change to `double precision`, and after `DROP fee, ADD tax` each value went into its neighbour's column.

**Cause.** `copyFrom` keeps its data so that it can run again, and it planned each run anew. It never compared the new plan's columns with those for which it had asked for the data.

**Fix.** The data keeps its columns. A later plan, or the plan for a load's new keys, whose columns differ in number, name or type ends the COPY with `40001`, and the node does not run it again. A COPY that lists its columns still succeeds beside an `ADD COLUMN`.

**Cost.** None on the plain path.

**Elsewhere.** A prepared statement makes this check in `planFor`. A simple query's description, and the start of a `COPY TO`, are taken back with the run that sent them.

**Test.** `TestACopyIsNeverReadByOtherColumnsThanItWasSentFor`.
