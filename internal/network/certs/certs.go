// Package certs makes and loads the certificates of a secure cluster.
//
// A cluster has one authority, and everything is in one folder:
//
//	ca.crt  ca.key                      the authority; only whoever makes certificates needs the key
//	node.crt  node.key                  a node: may serve, join, and speak the node protocol
//	client.USER.crt  client.USER.key    a SQL user; the user admin may also run operator commands
//
// A certificate is a node's only if it says so, with "Regionfast node" as its common name or as an organizational unit,
// and also has the right to serve (an extended key usage), which no choice of user name can give. The right to serve is
// not enough alone, because a company's own authority gives it to every web server.
//
// Nodes trust each other for being nodes, whatever their host names, as each holds
// a share of all the data anyway; the names in a node's certificate are for SQL clients and browsers.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// Admin is the user whose certificate may run operator commands.
const Admin = "admin"

const (
	authorityName = "ca"
	nodeName      = "node"
	nodeSubject   = "Regionfast node"
	reloadEvery   = time.Second
)

func clientName(user string) string { return "client." + user }

// Identity is what a verified certificate says.
type Identity struct {
	Node bool
	User string // of a client
}

// Anyone is everybody's identity in a cluster without certificates.
var Anyone = Identity{Node: true, User: Admin}

// Operator reports whether the identity may run operator commands.
func (id Identity) Operator() bool { return id.Node || id.User == Admin }

// Identify returns who the client of a connection is: nobody, unless it showed a certificate that was verified.
// The certificate of some other server is nobody's too, since its common name is a host's and not a user's.
func Identify(state tls.ConnectionState) Identity {
	if len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	leaf := state.VerifiedChains[0][0]
	if isNode(leaf) {
		return Identity{Node: true}
	}
	// A certificate that names no use allows every use.
	forClients := slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	if !forClients || mayServe(leaf) || slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageAny) {
		return Identity{}
	}
	return Identity{User: commonName(leaf)}
}

// commonName returns "" if the subject has several, since programs differ in which they take.
func commonName(c *x509.Certificate) string {
	count := 0
	for _, attribute := range c.Subject.Names {
		if attribute.Type.Equal(asn1.ObjectIdentifier{2, 5, 4, 3}) {
			count++
		}
	}
	if count > 1 {
		return ""
	}
	return c.Subject.CommonName
}

func isNode(c *x509.Certificate) bool {
	saysSo := commonName(c) == nodeSubject || slices.Contains(c.Subject.OrganizationalUnit, nodeSubject)
	return saysSo && mayServe(c)
}

func mayServe(c *x509.Certificate) bool {
	return slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

// Keyring is one certificate with its key, and the authority. New connections notice changed files within
// a second, so certificates are renewed without a restart.
type Keyring struct {
	dir, name string
	log       *slog.Logger

	mu       sync.Mutex
	loaded   *material
	loadedAt time.Time
	failing  bool
}

type material struct {
	own       tls.Certificate
	authority *x509.CertPool
	expiry    time.Time // of own, or of an authority above it if that is earlier
}

// LoadNode loads a node's keyring.
func LoadNode(dir string, log *slog.Logger) (*Keyring, error) { return load(dir, nodeName, log) }

// LoadOperator loads the administrator's keyring, or else the node's.
func LoadOperator(dir string) (*Keyring, error) {
	for _, name := range []string{clientName(Admin), nodeName} {
		if _, err := os.Stat(filepath.Join(dir, name+".crt")); err == nil {
			return load(dir, name, slog.Default())
		}
	}
	return nil, fmt.Errorf("%s holds neither client.admin.crt nor node.crt; make one with 'regionfast cert client admin'", dir)
}

// LoadClient loads a user's keyring.
func LoadClient(dir, user string) (*Keyring, error) {
	return load(dir, clientName(user), slog.Default())
}

func load(dir, name string, log *slog.Logger) (*Keyring, error) {
	m, err := read(dir, name)
	if err != nil {
		return nil, fmt.Errorf("cannot use the certificates in %s: %w", dir, err)
	}
	return &Keyring{dir: dir, name: name, log: log, loaded: m, loadedAt: time.Now()}, nil
}

func read(dir, name string) (*material, error) {
	pem, err := os.ReadFile(filepath.Join(dir, authorityName+".crt"))
	if err != nil {
		return nil, err
	}
	m := &material{authority: x509.NewCertPool()}
	if !m.authority.AppendCertsFromPEM(pem) {
		return nil, errors.New("ca.crt holds no certificate")
	}
	if m.own, err = tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key")); err != nil {
		return nil, err
	}
	var chain []*x509.Certificate
	for _, der := range m.own.Certificate {
		c, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		chain = append(chain, c)
	}
	if m.expiry, err = m.verify(chain, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, fmt.Errorf("%s.crt: %w", name, err)
	}
	if name == nodeName && !mayServe(chain[0]) {
		return nil, errors.New("node.crt is a client's certificate")
	}
	if name == nodeName && !isNode(chain[0]) {
		return nil, fmt.Errorf("node.crt is not a node's: its subject needs CN=%[1]s or OU=%[1]s", nodeSubject)
	}
	return m, nil
}

// verify returns for how long a certificate will still be accepted.
func (m *material) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (until time.Time, _ error) {
	options := x509.VerifyOptions{Roots: m.authority, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	paths, err := chain[0].Verify(options)
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(until) {
			until = first.NotAfter
		}
	}
	return until, err
}

// current returns the newest files that made sense. Half-replaced ones do not, and must not stop the node.
func (k *Keyring) current() *material {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.loadedAt) >= reloadEvery {
		m, err := read(k.dir, k.name)
		if err == nil {
			k.loaded = m
		} else if !k.failing {
			k.log.Warn("keeping the certificates that were loaded before", "why", err)
		}
		k.loadedAt = time.Now()
		k.failing = err != nil
	}
	return k.loaded
}

// Expiry returns when the keyring's own certificate runs out, or its authority's if that is earlier.
func (k *Keyring) Expiry() time.Time { return k.current().expiry }

// Server returns the settings for a listener. A client that shows a certificate must show a good one;
// required says whether it may show none.
func (k *Keyring) Server(required bool) *tls.Config {
	auth := tls.VerifyClientCertIfGiven
	oldest := uint16(tls.VersionTLS12)
	if required {
		auth = tls.RequireAndVerifyClientCert
		oldest = tls.VersionTLS13
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		m := k.current()
		return &tls.Config{
			MinVersion:             oldest,
			Certificates:           []tls.Certificate{m.own},
			ClientAuth:             auth,
			ClientCAs:              m.authority,
			SessionTicketsDisabled: true, // a ticket would outlive a change of authority
		}, nil
	}}
}

// Client returns the settings for dialling a node.
func (k *Keyring) Client() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &k.current().own, nil },
		InsecureSkipVerify:   true, // only of the host name: VerifyConnection does the rest
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := k.current().verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if err == nil && !isNode(state.PeerCertificates[0]) {
				err = fmt.Errorf("its subject is %s", state.PeerCertificates[0].Subject)
			}
			if err != nil {
				return &tls.CertificateVerificationError{Err: err}
			}
			return nil
		},
	}
}
