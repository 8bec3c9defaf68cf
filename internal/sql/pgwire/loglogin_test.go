package pgwire

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
)

func TestARefusedLoginAddsLittleToTheLog(t *testing.T) {
	var logged strings.Builder
	socket, _ := net.Pipe()
	defer socket.Close()
	c := &conn{socket: socket, server: &Server{tls: new(tls.Config), log: slog.New(slog.NewTextHandler(&logged, nil))}}
	name := strings.Repeat("\x01\xff", 4000)
	c.logLogin(name, errors.New("no role "+name))
	if logged.Len() == 0 || logged.Len() > 2000 {
		t.Errorf("the line has %d bytes", logged.Len())
	}
}
