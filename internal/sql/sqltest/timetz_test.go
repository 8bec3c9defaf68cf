package sqltest

import (
	"testing"

	"regionfast/internal/kv/memkv"
)

func TestATimeAtATimeZoneIsRefusedAsUnsupported(t *testing.T) {
	expect(t, connect(t, serve(t, memkv.New()), "admin"), "SELECT '12:00'::time AT TIME ZONE 'UTC' => ERROR 0A000")
}
