# A version for stored expressions

**Problem, and how we knew.** Fixes changed what `regexp_replace`, `NULLIF` and `SIMILAR TO` return. After an upgrade from
a1363c0, or a restore of its backup, indexes on them missed rows and took duplicates ([V4](bugs/v4-upgrade-left-indexes-wrong.md)).
The changelog had a growing list of indexes to rebuild by hand, and it named none of these. Collations had been handled in a
third way, by keeping their old meaning for older tables, in six places of the planner.

## When to mark

| Option | Why not |
| --- | --- |
| One transaction at the first start marks all tables, as after an unsafe recovery | Every transaction must wait for it, a restore needs a hook of its own, and a change feed reads old catalogs. |
| A version in each index | Every place that copies or makes an index must set it, and CHECKs and columns need their own. |
| **A version in each table's stored row; the reader marks its own copy** | Chosen. It takes no transaction, and there is no moment at which an old index is trusted. The next write of the table stores the marks. |

The marks are those that an unsafe recovery already had, so the same background work ends them. That work is idempotent, which is
all that it needs to survive a kill.

## Writes, while a unique index is rebuilt

No node can accept a key without knowing the new keys of all old rows, so some pass over the table must come first.

| Option | Why not |
| --- | --- |
| Go by the old entries | It accepts duplicates. |
| Each write scans the table | Not built. The wait still grows with the rows, every writer pays it, and the scans conflict with each other. |
| Keep the old functions until the rebuild ends | That is the second meaning of collations again, for every fix. |
| **Writes that need the index wait, and forms that never changed are spared** | Chosen. |

The spared forms (`catalog/plainforms.go`) are a list of what is known to be the same, since the lists of what had changed were
incomplete. 46 such expressions gave the same values and types on 3,000 random rows under eb4638d, a1363c0, 85308f66 and this build.

Three nodes were upgraded from a1363c0 with four tables of 200,000 rows, on eight cores that another such cluster shared. Clients
inserted, looked rows up and tried duplicates throughout. None got a wrong answer. Nor did any in a second run, in which all
nodes were killed three times.

| The table has | The slowest INSERT |
| --- | --- |
| a unique index on `lower(ref)` | 0.02 s |
| a plain index on `regexp_replace`, and a CHECK with `~` | 0.01 s |
| a unique index on `regexp_replace` | 17.8 s |
| a unique generated column, all of whose values changed | 28.0 s, which includes the line above |

The last wait is still a known issue, and `TestAWriteDoesNotWaitForTheRenewalOfAUniqueGeneratedColumn` is expected to fail.

## Generated columns

PostgreSQL never computes a stored value again. But here the old value came from our bug, and a unique constraint on it takes a
second row with the same input. So the nodes compute it again, and write only rows that differ. At first they left alone a column in a key,
and one that calls a routine, which may have been replaced on purpose. That kept our bug's values, so 1b32e406 computed both kinds.
For routines that was a mistake, and it was taken back. Nothing tells our bug's values from those of a replaced routine, such as last
year's fees, and those exist nowhere else. An upgrade must not overwrite them. So they stay, as in PostgreSQL, and the log names the column.

A value stays if the new one would take another row's primary key, break a constraint, or leave children behind. No `ON UPDATE` action
runs: `SET NULL` would lose a link, and `CASCADE` would fire triggers. The row's other columns are still renewed, and the table stays
doubted, so the log repeats the remedy. Parents go before children, and up to four passes let a row take a key that a later row gives up.
The planner uses a column's expression only to write, so queries go by the stored value throughout.

## Machines that differ

Time zones are now the binary's own, and part of the version, as are Unicode's tables. The C library cannot be: with and without
fused multiply-add, one glibc's `exp` differed for 50 of 100,000 arguments.

| Option | Why not |
| --- | --- |
| Our own correctly rounded functions | They would differ from PostgreSQL's in the last digit, which is why we call the library. |
| Nodes whose libraries differ refuse each other | An update of the operating system would shut a node out, though no index uses such a function. |
| **An index that may call one notes a digest of its builder's results** | Chosen. It takes 25 ms, once, on a node that meets such an index. |

**Wrong guesses.** A first test of pruning passed without the fix, because the literals
of its query had become parameters.

**Left out.** A domain's CHECK is not compared with old rows again. A partition key has no digest of its machine.
