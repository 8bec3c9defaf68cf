# A role that may insert could kill a node with a few bytes of binary COPY

Status: fixed.

**How it showed.** 200 connections each announced a field of 60 MB and sent ten bytes of it. A node of 2.5 GiB ran out
of memory at once.

**Cause.** The reader allocated the announced length, and only the bytes that had come were counted. Likewise nothing
counted the values that COPY had parsed, which for empty fields take 24 times their text, nor a parameter such as
`1e100000`, which takes 40 KB and could not be cancelled.

**Fix.** The buffer grows with what has come. Parsed values are counted, and are written at 8 MiB if nothing makes COPY
hold them all.

**Test.** `TestTheLengthThatACopyAnnouncesTakesNoMemory` and `TestValuesThatOutgrowTheirTextAreCounted` in `sql`.

**Cost.** A COPY into a table with triggers, or with a key to itself, now counts all its values against `--memory`.
