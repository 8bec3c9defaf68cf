# G5. Nested types stopped all schema changes

Status: fixed. Found by an independent test of the access rules.

**How it showed.** A role with no grant made forty temporary types, each with two fields of the one before, and cast NULL to the
last. Nothing could end that statement, and it kept the catalog's lock.

**Cause.** Several functions walk a type's fields with no look for a cancellation, and there were 2^40. The limit of 16,384 fields
applied only to an expression that had been bound.

**Fix.** CREATE TYPE applies that limit, which bounds every such walk, since a type's fields cannot be changed. `anyPart` also
visits each type once.

**Test.** `TestNestedTypesCannotDoubleWithoutEnd` failed without the fix.

**Cost.** CREATE TYPE fails with `54000` for a type that no expression could have.

**The same mistake elsewhere.** Nesting through arrays and domains is in the test. A larger type that 5e2a1ea6 has stored stays,
and the other walks of it are still unbounded.
