package backup

import (
	"testing"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/version"
)

func TestFormatsAndExpressionsChangeOnlyWithTheClustersVersion(t *testing.T) {
	hasNewFormat := newestFormat != previousFormat || segmentFormat != previousSegmentFormat
	if version.Oldest == version.Newest && (hasNewFormat || exprversion.HasChanged()) {
		t.Error("nothing would keep the previous release from meeting the new forms; raise version.Newest")
	}
	if exprversion.HasChanged() && newestFormat == previousFormat {
		t.Error("the previous release would restore indexes whose entries it cannot compute; raise newestFormat")
	}
}
