# Y14. Nodes on different machines computed different keys

Status: fixed.

**How it showed.** Two machines had different releases of tzdata. A unique index on a day in Asuncion took one row through each
node, and kept an entry after both rows were deleted.

**Cause.** Go's package `time` prefers the machine's zones to those that it embeds. Two more things depended on the machine. On
arm64 the compiler fused a product with a sum in seven places, among them the scaling and the reading of intervals. And `exp`, `sin`
and their kin come from the C library, which chooses its code by the processor.

**Fix.** The binary embeds its zones, and reads no others. Nodes refuse each other unless they have the same
[version of expressions](../expression-versions.md), which names the zones and Unicode's tables. Conversions keep the products apart.
An index that may hold results of the C library notes a digest of them, and a node with another digest neither reads nor writes it.

**Test.** `TestTheMachinesTimeZonesAreIgnored`, `TestABinaryWithOtherTimeZonesIsRefused`,
`TestAMachineThatComputesOtherDigitsDoesNotWriteAnIndexOfThem`, and `TestNoProductIsFusedWithASum`, which reads the assembly for arm64.
Nothing was run on arm64.

**Cost.** New rules for a zone need a new build, and all nodes stopped. The digest is of a sample, so it can miss a rare difference.

`TestABinaryWithOtherTimeZonesIsRefused` was seen to fail without the check in the handshake.
