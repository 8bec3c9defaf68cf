# X5. The empty password logged in, and some accepted passwords did not

Status: fixed.

**How it showed.** A role given the verifier of the empty string, or a soft hyphen, was open to the empty password. With
U+200B and three other characters libpq could not log in.

**Cause.** A verifier was stored unchecked, and the library's SASLprep is not libpq's.

**Fix.** A verifier of the empty string is no password. `access/saslprep.go` prepares passwords as libpq does. A
password that was stored earlier stays as it is until it is set again, but if it is the empty one the login is refused.

**Test.** `TestAPasswordIsPreparedAsLibpqPreparesIt` and `TestAVerifierOfTheEmptyPasswordIsNoPassword` in `sql/access`,
and `TestAStoredVerifierOfTheEmptyPasswordDoesNotLogIn` in `sql/pgwire`.

**Cost.** A node hashes one password at a role's first successful login with each new verifier.
