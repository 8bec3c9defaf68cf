# TE2. A cursor's calls are checked for whoever fetches from it

Status: fixed. Found by an independent test of the fixes of loads and rights. It came with [the fix of G2](g2-calls-without-execute.md).

**How it showed.** A SECURITY DEFINER function returned a `refcursor`, whose query called a volatile function that only the owner may call.
The caller's FETCH failed with `42501`, in 3 runs of 3. So does a FETCH after `SET ROLE`, from a cursor that was declared before it.
Both work in PostgreSQL 15 and in 5e2a1ea6. The first still works if the function is STABLE.

**Cause.** It was read in the code. `permitCall` in `sql/privileges.go` trusts only the plan in `Session.permitted`. A FETCH does not
put its cursor's plan there, so a call that was permitted at the OPEN is checked again, for the present role.

**Test.** `TestADefinersCursorCallsWhatItsOwnerMay` in `sql` fails without the fix.

**Fix.** A cursor's plan counts as permitted for as long as it is open.

**Cost.** None.
