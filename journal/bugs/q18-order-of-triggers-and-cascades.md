# Q18. Triggers and cascades ran in another order than PostgreSQL's

Status: fixed.

**How it showed.** An AFTER DELETE trigger named `"Archive"` ran after the cascade, and found no children. Every cascade
of a statement came before any trigger. A trigger for each statement fired again for each level of a cascade.

**Cause.** `settle` did all the work of foreign keys first, and each cascade was a statement with triggers of its own.

**Fix.** One queue holds both, by row and then by name, where foreign keys have PostgreSQL's name
`RI_ConstraintTrigger`. A statement and its cascades share the state of their triggers for each statement, and only a
trigger's last place in the queue counts.

**Test.** `sqltest/testdata/event_order.sql`.

**Cost.** Work that has a row trigger between its rows cannot share trips. So deleting or rekeying many parents in a
table that has an AFTER row trigger takes a few trips for each row, where it took a few in all. Without such a trigger
nothing changes.
On a lone node, a DELETE that cascades to 20,000 rows, with AFTER row triggers on both tables, took 1.8 s, and 0.5 s
before (one run each).
