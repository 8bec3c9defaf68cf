package sql

import (
	"fmt"
	"testing"
)

// These tests are of memory that once escaped the count. Their engines have 32 MiB for statements.

func TestTheNamesOfCustomSettingsAreCounted(t *testing.T) {
	c, _ := open(t)
	const names, nameBytes = 10, 900_000
	for i := range names {
		c.must(fmt.Sprintf("SELECT set_config('a.' || repeat('x', %d) || %d, '', true)", nameBytes, i))
	}
	if kept, counted := c.initial.Bytes(), c.account.Held(); counted < int64(kept) {
		t.Errorf("the session keeps %d bytes of names, and %d are counted", kept, counted)
	}
}
