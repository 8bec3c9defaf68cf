# X8. A stranger could tell which roles exist

Status: fixed.

**How it showed.** Every node gave the same salt for a role with a password, and each its own for any other name.

**Cause.** The secret behind the false salts was random for each process.

**Fix.** It is in the catalog, with the role `admin`, from the first password on. A cluster from an earlier release gets
it at its next change of roles or privileges.

**Test.** `TestTheSaltOfARoleThatDoesNotExistComesFromTheCatalog` in `sql`.

**Cost.** One more field of a role, which an earlier release ignores.
