# K11. A regular expression's groups took other text than PostgreSQL's

Status: fixed.

**How it showed.** `regexp_replace('EUR100', '^(EU|EUR)(.*)$', '\2')` was `R100`, and not `100`. A group in a repetition
kept a capture from an earlier round.

**Cause.** Go's engine takes the first alternative that works. PostgreSQL fixes the length of the whole match first, and
then that of each part from the left.

**Fix.** Go still finds where a match starts. Unless the pattern is one for which the two agree, `pattern/divide.go`
then finds its end and its groups by PostgreSQL's rules. Refusing such patterns was the other choice, but alternatives
in a group are ordinary. Patterns that mix greedy and non-greedy parts, which were refused, now work too.

**Test.** `regexp_groups.sql` in `sql/sqltest`.

**Cost.** Extracting with a pattern that has a non-greedy part, or groups with alternatives or repetition, reads each
match a few more times. `~` and `regexp_like` are not affected.
