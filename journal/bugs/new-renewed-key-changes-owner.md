# `cert node` changed the owner of a key, and `key new` replaced a link

Status: fixed.

**How it showed.** These are siblings of [O24](o24-key-rotate-replaces-file.md). A certificate that root renewed in a
node's own folder left a key that the node's user could not read, or a real file where a link had been. `key new` wrote
a key over a link whose target was missing, as a link into a tmpfs is after a reboot.

**Cause.** The certificates had a writer of their own, which also did not sync. `key new` looked through the link.

**Fix.** Certificates are written as key files are. `key new` refuses a link, and so does `cert ca`.

**Test.** `TestARenewedKeyKeepsItsPlaceAndWhoMayReadIt` in `network/certs`, and
`TestANewKeyDoesNotReplaceALinkThatLeadsNowhere` in `base/encryption`.

**Cost.** None.
