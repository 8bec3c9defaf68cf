# OL5. An unchecked body reached a schema without USAGE

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** With `check_function_bodies` off, a RETURN named a schema that was made later, and read a public table there. Such a body is bound with no check of USAGE, even by its caller's path.

**Fix.** Its schemas must exist when it is made, and the path has only those that the caller may use. A body that is already stored keeps the schemas that it names.

**Test.** `TestAnUncheckedBodyReachesNoClosedSchema`.
