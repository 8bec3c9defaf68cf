package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
)

// The node hangs up after the length, which spares the test from sending so much.
func TestAReplyMayBeAPageAndTheLargestTransaction(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if _, err := readMessage(far, maxStreamMessage); err == nil {
			_, _ = far.Write(binary.BigEndian.AppendUint32(nil, (224+192)<<20))
		}
	}()
	if _, err := (&Stream{conn: near}).Ask(t.Context(), []byte("next")); !errors.Is(err, io.EOF) {
		t.Errorf("the caller did not wait for the reply: %v", err)
	}
}
