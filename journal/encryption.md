# Encryption at rest, under the file system's interface

**The problem.** An operator must be able to encrypt data folders, backups and the archive, and to change the key,
without a stop and without writing terabytes again.

**What we chose.** Envelope encryption, in the format of age. The operator's key file opens a ring of data keys, which
is kept beside the data. Rotating rewrites the ring, which is one small file and so can be replaced atomically.

- Files that are written whole (backups, the archive, rings) are age files, so they are authenticated, and `age` can
  read them if we are gone.
- Pebble and the Raft log read and write at any offset, and both already take a `vfs.FS`. We wrap that, with AES-256 in
  counter mode from the standard library, and a key for each file. No code above it knows.

**Why not an authenticated mode for the folder.** It needs blocks with tags, so a small append would rewrite its block.
A torn write could then destroy bytes that had been synced and acknowledged, which the log promises never happens.
RocksDB and CockroachDB use counter mode for the same reason.

**The trap.** Counter mode must never encrypt two things at one offset under one key, and the Raft log recycles its
segments. So a segment gets a new salt when it is reused. After a crash the log goes on in a new segment.

**Why not leave it to LUKS.** For the folder that is as good, and we do not discourage it. It does nothing for a bucket.

**What it costs.** Encrypting and writing the files is 2.3% of a node's CPU under the ledger's load, and the
[difference for a transfer](results/2027-01-01-operations.md#encryption-at-rest) is below the noise.

**Retiring a key does not destroy it.** At first it did. But the command cannot know whether a node or a place has yet
to be rotated, and one that had been forgotten could never be opened again. The old keys now move to a second file.

**Not done.** Converting a folder in place: replication rebuilds a node anyway, and that path is well tested.
