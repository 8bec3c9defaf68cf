# Some classes of regular expressions knew only ASCII

Status: fixed.

**How it showed.** `regexp_replace(name, '[^[:print:]]', '', 'g')` and `regexp_replace(name, '[\W_]', '', 'g')`, which
are common ways to clean text, took the `é` out of `José`. `\s` missed the wide spaces, `[[:punct:]]` missed `«`, and
`\w` missed the vowel signs of Hindi and Thai. With the flag `n`, `[^-a]` left out every character from the newline to
`a`. Of 6,000 random patterns and texts, 153 gave another result than PostgreSQL's.

**Cause.** Patterns are translated for Go's engine, whose classes know only ASCII. Only the classes of letters were
replaced, and `\W` only outside brackets. The newline that `n` adds to a negated class made a range with the dash.

**Fix.** `builtin/pattern/classes.go` has each class as glibc's `C.UTF-8` does, and `initcap` uses the same letters.
None of the 6,000 differs now. Over the first 70,000 code points the classes differ only in the 52 circled letters, in
four digraphs such as `ǅ`, and in about a dozen characters that newer versions of Unicode have added or changed.
PostgreSQL's manual leaves those to the platform. Collating elements such as `[[.a.]]`, which matched wrongly, and some
forms that failed as invalid, are refused with `0A000`.

Two relatives are mended too. In `SIMILAR TO '[[:alnum:]_]+'`, the first `]` was taken to end the class, so the `_` became
a dot. And `~*` did not take `ı` for `I`, nor `İ` for `i`.

The first version counted each repetition of a class at its full size, so `[[:print:]]{1,255}@[[:print:]]{1,255}` became
too complex, and a table with that in a `CHECK` would have taken no more rows. The repetitions now share the class.

**Test.** `regexp_classes.sql` in `sqltest/testdata`, and `builtin/pattern/size_test.go`.

**Cost.** An index or a generated column that an older build computed with such a class, over such characters, holds
its results. `REINDEX` it, or update the rows. Patterns with classes take about half as long again to compile, which
is done once for each.
