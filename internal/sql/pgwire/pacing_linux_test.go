package pgwire

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// After a stall, the kernel's queue has thousands of connections whose clients have gone.
func TestAClientThatLeftBeforeItWasAcceptedIsNotInvited(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.Write([]byte("a request for TLS")); err != nil {
		t.Fatal(err)
	}
	client.Close()
	time.Sleep(doubtfulUntil)
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	pacer := loginPacer{addresses: map[netip.Addr]*clientAddress{}}
	if _, err := pacer.enter(socket.RemoteAddr()).awaitTurn(t.Context(), socket); err != errClientLeft {
		t.Errorf("its wait for a turn ended with %v", err)
	}
}
