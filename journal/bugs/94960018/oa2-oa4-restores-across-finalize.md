# OA2, OA4. Restores across `finalize` go wrong

**Status:** fixed from this release on.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both were shown with a release that has new formats and rules. Once the archive had a segment from after `finalize`, the old binary's `restore --at` failed for every time (OA2). The new binary restored a later backup into a cluster of the old release, after which `upgrade check` failed, and an upgraded node disagreed with its peers (OA4).

**Cause.** `roughTimeline` and `periodsOf` in `server/backup` read the last segment, and fail at a later format. A restore tells the nodes nothing of its backup's format. Part of each fix belongs in the older binary, so it must be released before the formats change.

**Fix.** The search for a time, and the list of periods, end at the last segment that the binary reads, which they find by bisection. A moment in a later segment is refused for its format.
A node names its newest formats in its reply to `opCheck`, and the command refuses a chain with a later backup or segment before it changes anything. The command decides, because the nodes of 0.1.0 would pass over a format in the request. Their silence stands for their formats.

**Cost.** None. The segment that was being written at `finalize` has the new format, so the old binary cannot restore its few seconds.

**Tests.** Those of `server/backup/laterformats_test.go`, and the part of `TestReleases` in `cmd/regionfast` that is named "a later backup is not restored into this release".
