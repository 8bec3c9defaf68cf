package room

import "testing"

const reserve = 64 << 20

func TestEachUseLeavesRoomForThoseAfterIt(t *testing.T) {
	var l Ledger
	l.Measured(2*reserve, reserve)
	last := 0
	for _, use := range []Use{Adding, Deleting, Collecting, Freeing} {
		claims := 0
		for l.Claim(use, 1<<20) {
			claims++
		}
		if claims < 8 {
			t.Errorf("use %d got %d MiB", use, claims)
		}
		last += claims
	}
	if left := 2*reserve - last<<20; left != lastBytes || l.Claim(Deleting, 1) || !l.Claim(Essential, reserve) {
		t.Errorf("%d bytes are left, and not for essential work alone", left)
	}
}

func TestAHoldOutlastsAMeasurement(t *testing.T) {
	var l Ledger
	l.Measured(reserve, reserve)
	held := l.Hold(Copying, reserve/2)
	l.Measured(reserve, reserve)
	if !held || l.Fits(Copying, 1<<20) {
		t.Fatal("the room is given out twice, or not at all")
	}
	l.Release(reserve / 2)
	l.Measured(reserve, reserve)
	if !l.Fits(Copying, reserve/2) {
		t.Error("the room does not come back")
	}
}

func BenchmarkClaim(b *testing.B) {
	var l Ledger
	l.Measured(1<<62, reserve)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			l.Claim(Adding, 400)
		}
	})
}
