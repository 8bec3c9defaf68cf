package clauses

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/localcluster"
)

// securePreamble comes before TLS at a node's --listen address.
const securePreamble = "RFST+"

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

// caller is the holder of a certificate. It trusts any node, so that every refusal is the node's, and it resumes its
// TLS sessions if the node lets it.
type caller struct{ *tls.Config }

func newCaller(t *testing.T, dir, name string) caller {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
	must(t, err)
	return caller{&tls.Config{
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
		InsecureSkipVerify:   true,
		ClientSessionCache:   tls.NewLRUClientSessionCache(0),
	}}
}

// logIn returns the serial number of the certificate that the node showed.
func (c caller) logIn(t *testing.T, n *localcluster.Node) (string, error) {
	config, err := pgconn.ParseConfig("postgres://admin@" + n.SQL.String() + "/regionfast?sslmode=require")
	must(t, err)
	config.TLSConfig = c.Config
	conn, err := pgconn.ConnectConfig(bounded(t), config)
	if err != nil {
		return "", err
	}
	defer conn.Close(t.Context())
	return serial(conn.Conn().(*tls.Conn)), nil
}

func (c caller) profile(n *localcluster.Node) error {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: c.Config, DisableKeepAlives: true}}
	response, err := web.Get("https://" + n.HTTP.String() + "/debug/pprof/")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s, %v", response.Status, err)
	}
	return nil
}

func serial(conn *tls.Conn) string {
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func TestD90Certificates(t *testing.T) {
	needSlow(t)
	program := binary(t)
	stale := t.TempDir()
	c := fiveRegions(t, localcluster.Config{Secure: true, Binary: launcher(t,
		fmt.Sprintf(`[ -e "$data.stale" ] && exec %s "$@" --certs=%s; exec %[1]s "$@"`, program, stale))})
	live := filepath.Join(c.Dir, "certs")
	createLedger(t, c.Nodes[0].DSN())
	l := startLoad(t, c.Nodes, payment)
	handOut := func(from string, files ...string) {
		for _, file := range files {
			must(t, os.WriteFile(filepath.Join(live, file), readFile(t, filepath.Join(from, file)), 0o600))
		}
	}
	issue := func(ca string) string {
		dir := t.TempDir()
		args := []string{"cert", "node", "--ca", ca, "--certs", dir}
		for _, n := range c.Nodes {
			args = append(args, n.SQL.Addr().String())
		}
		mustCommand(t, program, args...)
		mustCommand(t, program, "cert", "client", "admin", "--ca", ca, "--certs", dir)
		return dir
	}

	// While only one of the two files is new, the node goes on with the old pair.
	renewed := issue(live)
	handOut(renewed, "node.crt")
	time.Sleep(1500 * time.Millisecond)
	ask(t, c.Nodes[0].DSN(), "SELECT 1")
	handOut(renewed, "node.key")
	time.Sleep(time.Second)
	pair, err := tls.LoadX509KeyPair(renewed+"/node.crt", renewed+"/node.key")
	must(t, err)
	for _, n := range c.Nodes {
		shown, err := newCaller(t, live, "client.admin").logIn(t, n)
		must(t, err)
		serials := []string{shown}
		for i, address := range []string{n.Listen.String(), n.HTTP.String()} {
			raw, err := net.Dial("tcp", address)
			must(t, err)
			_, err = io.WriteString(raw, []string{securePreamble, ""}[i])
			must(t, err)
			conn := tls.Client(raw, newCaller(t, live, "client.admin").Config)
			must(t, conn.Handshake())
			serials = append(serials, serial(conn))
			conn.Close()
		}
		for i, port := range []string{"--sql", "--listen", "--http"} {
			if serials[i] != pair.Leaf.SerialNumber.String() {
				t.Errorf("after a second, %s still shows the old certificate at %s", n.Name, port)
			}
		}
	}

	// The three steps of docs/operations.md. Whoever kept the old files is given the new authority's ca.crt as well.
	must(t, exec.Command("cp", "-a", live+"/.", stale).Run())
	formerSQL, formerWeb := newCaller(t, stale, "client.admin"), newCaller(t, stale, "client.admin")
	ca := t.TempDir()
	mustCommand(t, program, "cert", "ca", "--certs", ca)
	onlyNew := readFile(t, ca+"/ca.crt")
	both := append(readFile(t, ca+"/ca.crt"), readFile(t, live+"/ca.crt")...)
	for _, dir := range []string{ca, live, stale} {
		must(t, os.WriteFile(dir+"/ca.crt", both, 0o600))
	}
	time.Sleep(1500 * time.Millisecond)
	handOut(issue(ca), "node.crt", "node.key", "client.admin.crt", "client.admin.key")
	time.Sleep(1500 * time.Millisecond)
	admitted := func(want bool) {
		t.Helper()
		for _, n := range c.Nodes {
			_, sqlErr := formerSQL.logIn(t, n)
			_, commandErr := command(program, "status", "--certs", stale, "--host", n.Listen.String())
			for what, err := range map[string]error{"SQL": sqlErr, "a command": commandErr, "HTTP": formerWeb.profile(n)} {
				if (err == nil) != want {
					t.Errorf("%s at %s, with an old certificate: got %v, want admitted: %v", what, n.Name, err, want)
				}
			}
		}
	}
	admitted(true)
	must(t, os.WriteFile(live+"/ca.crt", onlyNew, 0o600))
	time.Sleep(time.Second)
	admitted(false)
	if _, failures := l.during(time.Time{}, time.Now()); len(failures) > 0 {
		t.Errorf("%d payments failed; the first: %v", len(failures), failures[0])
	}
	for _, n := range c.Nodes {
		must(t, n.Term(bounded(t)))
		restart(t, c, n)
	}
	admitted(false)

	// A node with an old certificate is shut out too.
	n := c.Nodes[2]
	n.Kill()
	must(t, os.WriteFile(n.DataDir()+".stale", nil, 0o600))
	n.MayExit(true)
	must(t, n.Start())
	time.Sleep(10 * time.Second)
	expect(t, c.Nodes[0].DSN(), "SELECT count(*) FROM regionfast.nodes WHERE live", "4")
	l.checkNothingLost(t, c.Nodes[0].DSN())
}
