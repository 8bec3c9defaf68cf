# How a stored expression keeps the objects that it named

**Problem, and how we knew.** The catalog keeps expressions and views as SQL text, and binds that text for each plan.
[Two reproductions](bugs/w1-stored-calls-chose-another-function.md) showed it choosing another function than its
statement had. PostgreSQL stores a bound tree, with OIDs.

| Option | Stored form | What a dump needs | Outcome |
| --- | --- | --- | --- |
| Store the ID of each call beside the text | new, with a migration | still the third option, since a dump is text | not built |
| Store each expression's search path | new | the same; a later overload on that path still takes the call | not built |
| Spell each call so that resolution chooses the same function | unchanged | nothing more | chosen |

**The choice.** A dump must be respelled whichever form is stored, so that one mechanism now serves both. The speller asks
the planner's own overload resolution, in the scope where the text will be read. It adds a schema, and then casts, only
where they are needed, so that tools which compare definitions mostly see what they wrote. After each schema change the
bindings are compared, and a change that no spelling survives is refused.

**What it cannot do.** No cast picks `f(anyelement)` over a later `f(int)`, or `f(int)` over `f(int, int DEFAULT 0)`.
PostgreSQL accepts those, and then writes a dump that means something else. Here they fail with `0A000`.

A table's expression may name a routine without its schema. So a built-in function or type that a release adds
[yields to a user's of that name](bugs/new-built-ins-took-stored-calls.md).

**A wrong guess.** Comparing the lists of bindings for equality refused the very changes that had been respelled, since a
new cast names one more type.
