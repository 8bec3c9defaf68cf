# DK5. A node panicked if its disk filled during a write to the MANIFEST

Status: fixed. Found by an independent test of storage on small file systems.

**How it showed.** Another program filled the disk for half a second during a merge: `panic: the store cannot go on: MANIFEST flush failed`.
So did 30 of 195 starts on a disk that was almost full.

**Cause.** Pebble takes any failed write to its MANIFEST as fatal.

**Fix.** The write waits for room beneath Pebble, and the file keeps 256 KiB beyond its end. A start does not wait, but exits and asks for
room. So does a node whose sync fails for lack of room, as nobody knows then what the disk has.

**Test.** `TestEachCallToTheDiskFailsInTurn` in `disk/fault` fails without the fix. It also found a panic that nobody had listed:
Pebble's, when the sync of its folder fails.

**Cost.** 256 KiB of disk.
