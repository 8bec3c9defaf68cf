# Clusters of the lab deleted each other's stamp pages

Status: fixed.

**How it showed.** With two benchmarks in different network namespaces, a restart of a process in one looked like a reboot.

**Cause.** The folder of pages was named after the cluster's loopback network, and emptied at the start. The claim on a
network holds only within a namespace, but `/dev/shm` is shared.

**Fix.** The name has the namespace too. The folder is under `REGIONFAST_WITNESS_DIR`, if that is set.

**Test.** `TestNamespacesKeepTheirOwnStampPages` in `lab/localcluster`. It needs the right to make a namespace.

**Cost.** None.
