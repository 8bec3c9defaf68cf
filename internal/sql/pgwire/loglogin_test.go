package pgwire

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/audit"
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

func TestAFloodOfRefusedLoginsAddsLittleToTheLog(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		var logged strings.Builder
		log := slog.New(slog.NewTextHandler(&logged, nil))
		socket, _ := net.Pipe()
		defer socket.Close()
		c := &conn{socket: socket, server: &Server{tls: new(tls.Config), log: log}}
		queue := audit.NewQueue(nil, log)
		for range 1000 {
			c.logLogin("eve", errors.New("wrong password"))
			queue.Add(audit.Entry{Kind: audit.LoginRefused, At: time.Now(), Role: "eve"})
		}
		if lines := strings.Count(logged.String(), "\n"); lines != 2*60 {
			t.Errorf("a thousand refusals made %d lines", lines)
		}
		time.Sleep(time.Minute)
		c.logLogin("eve", errors.New("wrong password"))
		if !strings.Contains(logged.String(), "earlier_ones_not_logged=940") {
			t.Error("the log does not say how many it lacks")
		}
	})
}
