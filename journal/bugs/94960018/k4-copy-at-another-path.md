# K4. A founder's old copy serves alone at another path

Status: open. A fix was made, and undone. Found by a second reader of [the argument](../5e2a1ea6/kb69-a-founders-copy-serves-alone.md) that no fix exists, which was made for a whole machine.

**How it shows.** A copy of the first node's folder from before the cluster grew is started at another path, with no `--join`. It serves its old rows, and takes commits, which never reach the cluster.

**Cause.** The machine's list of peers is named after the folder's path, and a node reads only its own.

**The attempt.** [This patch](../../results/lists-at-other-paths.patch) also reads the lists of the cluster at other paths. It made the copy wait, but it also stopped an original whose copy had grown: see [JB3](jb3-grown-copy-stopped-the-original.md).

**Test.** `TestAFoundersOldCopyAtANewPathServesNoOldRows` in `server/node` is expected to fail.
