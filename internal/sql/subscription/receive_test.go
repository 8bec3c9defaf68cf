package subscription

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/sql/sqlerr"
)

// The warning is the one that PostgreSQL 18 sends.
func TestAStreamEndsIfThePublisherSkipsAPublication(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() { _, _ = io.Copy(io.Discard, theirs) }()
	go func() {
		publisher := pgproto3.NewBackend(theirs, theirs)
		publisher.Send(&pgproto3.NoticeResponse{
			Severity: "WARNING", Code: "55000", Message: `skipped loading publication "p"`, Routine: "LoadPublications",
		})
		publisher.Send(&pgproto3.CopyDone{})
		_ = publisher.Flush() // the receiver stops reading
	}()
	config, err := pgconn.ParseConfig("")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := pgconn.Construct(&pgconn.HijackedConn{Conn: ours, Config: config})
	if err != nil {
		t.Fatal(err)
	}
	r := &receiver{worker: new(worker), from: source{conn}, queue: new(queue), overlap: new(overlap), heard: time.Now()}
	if err := r.run(t.Context()); sqlerr.CodeOf(err) != sqlerr.UndefinedObject {
		t.Errorf("the stream has ended with %v", err)
	}
}
