package transport

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

// carried returns the size of a frame on the wire, and checks that it reads back.
func carried(t *testing.T, s *frameCompressor, now time.Duration, body []byte, burst bool) int {
	frame, flags := s.compress(now, append(make([]byte, headerSize), body...), burst)
	seal(frame, 0, flags, 0)
	if got, err := readFrame(bufio.NewReader(bytes.NewReader(frame))); err != nil || !bytes.Equal(got.body, body) {
		t.Fatalf("%d bytes came back as %d: %v", len(body), len(got.body), err)
	}
	return len(frame) - headerSize
}

func TestFramesAreCompressedOnlyInABurstOrOnAFullLink(t *testing.T) {
	var s frameCompressor
	text, noise := bytes.Repeat([]byte("transfer "), 200), make([]byte, frameSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	expect := func(when string, now time.Duration, body []byte, burst, smaller bool) {
		if size := carried(t, &s, now, body, burst); size < len(body) != smaller || size > len(body) {
			t.Errorf("%s, %d bytes took %d", when, len(body), size)
		}
	}
	expect("with no queue", 2*time.Second, text, false, false)
	expect("in a burst", 2*time.Second, bytes.Repeat(text, 1000), true, true)
	s.toldFull(3 * time.Second)
	expect("with a long queue", 3*time.Second, text, false, true)
	expect("being noise", 3*time.Second, noise, false, false)
	expect("just after noise", 3*time.Second, text, false, false)
	expect("a second later", 4*time.Second, text, false, true)
	expect("once the queue has gone", 7*time.Second, text, false, false)
}

func TestOnlyAStandingQueueMakesALinkFull(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name  string
		delay func(sent time.Duration) time.Duration
		full  bool
	}{
		{"a receiver that stops for 300 ms in each second", func(sent time.Duration) time.Duration {
			return max(0, sent%time.Second/(700*ms)*(time.Second-sent%time.Second))
		}, false},
		{"a clock that drifts", func(sent time.Duration) time.Duration { return sent / 2500 }, false},
		{"a queue of 30 ms", func(sent time.Duration) time.Duration { return min(sent/10, 30*ms) }, false},
		{"a queue of 60 ms", func(sent time.Duration) time.Duration { return min(sent/10, 60*ms) }, true},
	} {
		var g gauge
		full := false
		for sent := time.Duration(0); sent < 5*time.Minute; sent += 5 * ms {
			full = g.full(time.Second+sent+c.delay(sent), uint32(sent.Microseconds())-1e6) || full // the stamps wrap around
		}
		if full != c.full {
			t.Errorf("%s: full is %t", c.name, full)
		}
	}
}
