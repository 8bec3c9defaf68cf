package pgwire

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/xdg-go/scram"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/session"
)

func verifierOf(password string) string {
	client, _ := scram.SHA256.NewClientUnprepped("", password, "")
	keys, _ := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: "salt", Iters: 4096})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$4096:%s$%s:%s",
		encode([]byte("salt")), encode(keys.StoredKey), encode(keys.ServerKey))
}

func TestAStoredVerifierOfTheEmptyPasswordDoesNotLogIn(t *testing.T) {
	f := serve(t)
	f.exec(f.connect(), fmt.Sprintf("CREATE USER careless PASSWORD '%s'; CREATE USER careful PASSWORD 'right'",
		verifierOf("placeholder")))
	replaced := 0
	txn := f.store.Begin(kv.Options{})
	for rest := (base.Span{Start: kv.FirstSQLKey, End: kv.FirstTableKey}); !rest.Empty(); {
		rows, after, err := txn.Scan(t.Context(), rest, 0, false)
		f.must(err)
		for _, r := range rows {
			if old := []byte(verifierOf("placeholder")); bytes.Contains(r.Row, old) {
				txn.Put(r.Key, bytes.ReplaceAll(r.Row, old, []byte(verifierOf("")))) // as earlier releases stored it
				replaced++
			}
		}
		rest = after
	}
	f.must(txn.Commit(t.Context()))
	if replaced == 0 {
		t.Fatal("the verifier is not in the catalog")
	}

	engine := session.NewEngine(session.Config{DB: f.store, Cluster: f.store, WallClock: time.Now, Node: 2, Memory: 64 << 20})
	f.must(engine.Start(t.Context()))
	authority := issue(t, "authority", nil)
	trusted := x509.NewCertPool()
	trusted.AddCert(authority.Leaf)
	certificate := issue(t, "node", authority, x509.ExtKeyUsageServerAuth)
	server := NewServer(engine, Config{TLS: &tls.Config{Certificates: []tls.Certificate{*certificate}}})
	listener := loopback(t)
	go server.Serve(listener)
	defer server.Shutdown(t.Context())
	logIn := func(user, password string) error {
		config, err := pgx.ParseConfig("postgres://" + listener.Addr().String() + "/regionfast?sslmode=disable")
		f.must(err)
		config.User = user
		config.Password = password
		config.TLSConfig = &tls.Config{RootCAs: trusted, ServerName: "node"}
		conn, err := pgx.ConnectConfig(t.Context(), config)
		if err == nil {
			conn.Close(t.Context())
		}
		return err
	}
	for range 2 {
		f.must(logIn("careful", "right"))
		if err := logIn("careless", ""); err == nil || !strings.Contains(err.Error(), "28P01") {
			t.Errorf("the empty password gave %v", err)
		}
	}
}
