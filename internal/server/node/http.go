package node

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"sync"
	"time"

	"regionfast/internal/network/certs"
	"regionfast/internal/network/preauth"
	"regionfast/internal/server/console"
	"regionfast/internal/server/core"
)

const (
	loginCodeLife = 5 * time.Minute
	sessionLife   = 12 * time.Hour
)

// serveHTTP answers at the --http address. Health and metrics are open to all, and with or without TLS, as
// load balancers and scrapers need. In a secure cluster the rest needs TLS and a login.
func (n *node) serveHTTP(l net.Listener) *http.Server {
	private := http.NewServeMux()
	private.Handle("/", console.Handler(n.report, nil))
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.HandleFunc("GET /health/live", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, n.state()) })
	mux.HandleFunc("GET /health/ready", n.answerReadiness)
	mux.Handle("GET /metrics", n.metricsHandler())
	if n.keyring == nil && n.cfg.Insecure {
		mux.Handle("/", private)
	} else if n.keyring == nil {
		mux.Handle("/", n.requireOwnName(private))
	} else {
		mux.Handle("/", n.requireLogin(private))
	}

	server := &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       5 * time.Second,
		WriteTimeout:      time.Minute, // pprof lengthens it for a long profile
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, webConnKey{}, c) },
	}
	go server.Serve(&webListener{Listener: l, security: n.security(false)})
	return server
}

// answerReadiness tells a load balancer whether to send clients here. Only a minority of the nodes is ever sick.
// One with a lesser condition names it, and stays in service.
func (n *node) answerReadiness(w http.ResponseWriter, r *http.Request) {
	if m := n.member.Load(); m != nil && m.proxies.answer(w, r) {
		return
	}
	if n.state() != Ready {
		http.Error(w, n.whyNotReady(), http.StatusServiceUnavailable)
		return
	}
	if problem := n.certificateProblem(); problem != "" {
		http.Error(w, "the node is not ready: "+problem, http.StatusServiceUnavailable)
		return
	}
	if left := n.member.Load().replicasToClear(); left > 0 {
		why := fmt.Sprintf("the node serves SQL, but %d of its replicas may not vote yet, as after a reboot", left)
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	c := n.member.Load().core
	reception, why := c.Reception()
	if report := c.Health().Report(); reception == core.Welcome && len(report.Conditions) > 0 {
		fmt.Fprintf(w, "%s, but in trouble: %s\n", Ready, report.Reasons())
		return
	}
	answerReception(w, r, reception, why)
}

// answerReception is the rest of answerReadiness, for a node that serves. One whose clients are to leave ends their
// sessions itself, between transactions, so no proxy should cut them.
func answerReception(w http.ResponseWriter, r *http.Request, reception core.Reception, why string) {
	if reception == core.Welcome {
		fmt.Fprintln(w, Ready)
	} else {
		http.Error(w, why, noNewSessions(r))
	}
}

func (n *node) consoleURL() string {
	if n.keyring != nil {
		return "https://" + n.self.HTTPAddress + "/"
	}
	return "http://" + n.self.HTTPAddress + "/"
}

func (n *node) loginURL() string {
	if n.keyring == nil {
		return n.consoleURL()
	}
	return n.consoleURL() + "?login=" + n.logins.issue(loginCode, loginCodeLife)
}

// requireOwnName guards a node that trusts whoever reaches loopback. A page in a browser on this machine could, by
// having its own site's name resolve to loopback, but its requests then carry that name.
func (n *node) requireOwnName(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := (&url.URL{Host: r.Host}).Hostname()
		own := (&url.URL{Host: n.self.HTTPAddress}).Hostname()
		if name != "localhost" && name != own && net.ParseIP(name) == nil {
			http.Error(w, "Use "+n.consoleURL(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// requireLogin admits the administrator's certificate, or a browser that has followed a link from "regionfast login".
func (n *node) requireLogin(next http.Handler) http.Handler {
	cookieName := fmt.Sprintf("regionfast-%x", sha256.Sum256([]byte(n.self.HTTPAddress)))[:20] // cookies ignore ports
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secure, _ := r.Context().Value(webConnKey{}).(*webConn).stream().(*tls.Conn)
		cookie, noCookie := r.Cookie(cookieName)
		switch {
		case secure == nil:
			http.Error(w, "This node is secure: use "+n.consoleURL(), http.StatusForbidden)
		case n.logins.valid(loginCode, r.URL.Query().Get("login")):
			n.log.Info("a browser has logged in to the console", "from", r.RemoteAddr)
			http.SetCookie(w, &http.Cookie{Name: cookieName, Value: n.logins.issue(loginCookie, sessionLife), Path: "/", Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode})
			http.Redirect(w, r, "/", http.StatusSeeOther)
		case certs.Identify(secure.ConnectionState()).Operator(), noCookie == nil && n.logins.valid(loginCookie, cookie.Value):
			next.ServeHTTP(w, r)
		default:
			http.Error(w, "Log in first: run 'regionfast login' and open the link that it prints.", http.StatusUnauthorized)
		}
	})
}

type secretKind bool

const (
	loginCode   secretKind = false // works once, as it is left in the browser's history
	loginCookie secretKind = true
)

// logins holds the secrets that have been given to browsers. Only an operator can add to it.
type logins struct {
	mu     sync.Mutex
	expiry map[secret]time.Time
}

type secret struct {
	kind secretKind
	hash [sha256.Size]byte // so that the time of a lookup tells nothing
}

func (l *logins) issue(kind secretKind, life time.Duration) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.expiry == nil {
		l.expiry = map[secret]time.Time{}
	}
	maps.DeleteFunc(l.expiry, func(_ secret, t time.Time) bool { return time.Now().After(t) })
	text := rand.Text()
	l.expiry[secret{kind, sha256.Sum256([]byte(text))}] = time.Now().Add(life)
	return text
}

func (l *logins) valid(kind secretKind, text string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := secret{kind, sha256.Sum256([]byte(text))}
	ok := time.Now().Before(l.expiry[s])
	if kind == loginCode {
		delete(l.expiry, s)
	}
	return ok
}

// webListener bounds the number of connections, and lets each choose whether to use TLS.
type webListener struct {
	net.Listener
	security *tls.Config
	preauth  preauth.Set
}

func (l *webListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &webConn{Conn: raw, leave: l.preauth.Enter(raw)}
	c.stream = sync.OnceValue(func() net.Conn {
		if l.security == nil {
			return raw
		}
		const tlsHandshake = 0x16 // no HTTP method begins with it
		peeked := peekedConn{raw, bufio.NewReaderSize(raw, 16)}
		if first, err := peeked.reader.Peek(1); err == nil && first[0] == tlsHandshake {
			return tls.Server(peeked, l.security)
		}
		return peeked
	})
	return c, nil
}

type webConnKey struct{}

type webConn struct {
	net.Conn
	stream func() net.Conn // decided by the first read
	leave  func()
}

func (c *webConn) Read(p []byte) (int, error)  { return c.stream().Read(p) }
func (c *webConn) Write(p []byte) (int, error) { return c.stream().Write(p) }

func (c *webConn) Close() error {
	c.leave()
	return c.Conn.Close()
}

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }
