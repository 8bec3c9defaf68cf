# P6. An audit entry silently left out all parameters after the hundredth

Status: fixed.

**How it showed.** An INSERT of 60 rows of two values lost its last ten.

**Cause.** A fixed bound on their number.

**Fix.** The bound is 8 MiB, and a last element says how many were left out. A statement's own entries always have that
much room. Those of its triggers and routines share it, so that they do not grow as the square of a batch.

**Test.** `TestAnEntryHasAllTheParametersOfItsStatement` in `server/node`.

**Cost.** The entries of large batches are larger.
