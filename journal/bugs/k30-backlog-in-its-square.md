# K30. A feed or an archive that was far behind took time in the square of its backlog

Status: fixed.

**How it showed.** A slot promises twelve hours, but a consumer that was an hour or two behind could never catch up. The
guides told it to start again from a new snapshot.

**Cause.** Versions are stored by key and read by time, so each page was a pass over the whole backlog.

**Fix.** When over eight pages are left, the reader's node cuts the keys into pieces that each fit a page, reads each
piece once, and keeps the runs in an encrypted file with no name (`server/backlog`). Pages then come from that file.
Until it is ready, or if it fails, the reader is answered as before. With 512 MiB and 2.9 million rows of random keys, a
feed took 39 s where a1363c0 took 115 s, and sent the same bytes. Six million rows took 141 s. (One run each, on a busy
machine whose load varied.) A backlog that is larger than the file may be is sorted a part at a time, so the square
remains, in units of that file and not of a page.

**Test.** `TestABacklogTakesAFewPasses` in `server/backlog`, which takes 261 passes with no room for the file.

**Cost.** While it catches up, a reader takes up to half of the disk's free space beyond a tenth, and at most 16 times
`--memory`.
