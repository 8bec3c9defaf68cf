# R9. A cluster whose nodes all got new addresses never started

Status: fixed.

**How it showed.** Five nodes restarted with intact folders, new addresses and those in `--join`, and waited for ever.

**Cause.** A member dialled only the addresses in its own table.

**Fix.** Until it is ready, a node asks each address in `--join` for the members that it knows, and merges them.

**Test.** `TestAClusterWhoseNodesAllChangeTheirAddressesStarts` in `server/node`.

**Cost.** Protocol: a probe can ask for members. A node that is not ready makes one call a second to each seed.
