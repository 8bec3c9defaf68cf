package node

import (
	"crypto/tls"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/certs"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
)

func TestSecureNodeRefusesEachWrongWayIn(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n, ours, theirs := newTestNode(t, "east"), t.TempDir(), t.TempDir()
	for _, dir := range []string{ours, theirs} {
		ok(t, certs.CreateAuthority(dir, time.Hour))
		ok(t, certs.CreateNode(dir, dir, []string{n.ip}, time.Hour))
		ok(t, certs.CreateClient(dir, dir, "admin", time.Hour))
		ok(t, certs.CreateClient(dir, dir, "app", time.Hour))
	}
	as := func(dir, user string) *tls.Config {
		keyring, err := certs.LoadClient(dir, user)
		ok(t, err)
		config := keyring.Client()
		config.VerifyConnection = nil // an intruder does not care who answers
		return config
	}
	anonymous := &tls.Config{InsecureSkipVerify: true}
	n.Certs = ours
	n.start().awaitReady()

	t.Run("sql", func(t *testing.T) {
		with := func(dir, name string) []string {
			return []string{"sslmode=verify-full", "sslrootcert=" + ours + "/ca.crt", "sslcert=" + dir + "/" + name + ".crt", "sslkey=" + dir + "/" + name + ".key"}
		}
		_, err := n.query("SELECT 1", with(ours, "client.admin")...)
		ok(t, err)
		for name, options := range map[string][]string{
			"no TLS":                    {"sslmode=disable"},
			"no certificate":            {"sslmode=require"},
			"a guessed password":        {"sslmode=require", "password=admin"},
			"another user's":            with(ours, "client.app"),
			"a node's":                  with(ours, "node"),
			"another authority's admin": with(theirs, "client.admin"),
		} {
			if _, err := n.query("SELECT 1", options...); err == nil {
				t.Errorf("%s got in", name)
			}
		}
	})

	t.Run("calls", func(t *testing.T) {
		call := func(config *tls.Config, method string, request any) error {
			return transport.Dialer{TLS: config}.Call(t.Context(), n.Listen, method, request, nil)
		}
		ok(t, call(as(ours, "admin"), admin.StatusMethod, nil))
		for _, method := range []string{admin.InitMethod, admin.StatusMethod, admin.DrainMethod, admin.DecommissionMethod, admin.RecoverMethod, admin.LoginMethod, backup.Method, joinMethod, probeMethod, sessionsMethod, signalMethod, musterMethod, identifyMethod} {
			for name, config := range map[string]*tls.Config{"no TLS": nil, "no certificate": anonymous, "a user": as(ours, "app"), "another authority": as(theirs, "admin")} {
				if err := call(config, method, nil); transport.ReasonOf(err) != transport.Denied {
					t.Errorf("%s by %s: %v", method, name, err)
				}
			}
		}
		fails(t, call(as(ours, "admin"), joinMethod, membership.Applicant{}), "cannot act as a node's")
	})

	t.Run("http", func(t *testing.T) {
		browser := func(config *tls.Config) *http.Client {
			jar, _ := cookiejar.New(nil)
			return &http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		}
		check := func(name string, client *http.Client, scheme string, want bool) {
			for _, path := range []string{"/", "/api/report", "/debug/pprof/heap", "/?login=", "/metrics/../api/report"} {
				if status, _ := get(client, scheme+"://"+n.HTTP+path); (status == http.StatusOK) != want {
					t.Errorf("%s, %s: %d", name, path, status)
				}
			}
		}
		check("no TLS", plainClient, "http", false)
		check("no certificate", browser(anonymous), "https", false)
		check("a user", browser(as(ours, "app")), "https", false)
		check("another authority", browser(as(theirs, "admin")), "https", false)
		check("the administrator", browser(as(ours, "admin")), "https", true)

		link, err := admin.Client{Address: n.Listen, Dialer: transport.Dialer{TLS: as(ours, "admin")}}.Login(t.Context())
		ok(t, err)
		first, second := browser(anonymous), browser(anonymous)
		get(first, link)
		get(second, link)
		check("the link", first, "https", true)
		check("the link again", second, "https", false)

		if status, body := get(browser(anonymous), "https://"+n.HTTP+"/metrics"); status != http.StatusOK || !strings.Contains(body, "certificate_expiry") {
			t.Errorf("metrics: %d", status)
		}
	})
}

func TestASecureNodeThatServesOthersFoundsNoClusterUnasked(t *testing.T) {
	for config, founds := range map[*Config]bool{
		{SQL: "127.0.0.1:5432"}:                         true,
		{SQL: "127.0.0.1:5432", Certs: "c"}:             true,
		{SQL: "0.0.0.0:5432", Insecure: true}:           true,
		{SQL: "0.0.0.0:5432", Certs: "c"}:               false,
		{SQL: "10.0.1.5:5432", Certs: "c"}:              false,
		{SQL: "127.0.0.1:5432", Join: []string{"a:74"}}: false,
	} {
		if config.foundsByItself() != founds {
			t.Errorf("%+v should found a cluster: %v", *config, founds)
		}
	}
}
