# A body with BEGIN ATOMIC or RETURN changed its meaning with the schema

Status: fixed.

**How it showed.** After `ADD COLUMN x`, a function that said `WHERE id = x` of its parameter returned another row. After
`DROP COLUMN`, which PostgreSQL refuses, a name came to mean a parameter. `*` and NATURAL JOIN took in new columns, a new
overload took over a call, and a label or a sequence that had been renamed was mistaken for its successor.

**Cause.** Such a body is kept as text. It followed renames of tables, routines and types, and nothing else.

**Fix.** A change compares what each body's names stand for before and after, as it does for views. Labels and sequences
are respelled, and a `*` is spelled out when it would grow. Otherwise a drop fails with `2BP01` or cascades, and any other
change fails with `0A000`.

**Test.** `atomic_bodies_keep_meaning.sql` in `sqltest/testdata`.

**Cost.** A change to a table's columns binds every such body twice. A few changes that PostgreSQL allows are refused.
