# An empty `--at` restored the last backup

Status: fixed.

**How it showed.** With a variable that a script had not set, `restore --at "$WHEN"` restored the last backup,
`--table "$T"` the whole database, `backup --encryption-key "$KEY"` wrote plain files, and `backup "$PLACE"` wrote into
the working folder. `--at '0001-01-01 00:00:00Z'` meant `latest`, and `--at '2027-01-31 14:05:00 UTC'` was refused.
`start --encryption-key "$KEY"` made a data folder that was not encrypted. Once those were refused, an empty
`REGIONFAST_ENCRYPTION_KEY`, `REGIONFAST_AT` or `REGIONFAST_TABLE` still did the same.

**Cause.** An empty value and a missing flag looked alike. The `T` of `UTC` was taken for the one after the date.

**Fix.** These empty values are refused, on the command line and in the environment. So is the year 1, and `UTC` is read.

**Test.** `TestAnEmptyArgumentIsRefused`, `TestAnEmptyVariableIsRefused` and `TestEverySpellingOfAMomentIsRead` in
`cmd/regionfast`.

**Cost.** A node whose settings have `REGIONFAST_ENCRYPTION_KEY=` with no value does not start until that line is removed.
