# `recover` could leave half of one catalog and half of another

Status: fixed.

**How it showed.** Found by reading, and the split was shown in the simulator. The range with the catalog's objects
could split among them, for its size or its load. An unsafe recovery could then keep a table and lose its column's type,
or its schema. No node can load such a catalog, so nobody could have mended it.

**Cause.** Nothing kept the objects in one range.

**Fix.** A range that would split among them splits before or after them instead. A cluster whose objects are in two
ranges already keeps those until they are small and cold enough to merge.

**Test.** `TestTheCatalogsDefinitionsStayInOneRange` in `sim`, with a planted bug.

**Cost.** That one range can grow beyond the usual size.
