package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"regionfast/internal/base/encryption"
)

// backdating lets a new certificate work on a machine whose wall clock is behind.
const backdating = 24 * time.Hour

// CreateAuthority makes a cluster's authority in dir. It never replaces one.
func CreateAuthority(dir string, lifetime time.Duration) error {
	for _, file := range []string{authorityName + ".crt", authorityName + ".key"} {
		if _, err := os.Lstat(filepath.Join(dir, file)); err == nil {
			return fmt.Errorf("%s already holds an authority, and a new one would lock out every certificate that it signed", dir)
		}
	}
	return issue(nil, dir, authorityName, lifetime, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Regionfast authority " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	})
}

// CreateNode makes or renews a node's certificate in dir, signed by the authority in authorityDir.
// Clients may reach the node by any of the host names or IP addresses.
func CreateNode(authorityDir, dir string, hosts []string, lifetime time.Duration) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: nodeSubject},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, h := range hosts {
		if ip := net.ParseIP(h); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if h == "" || strings.ContainsAny(h, ":/, ") {
			return fmt.Errorf("%q is neither a host name nor an IP address", h)
		} else {
			template.DNSNames = append(template.DNSNames, h)
		}
	}
	return sign(authorityDir, dir, nodeName, lifetime, template)
}

// CreateClient makes or renews a user's certificate in dir, signed by the authority in authorityDir.
func CreateClient(authorityDir, dir, user string, lifetime time.Duration) error {
	if user == "" || strings.ContainsAny(user, `/\`) {
		return fmt.Errorf("%q cannot be the name of a user", user)
	}
	return sign(authorityDir, dir, clientName(user), lifetime, &x509.Certificate{
		Subject:     pkix.Name{CommonName: user},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

// sign issues a certificate, and leaves the authority's own beside it, so that dir is complete.
func sign(authorityDir, dir, name string, lifetime time.Duration, template *x509.Certificate) error {
	certificate := filepath.Join(authorityDir, authorityName+".crt")
	authority, err := tls.LoadX509KeyPair(certificate, filepath.Join(authorityDir, authorityName+".key"))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s does not hold ca.crt and ca.key; make them with 'regionfast cert ca'", authorityDir)
	} else if err != nil {
		return fmt.Errorf("cannot use the authority in %s: %w", authorityDir, err)
	}
	if end := authority.Leaf.NotAfter; end.Before(time.Now()) {
		return fmt.Errorf("the authority in %s ran out on %s; make a new one", authorityDir, end.Format(time.DateOnly))
	}
	trusted, err := os.ReadFile(certificate)
	if err != nil {
		return err
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	if err := issue(&authority, dir, name, lifetime, template); err != nil {
		return err
	}
	return replace(filepath.Join(dir, authorityName+".crt"), trusted, 0o644)
}

// issue writes a new key and its certificate, which signs itself if there is no authority.
func issue(authority *tls.Certificate, dir, name string, lifetime time.Duration, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(lifetime)
	if template.NotAfter.After(authority.Leaf.NotAfter) { // it would be refused from then on anyway
		template.NotAfter = authority.Leaf.NotAfter
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := replace(filepath.Join(dir, name+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return replace(filepath.Join(dir, name+".crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

// replace writes a file so that a running node never reads half of it. The mode is for a new file.
func replace(path string, data []byte, mode os.FileMode) error {
	_, absent := os.Stat(path)
	if err := encryption.ReplaceFile(path, data); err != nil || absent == nil {
		return err
	}
	return os.Chmod(path, mode)
}

// EndOf returns when the certificate of some name in a folder runs out.
func EndOf(dir, name string) (time.Time, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
	if err != nil {
		return time.Time{}, err
	}
	return pair.Leaf.NotAfter, nil
}
