package transport

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

// carried returns the size of a frame on the wire, and checks that it reads back.
func carried(t *testing.T, s *squeezer, now time.Duration, body []byte, burst bool) int {
	frame, squeezed := s.squeeze(now, append(make([]byte, headerSize), body...), burst)
	seal(frame, 0, squeezed)
	if got, _, _, err := readFrame(bufio.NewReader(bytes.NewReader(frame))); err != nil || !bytes.Equal(got, body) {
		t.Fatalf("%d bytes came back as %d: %v", len(body), len(got), err)
	}
	return len(frame) - headerSize
}

func TestFramesAreCompressedOnlyInABurstOrOnAFullLink(t *testing.T) {
	var s squeezer
	text, noise := bytes.Repeat([]byte("transfer "), 200), make([]byte, frameSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	expect := func(when string, now time.Duration, body []byte, burst, smaller bool) {
		if size := carried(t, &s, now, body, burst); size < len(body) != smaller || size > len(body) {
			t.Errorf("%s, %d bytes took %d", when, len(body), size)
		}
	}
	s.acknowledged(time.Second, 70*time.Millisecond)
	s.acknowledged(2*time.Second, 90*time.Millisecond)
	expect("with a short queue", 2*time.Second, text, false, false)
	expect("in a burst", 2*time.Second, bytes.Repeat(text, 1000), true, true)
	s.acknowledged(3*time.Second, 200*time.Millisecond)
	expect("with a long queue", 3*time.Second, text, false, true)
	expect("being noise", 3*time.Second, noise, false, false)
	expect("just after noise", 3*time.Second, text, false, false)
	expect("a second later", 4*time.Second, text, false, true)
	expect("once the queue has gone", 7*time.Second, text, false, false)
}
