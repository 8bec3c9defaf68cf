# Reports: vouchers, and sweeps of the region's own replicas

**Status:** in use. [The chapter](../docs/architecture/reports.md) says how it works.
