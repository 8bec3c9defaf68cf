package pgwire

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAQuickAnswerCarriesItsAcknowledgementAfterASlowOne(t *testing.T) {
	const rounds = 16
	f := serve(t)
	conn := f.connect()
	bareAcks := func() (count int) {
		f.must(control(conn.PgConn().Conn(), func(fd int) {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			f.must(err)
			count = int(info.Segs_in - info.Data_segs_in)
		}))
		return count
	}
	ofQuick := 0
	for range rounds {
		f.exec(conn, "SELECT pg_sleep(0.1)")
		before := bareAcks()
		f.exec(conn, "SELECT 1")
		ofQuick += bareAcks() - before
	}
	if ofQuick > rounds/2 { // on a busy machine a few are not quick
		t.Errorf("%d of %d quick statements were acknowledged in a packet of their own", ofQuick, rounds)
	}
}
