# New time zones and expressions without a stop

**Problem, and how we knew.** A trial rebuilt cb830dda with only the name of its time zones changed, and the other nodes refused it. After a full
restart, a unique index on `replace(reference, '-', '')`, which uses no zone, stopped payments for 16 s at one million rows and 28 s at four million.
`status` said healthy meanwhile. The zones change several times a year, so most releases would have needed that.

An index under one version cannot be written by a node that has only another, which could not even find a row's old entry. So a binary
must have both, and all nodes must agree on which is in force. [A version for stored expressions](expression-versions.md) had rejected a second
meaning, since it was to last for ever. This one lasts for one release.

## What says which rules are in force

| Option | Verdict |
| --- | --- |
| Each node's gate | Nodes hear of the rise up to a second apart, and no transaction orders that. A cached plan would outlive it. |
| A variable of the process | An index and its copy need both rules within one statement. |
| A second function, chosen when a call is bound | It needs no state at run time. But a routine's plans are shared, so an index that calls one could not have its own rules. |
| **The catalog, from which each plan sets its session's `Env`. An index may name other rules, and pins those while its entry is computed** | The switch is an ordinary schema change. A read of the past and a restored backup get the rules of their own catalog. |

A constant is folded only if both rules give it one value. Otherwise a routine's plan would carry one set of rules into the other's index.
All of this is skipped in a release whose two versions are the same, as in 0.1.0. There a statement pays two assignments.

## Copies first, or the switch first

| Option | Verdict |
| --- | --- |
| Switch, keep each old index under the former rules, and rebuild afterwards | This was the first design. No write waits, but no query can use the old index. A payment that looks a row up by it would scan the table until the rebuild ended. |
| **Build the copies, and hand them all over in the switch** | Queries always have an index. The new zones come into force only after the longest rebuild. |

A copy is the one that `REINDEX` makes, so another node takes it over if its builder dies. It stays in its building state until the switch.
If the rows have duplicates by the new rules, the nodes do not try again: every try scans the table, and fails the writers of such duplicates with `40001`.
The switch goes ahead, and that one index falls back on the first design. To hold the switch up instead would let any table's owner keep a whole cluster on old zones.

## What is rebuilt

The binary has both files of zones whole, which is 400 KB more once they differ. So it can tell which zones have changed, and spares an expression whose
zones are constants that have not. Any routine counts as affected: it can cast a text from a row, or read a view, and a needless rebuild holds up nobody.
The same test, with every zone taken as changed, now spares indexes after the restore of a backup that differs only in its zones.

Only the new binary knows what it has changed, and only the old nodes have the catalog. So `upgrade check` passes the definitions, without the roles,
to the new binary's `upgrade foresee`. A list of changed names in `regionfast version` would have tied every later release to today's kinds of change.

## Generated columns

A column has one value for each row, so it cannot have a copy. After the switch it is renewed as before, but its indexes stay in use. A unique one could then miss a duplicate:
a new row gets the new value, while its twin still has the old one.

| Option | Verdict |
| --- | --- |
| All writes to the index wait, as before | That is the stop again. |
| The write also asks that its former value be free | It refuses a row whose former value is another row's new one. Those are duplicates by neither rule. |
| A hidden unique index on the column's expression | Nothing would wait. We left it out, since it must stand in for primary keys, predicates and foreign keys too. |
| **A write waits only if its own value differs between the two rules** | It gives no wrong answer. A change of zones mostly concerns dates that are still to come. |

## The release after the next

That one no longer has the former rules. If it joined before the switch, or while an index had stayed behind, it would compute other entries than its peers.
So `upgrade check` fails then, and nodes tell each other in the handshake which old version they still use. A restored backup in that state takes the old path, on which writes wait.

## What it costs

Three nodes had the table of that trial, with four million rows, on eight cores of a busy machine. The next release had another revision, so the index was rebuilt.
Six clients each inserted a row, looked one up by the index, and tried a duplicate, again and again. None got a wrong answer. These are single runs.

| | From `finalize` to the switch | The three statements: p99 | Longest |
| --- | --- | --- | --- |
| cb830dda, in the trial | | | 28 s, after a full stop |
| Now | 4 to 6 s | 0.18 s | 0.36 s |
| Now, with the builder's node killed after a second | 10 to 11 s | 0.28 s | 4.1 s, from the kill on |

## What stands in the way

- Unicode's tables come with the Go compiler, and only one set is in the binary. A release that moves to a Go with a newer one must carry the old tables, or else it needs a stop.
- A new revision rebuilds every index that is not a plain form, unless its author narrows that in `catalog/revisions.go`.
- The switch needs a moment at which every affected index has its copy. A table with such an index that is made or truncated every second could put it off, and `status` would name that.
- Folders and backups from before 0.1.0 still take the old path, since no binary has their rules.
