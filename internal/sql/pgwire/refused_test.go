package pgwire

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

func TestAnotherAuthoritysCertificateIsInTheAuditLog(t *testing.T) {
	authority, trusted := issue(t, "authority", nil), x509.NewCertPool()
	trusted.AddCert(authority.Leaf)
	own := []tls.Certificate{*issue(t, "node", authority, x509.ExtKeyUsageServerAuth)}
	f := serveOn(t, loopback(t), Config{TLS: &tls.Config{Certificates: own, ClientCAs: trusted}})
	logIn := func(signer *tls.Certificate) (*pgx.Conn, error) {
		config := f.config()
		shown := []tls.Certificate{*issue(t, "admin", signer, x509.ExtKeyUsageClientAuth)}
		config.TLSConfig = &tls.Config{RootCAs: trusted, ServerName: "node", Certificates: shown}
		return pgx.ConnectConfig(t.Context(), config)
	}
	admin, err := logIn(authority)
	f.must(err)
	f.exec(admin, "ALTER SYSTEM SET regionfast.audit_log = on")
	const logged = `SELECT EXISTS (SELECT FROM regionfast.audit_log
		WHERE kind = 'login refused' AND role_name = 'admin' AND detail LIKE 'certificate % was refused%')`
	for range 300 {
		if _, err := logIn(issue(t, "authority", nil)); err == nil {
			t.Fatal("it is admitted")
		}
		var found bool
		f.must(admin.QueryRow(t.Context(), logged).Scan(&found))
		if found {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Error("there is no entry")
}

func TestASuperuserCanConnectWhenAnotherRoleHasAllTheSessions(t *testing.T) {
	f := serve(t)
	f.exec(f.connect(), "CREATE USER hog")
	f.server.mu.Lock()
	f.server.maxSessions = 1
	f.server.mu.Unlock()
	config := f.config()
	config.User = "hog"
	_, err := pgx.ConnectConfig(t.Context(), config)
	f.expectError(err, "FATAL 53300")
	f.connect()
}
