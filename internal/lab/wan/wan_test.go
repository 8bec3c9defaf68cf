package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"
)

// echoes starts a network whose sites, one in each region, echo what they are sent.
func echoes(t testing.TB) (*Network, func(from, to Region) *net.TCPConn) {
	var sites []Site
	for _, r := range AllRegions {
		l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 99, 1, 1+byte(r))})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go func() {
					defer conn.Close()
					io.Copy(conn, struct{ io.Reader }{conn})
				}()
			}
		}()
		listen := l.Addr().(*net.TCPAddr).AddrPort()
		advertise := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 99, 2, 1 + byte(r)}), listen.Port())
		sites = append(sites, Site{Region: r, Listen: listen, Advertise: advertise})
	}
	n, err := Start(sites)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n, func(from, to Region) *net.TCPConn {
		conn, err := net.DialTCP("tcp4", &net.TCPAddr{IP: sites[from].Listen.Addr().AsSlice()}, net.TCPAddrFromAddrPort(sites[to].Advertise))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func ping(t testing.TB, conn net.Conn) time.Duration {
	start := time.Now()
	conn.Write([]byte{1})
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	return time.Since(start)
}

// stream sends random bytes and then closes, and expects them all back and then the close.
func stream(t testing.TB, conn *net.TCPConn, size int) {
	sent := make([]byte, size)
	rand.Read(sent)
	go func() {
		conn.Write(sent)
		conn.CloseWrite()
	}()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("sent %d bytes and got %d back, or other ones: %v", size, len(got), err)
	}
}

func TestNothingArrivesEarly(t *testing.T) {
	_, dial := echoes(t)
	for _, to := range AllRegions {
		start, trip := time.Now(), USWest.RoundTrip(to)
		conn := dial(USWest, to)
		if ping(t, conn); time.Since(start) < 2*trip {
			t.Errorf("connecting to %v and asking took %v", to, time.Since(start))
		}
		if took := ping(t, conn); took < trip {
			t.Errorf("asking %v took %v", to, took)
		}
	}
}

func TestMoreThanAWindowArrivesWholeAndIsCounted(t *testing.T) {
	n, dial := echoes(t)
	stream(t, dial(USEast, USCentral), 3*window)
	if s := n.Stats(); s.Bytes[USEast][USCentral] != 3*window || s.TotalBytes() != 6*window {
		t.Errorf("counted %v", s.Bytes)
	}
}

func TestACapSlowsALink(t *testing.T) {
	n, dial := echoes(t)
	n.Cap(2 << 20)
	start := time.Now()
	if stream(t, dial(USEast, USCentral), 1<<20); time.Since(start) < time.Second/2 {
		t.Errorf("1 MiB at 2 MiB/s took %v", time.Since(start))
	}
}

func TestAOneWayCutHoldsOnlyThatWayUntilItHeals(t *testing.T) {
	n, dial := echoes(t)
	conn := dial(USEast, USCentral)
	ping(t, conn) // a handshake needs both directions
	n.Cut(int(USCentral), int(USEast))
	conn.Write([]byte("held"))
	conn.CloseWrite()
	for n.Stats().Bytes[USEast][USCentral] <= 1 {
		time.Sleep(time.Millisecond)
	}
	conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("expected silence, got %v", err)
	}
	n.Heal()
	conn.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(conn); string(got) != "held" {
		t.Fatalf("after the heal: %q, %v", got, err)
	}
}

// BenchmarkError reports how much longer than it should a round trip takes, beside 100 MB/s of bulk.
func BenchmarkError(b *testing.B) {
	n, dial := echoes(b)
	conn, bulk := dial(USEast, USCentral), dial(USWest, USCentral)
	go io.Copy(io.Discard, struct{ io.Reader }{bulk})
	go func() {
		block := make([]byte, 100_000)
		for range time.Tick(2 * time.Millisecond) { // and as much again comes back
			if _, err := bulk.Write(block); err != nil {
				return
			}
		}
	}()
	ping(b, conn)
	before := n.Stats()
	var extra []time.Duration
	for b.Loop() {
		extra = append(extra, ping(b, conn)-USEast.RoundTrip(USCentral))
	}
	slices.Sort(extra)
	used := n.Stats().Since(before)
	b.ReportMetric(float64(extra[len(extra)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(extra[len(extra)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(used.TotalBytes())/1e6/b.Elapsed().Seconds(), "relayed-MB/s")
	b.ReportMetric(used.CPU.Seconds()/b.Elapsed().Seconds(), "cores")
}
