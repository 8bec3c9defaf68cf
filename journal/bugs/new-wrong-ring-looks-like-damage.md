# The wrong `keys.age` was reported as a corrupt Raft log

Status: fixed.

**How it showed.** A node whose `keys.age` came from another node with the same key file, or from before a rotation, said
that its log was corrupt. The manual's cure for that is to empty the folder, although the rows were whole.

**Cause.** Nothing tied the ring of data keys to its folder.

**Fix.** `identity.json` names the newest data key, by a hash, and a ring without it is refused. A folder that an older
release made has no such name, and behaves as before until it is rebuilt.

**Test.** `TestTheKeysOfAnotherFolderOrAnEarlierTimeAreRefused` in `disk/datadir`.

**Cost.** One more field in `identity.json`, which older releases ignore.
