package budget

import "testing"

func TestAllowancesDoNotAddUpWithoutEnd(t *testing.T) {
	pool := new(Pool)
	pool.SetLimit(128 << 20)
	hog, other := &Account{Pool: pool}, &Account{Pool: pool}
	fill := func() (shares []*Share) {
		for len(shares) < 10_000 {
			share := new(Share)
			if share.Cover(hog, Allowance) != nil {
				break
			}
			shares = append(shares, share)
		}
		return shares
	}
	shares := fill()
	if held := int64(len(shares)) * Allowance; held != 2*pool.Limit() {
		t.Fatalf("shares within their allowance hold %d MiB", held>>20)
	}
	if err := new(Share).Cover(other, SmallAllowance); err != nil {
		t.Errorf("a payment got %v", err)
	}
	for _, share := range shares {
		share.Release(hog)
	}
	if again := fill(); len(again) != len(shares) {
		t.Errorf("after a release there is room for %d of %d", len(again), len(shares))
	}
	hog.Close()
	if again := fill(); len(again) != len(shares) {
		t.Errorf("after a close there is room for %d of %d", len(again), len(shares))
	}
}
