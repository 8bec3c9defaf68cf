# An aggregate took the wrong overload of its function

Status: fixed.

**How it showed.** The schemas of all the SQL scripts were dumped and loaded again. One aggregate was refused, since the
dump made two overloads in another order. With overloads for a domain and its base, it silently gave another result.

**Cause.** The choice of an aggregate's functions took all composite types for one, and a domain for its base.

**Fix.** A function with exactly the declared types wins, and one for another composite type does not count. A built-in
function with exactly those types comes before a user's, unless the search path says otherwise.

**Test.** The script `aggregate_overloads.sql`.

**Cost.** None. An aggregate that exists keeps its functions.
