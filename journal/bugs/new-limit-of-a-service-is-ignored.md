# A node did not see the memory limit of its systemd unit

Status: fixed.

**How it showed.** By reading. The manual says to give each of several nodes on a machine a limit of its own, and with
the unit that it ships, that is `MemoryMax`. Such a node fitted its limits to the whole machine, so clients could have had
the kernel kill it.

**Cause.** Only the limit at the root of `/sys/fs/cgroup` was read. That is a process's own only inside a container.

**Fix.** The node takes the least limit of its own control group and those above it.

**Test.** `TestANodeFindsTheLimitOfItsControlGroup` in `server/node`, on made-up files. No node has been run under a
control group's limit.

**Cost.** Such a node now has smaller limits, and without `--memory` a smaller default.
