# Two kinds of function made huge results before they counted them

Status: fixed.

**How it showed.** A role with no privileges gave `json_to_record` an array of 100,000 letters, as `char(10000000)[]`. The
node grew by a gigabyte in seconds, and the statement ignored `statement_timeout`. `normalize` made 495 MB of 45.

**Cause.** The functions that make rows of JSON counted each field as small, though padding or an exponent can make it a
million times its text, and they did not look for a cancellation inside an array. `normalize` reserved at most 128 MiB,
and its result was measured only once it had been made.

**Fix.** Each value's growth is counted as it is made. A normal form that may be too large is measured first.

**Test.** `TestHostileStatementsAreRefused` in `sql`, and `TestANormalFormThatIsTooLargeIsNotMade` in `sql/builtin`.

**Cost.** `normalize` reads a text of over 6 MB twice. `is_normalized` fails with `54000` if the normal form has over 64 MiB.
