package backup

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
)

func TestARotationTriesTheOperatorsAddressesFirst(t *testing.T) {
	r := newRotation(&Client{address: "host"}, []string{"fallback"}, []string{"a", "host"})
	if want := []string{"host", "fallback", "a"}; !slices.Equal(r.addresses, want) {
		t.Errorf("at first it tries %v", r.addresses)
	}
	r.prefer("a", []string{"a", "b"})
	if want := []string{"a", "host", "fallback", "b"}; !slices.Equal(r.addresses, want) {
		t.Errorf("after a has answered it tries %v", r.addresses)
	}
}

func TestARotationKeepsTheNodesThatAReplyLeavesOut(t *testing.T) {
	r := newRotation(&Client{address: "host"}, nil, []string{"a", "host"})
	for _, live := range [][]string{nil, {"host"}} {
		r.prefer("host", live)
		if !slices.Equal(r.addresses, []string{"host", "a"}) {
			t.Errorf("after a reply with %v it tries %v", live, r.addresses)
		}
	}
}

func TestARotationGivesUpOnANodeOfAnotherProtocol(t *testing.T) {
	node, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	defer node.Close()
	const welcome = `{"Refusal": {"Reason": "incompatible", "Message": "another protocol"}}`
	go func() {
		if conn, err := node.Accept(); err == nil {
			defer conn.Close()
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(welcome))), welcome...))
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := newRotation(&Client{address: node.Addr().String()}, nil, nil)
	_, err = r.ask(ctx, message{op: opDescribe}, func(why error) {
		if strings.Contains(why.Error(), "another protocol") {
			cancel()
		}
	})
	if err == nil || !strings.Contains(err.Error(), "another protocol") {
		t.Errorf("it would go on trying: %v", err)
	}
}
