package types

import "testing"

// It would compare as a negative number, and its text could not be read back.
func TestAnLSNThatTextRefusesIsRefusedInBinary(t *testing.T) {
	if v, err := LSN.Receive(new(Env), []byte{0x80, 0, 0, 0, 0, 0, 0, 0}); err == nil {
		t.Errorf("it was read as %d", v.Int())
	}
}
