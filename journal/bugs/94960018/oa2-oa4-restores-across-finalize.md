# OA2, OA4. Restores across `finalize` go wrong

**Status:** open.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both were shown with a release that has new formats and rules. Once the archive had a segment from after `finalize`, the old binary's `restore --at` failed for every time (OA2). The new binary restored a later backup into a cluster of the old release, after which `upgrade check` failed, and an upgraded node disagreed with its peers (OA4).

**Cause.** By reading, `roughTimeline` and `periodsOf` in `server/backup` read the last segment, and fail at a later format. A restore tells the nodes nothing of its backup's format. Part of each fix belongs in the older binary, so it must be released before the formats change.

**Test.** `TestATimeBeforeTheArchiveChangedItsFormatIsRestored` and `TestThePeriodBeforeTheArchiveChangedItsFormatIsOffered` in `server/backup` (OA2) are expected to fail. So is the part of `TestReleases` in `cmd/regionfast` that is named "a later backup is not restored into this release" (OA4).
