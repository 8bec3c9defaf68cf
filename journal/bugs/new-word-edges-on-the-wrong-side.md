# `\m` matched at the end of a word, and `\M` at its start

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15, 75 of 20,000 regular expressions gave another result.
`'a- ' ~ '\m(b|\W)'` and `' a' ~ '^ b*\M'` were true.

**Cause.** Go has only one boundary for both edges of a word. We use it where the pattern shows which side the word is on,
and refuse the rest. That was judged from the nearest characters of the pattern's text, which overlooked a second
alternative, a part that may be left out, and a `-` in brackets.

**Fix.** It is judged on the parsed expression: every way on from `\m`, and every way to `\M`, must take a word's character
next to it.

**Test.** `edges_of_words.sql` in `sqltest/testdata`.

**Cost.** Patterns such as `\m[a-z-]+` and `[a-z]*\M`, which were right on most text, now fail with `0A000`, also in a `CHECK`
or an index that already has one. Write `\y`, which gives the old results. Others, such as `\mx?a`, are no longer refused.
