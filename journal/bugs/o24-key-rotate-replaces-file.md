# O24. `key rotate` changed the key file's owner, and replaced a link

Status: fixed.

**How it showed.** Run as root, it left a file that the node's user could not read. A link into a tmpfs became a real
file on the disk.

**Cause.** It renamed a new file over the name.

**Fix.** It follows links, and gives the new file the old one's owner, group and mode. `key retire` writes the retired
keys beside the file that the link leads to.

**Test.** `TestAReplacedFileKeepsItsPlaceOwnerAndMode` in `base/encryption`.

**Cost.** None.
