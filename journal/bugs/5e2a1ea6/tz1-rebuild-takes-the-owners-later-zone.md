# TZ1. A rebuild makes a right index wrong if only the owner has a default zone

Status: fixed. Found by an independent test of the operator's tools. It came with [the fix of N1](n1-rebuilds-ignore-settings.md), and
[that of N11](n11-rebuild-lacks-a-writers-zone.md) missed it. Release 5e2a1ea6 gets it right.

**The promise.** An index that the nodes rebuild keeps the default time zone of the role that wrote its rows (the changelog). A unique index holds.

**To repeat it.**

1. As `admin`, make `day(timestamptz)`, an IMMUTABLE function that returns `t::date`. Make `fees (id, at)` with a unique index on `day(at)`.
2. As a role `app` that has no defaults, insert `(1, '2020-01-01 20:00Z')`.
3. Run `ALTER ROLE admin SET timezone = 'Asia/Tokyo'`.
4. Have the nodes rebuild the index: lose two of three and run `recover`, or do steps 1 to 3 on 85308f66 and upgrade.

For `app`, `WHERE day(at) = '2020-01-01'` now finds no row, and a second row for that day commits. The index was made, and all its rows were written, under UTC.
It showed in 2 of 2 runs of each kind. Both pass after `ALTER ROLE app SET timezone = 'UTC'`, and both pass on 5e2a1ea6.

**Cause.** The index's `Origin` has no setting that its maker left at the built-in value, so `mendingSettings` takes the owner's present default.
`timeStyles` left out a role with no such default (`len(style) > 0`), so the built-in style was never tried. And `adoptTimeStyle` laid each style
over the owner's, so a writer that sets only `DateStyle` was tried in the owner's zone.

**Fix** (`sql/writtenunder.go`). The built-in style is always tried, since any default may be newer than the rows, a database's too. Each role's defaults are tried both over that and over the rebuild's own.

**Test.** All three cases of `TestARebuildKeepsTheBuiltInZoneOfItsWriters` in `sql` fail without the fix. The steps above now pass on real nodes, with `recover` and with an upgrade.

**Cost.** Such a rebuild first evaluates 1,000 rows for each of up to 18 styles, where it was 9. An index that an earlier release has wrongly rebuilt under UTC looks like one that was written so, and stays so until a REINDEX.
