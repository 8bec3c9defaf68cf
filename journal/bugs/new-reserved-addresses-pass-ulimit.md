# Under `ulimit -v`, four ordinary INSERTs killed a node

Status: fixed.

**How it showed.** A node had `--memory 1920MiB` and `ulimit -v` of 2,560 MiB. Four sessions inserted 50,000 rows at a
time, and after 11 s it ran out of memory. Under `ulimit -d` of the same size it did not.

**Cause.** `ulimit -v` counts addresses that hold no data: the program, and what Go reserves for its tables. That is
1.2 GiB, which the node took for room.

**Fix.** The node measures those addresses as it starts, and takes them off that limit. The manual says to allow for them.

**Test.** `TestUnderUlimitOfAddressesTheReservedOnesAreNoRoom` in `server/node`.

**Cost.** Under `ulimit -v` the limits, and the default of `--memory`, are smaller.
