# COPY blamed the later of two faulty lines

Status: fixed.

**How it showed.** A file with two faults got another error than in PostgreSQL.

**Cause.** A whole batch of lines was parsed before any was checked against the constraints.

**Fix.** The lines before one that cannot be parsed are checked first.

**Test.** `TestACopyFailsAtItsFirstFaultyLine`.
