package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"log/slog"
	"path/filepath"
	"testing"
	"time"
)

func TestAUsersCertificateIsForClientUseOnlyAndHasOneName(t *testing.T) {
	const client, server, anything = x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageAny
	dir := newFolder(t)
	for _, c := range []struct {
		names []string
		usage []x509.ExtKeyUsage
		want  string
	}{
		{[]string{Admin}, []x509.ExtKeyUsage{client}, Admin},
		{[]string{Admin}, nil, ""},
		{[]string{Admin}, []x509.ExtKeyUsage{anything}, ""},
		{[]string{Admin}, []x509.ExtKeyUsage{client, anything}, ""},
		{[]string{Admin}, []x509.ExtKeyUsage{client, server}, ""},
		{[]string{"app", Admin}, []x509.ExtKeyUsage{client}, ""},
		{[]string{"web", nodeSubject}, []x509.ExtKeyUsage{client, server}, ""},
	} {
		template := &x509.Certificate{ExtKeyUsage: c.usage}
		for _, name := range c.names {
			attribute := pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name}
			template.Subject.ExtraNames = append(template.Subject.ExtraNames, attribute)
		}
		ok(t, sign(dir, dir, "tried", time.Hour, template))
		pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "tried.crt"), filepath.Join(dir, "tried.key"))
		ok(t, err)
		got := Identify(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{pair.Leaf}}})
		if got != (Identity{User: c.want}) {
			t.Errorf("%v for %v is %+v", c.names, c.usage, got)
		}
	}
}

func TestACertificateRunsOutWithItsAuthority(t *testing.T) {
	dir := newFolder(t) // whose authority has an hour
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	ok(t, err)
	ok(t, CreateNode(dir, dir, []string{"localhost"}, 1000*time.Hour))
	k, err := LoadNode(dir, slog.New(slog.DiscardHandler))
	ok(t, err)
	if !k.Expiry().Equal(authority.Leaf.NotAfter) {
		t.Errorf("it is said to run out at %v, and its authority does at %v", k.Expiry(), authority.Leaf.NotAfter)
	}
}
