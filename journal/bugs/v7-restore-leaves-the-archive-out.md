# V7. `restore` without `--at` left the archive out

Status: fixed.

**How it showed.**
A place had one backup and an archive of 100 later commits. `restore PLACE` restored the backup, and exited 0.

**Cause.**
The default was the last backup, from before there was an archive.

**Fix.**
If the archive goes further, `restore` refuses, with `--table` too, and names `--at` and `--backup`. `latest` was not
made the default, since after a mistake it restores the mistake. `backup verify` says what it has not read.

**Test.** `TestRecovery` in `cmd/regionfast`.

**Cost.**
A script that restores from such a place needs a flag.
