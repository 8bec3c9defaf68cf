package backup

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"regionfast/internal/kv"
)

// archiveAcrossAnUpgrade has the seconds from 10 to 30, of which the last two are in the next release's format.
func archiveAcrossAnUpgrade(t *testing.T) *Archive {
	a := newPlace(t)
	backedUp(t, a, 1, 0, 10)
	var last string
	for after := 10; after < 30; after += 2 {
		last = stored(t, a, after, after+2)
	}
	file, err := os.ReadFile(last)
	ok(t, err)
	data, err := decompressor.DecodeAll(file[:len(file)-sha256.Size], nil)
	ok(t, err)
	data[0] = segmentFormat + 1
	body := compressor.EncodeAll(data, nil)
	sum := sha256.Sum256(body)
	ok(t, os.WriteFile(last, append(body, sum[:]...), 0o600))
	if _, err := countChanges(t, a, Moment{LSN: second(29)}); !isOfLaterFormat(err) {
		t.Fatalf("the last segment should be refused for its format: %v", err)
	}
	return a
}

func isOfLaterFormat(err error) bool {
	return err != nil && strings.Contains(err.Error(), fmt.Sprint("has format ", segmentFormat+1))
}

func TestATimeBeforeTheArchiveChangedItsFormatIsRestored(t *testing.T) {
	n, err := countChanges(t, archiveAcrossAnUpgrade(t), Moment{Wall: noon.Add(15 * time.Second)})
	if err != nil || n != 5 {
		t.Fatalf("it replays %d changes of 5: %v", n, err)
	}
}

func TestThePeriodBeforeTheArchiveChangedItsFormatIsOffered(t *testing.T) {
	periods, err := archiveAcrossAnUpgrade(t).Periods(t.Context())
	want := Period{noon.Add(10 * time.Second), noon.Add(28 * time.Second)}
	if err != nil || len(periods) != 1 || periods[0] != want {
		t.Fatalf("it offers %v, and not %v: %v", periods, want, err)
	}
}

func TestATimeAfterTheArchiveChangedItsFormatIsRefused(t *testing.T) {
	a := archiveAcrossAnUpgrade(t)
	for _, moment := range []Moment{{}, {Wall: noon.Add(28100 * time.Millisecond)}, {Wall: noon.Add(29 * time.Second)}} {
		if n, err := countChanges(t, a, moment); !isOfLaterFormat(err) {
			t.Errorf("for %v it replays %d changes: %v", moment, n, err)
		}
	}
	if n, err := countChanges(t, a, Moment{Wall: noon.Add(27900 * time.Millisecond)}); err != nil || n != 17 {
		t.Errorf("just before then, it replays %d changes of 17: %v", n, err)
	}
}

func TestAChainIsRefusedForNodesThatDoNotReadItsFormats(t *testing.T) {
	c, err := archiveAcrossAnUpgrade(t).ChainTo(t.Context(), Moment{LSN: second(15)})
	ok(t, err)
	ok(t, c.eachChange(t.Context(), "", Options{}, func(*kv.Change) error { return nil }))
	ok(t, c.checkFormats(message{limit: newestFormat, bytes: segmentFormat}))
	for _, older := range []message{{limit: newestFormat - 1, bytes: segmentFormat}, {limit: newestFormat, bytes: segmentFormat - 1}} {
		if c.checkFormats(older) == nil {
			t.Errorf("nodes of the formats %d and %d may take it", older.limit, older.bytes)
		}
	}
}
