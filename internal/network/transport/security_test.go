package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/version"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/certs"
	"regionfast/internal/network/preauth"
)

type authority string

func newAuthority(t testing.TB) authority {
	dir := t.TempDir()
	must(0, certs.CreateAuthority(dir, time.Hour))
	return authority(dir)
}

func (a authority) node() *certs.Keyring {
	must(0, certs.CreateNode(string(a), string(a), []string{"localhost"}, time.Hour))
	return must(certs.LoadNode(string(a), quiet))
}

func (a authority) client(user string) *certs.Keyring {
	must(0, certs.CreateClient(string(a), string(a), user, time.Hour))
	return must(certs.LoadClient(string(a), user))
}

func TestEachWrongWayInIsRefused(t *testing.T) {
	ours, theirs := newAuthority(t), newAuthority(t)
	secure, insecure := startNode(t, 2, options{cluster: "ours", keyring: ours.node()}), startNode(t, 2, options{cluster: "ours"})
	impostor := startNode(t, 2, options{cluster: "ours", keyring: ours.client("admin")})
	intruder := theirs.node().Client()
	intruder.VerifyConnection = nil // it does not care who we are

	good := peerHello{Cluster: "ours", From: membership.Member{ID: 1}, To: 2}
	with := func(edit func(*peerHello)) peerHello { h := good; edit(&h); return h }
	for _, c := range []struct {
		name string
		to   *testNode
		tls  *tls.Config
		h    peerHello
		want Reason
		says string
	}{
		{"a node", secure, ours.node().Client(), good, "", ""},
		{"no TLS", secure, nil, good, Denied, "--certs"},
		{"TLS to an insecure node", insecure, ours.node().Client(), good, Denied, "--insecure"},
		{"no certificate", secure, &tls.Config{InsecureSkipVerify: true}, good, Denied, "did not accept"},
		{"another authority's node", secure, intruder, good, Denied, "did not accept"},
		{"dialling another authority's node", secure, theirs.node().Client(), good, Denied, "not that of a node"},
		{"dialling a client that listens", impostor, ours.node().Client(), good, Denied, "not that of a node"},
		{"the administrator", secure, ours.client("admin").Client(), good, Denied, "cannot act"},
		{"a user named like a node", secure, ours.client("Regionfast node").Client(), good, Denied, "cannot act"},
		{"another cluster", insecure, nil, with(func(h *peerHello) { h.Cluster = "theirs" }), WrongCluster, "another cluster"},
		{"an old address", insecure, nil, with(func(h *peerHello) { h.To = 7 }), WrongNode, "node 2"},
		{"our own id", insecure, nil, with(func(h *peerHello) { h.From.ID = 2 }), Failed, "no sense"},
		{"no such class", insecure, nil, with(func(h *peerHello) { h.Class = 9 }), Failed, "no sense"},
	} {
		conn, err := shake(c.to, Dialer{TLS: c.tls}, c.h)
		if err == nil {
			abort(conn)
		}
		if (err == nil) != (c.want == "") || ReasonOf(err) != c.want || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: got %v, want %q saying %q", c.name, err, c.want, c.says)
		}
	}
}

func TestHandlerKnowsWhoCalls(t *testing.T) {
	ours := newAuthority(t)
	n := startNode(t, 1, options{keyring: ours.node()})
	for want, keyring := range map[Caller]*certs.Keyring{{Node: true}: ours.node(), {User: "app"}: ours.client("app")} {
		var got Caller
		if err := (Dialer{TLS: keyring.Client()}).Call(context.Background(), n.member.Address, "who", nil, &got); err != nil || got != want {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestVersionsMustOverlap(t *testing.T) {
	n := startNode(t, 1, options{})
	for h, want := range map[[2]version.Version]bool{
		{version.Oldest, version.Newest + 1}:     true,
		{version.Newest + 1, version.Newest + 2}: false,
		{version.Oldest - 1, version.Oldest - 1}: false,
	} {
		greeting := hello{Oldest: h[0], Newest: h[1], Expressions: exprversion.Current, Method: "who"}
		_, _, err := Dialer{}.exchange(must(net.Dial("tcp", n.member.Address)), greeting)
		if want && err != nil || !want && ReasonOf(err) != Incompatible {
			t.Errorf("versions %v: %v", h, err)
		}
	}
}

func TestABinaryWithNewTimeZonesIsAcceptedIfItHasOursToo(t *testing.T) {
	n := startNode(t, 1, options{})
	greeting := hello{Oldest: version.Newest, Newest: version.Newest + 1, PreviousExpressions: exprversion.Current, Method: "who"}
	greeting.Expressions.Zones = "2099a"
	if _, _, err := (Dialer{}).exchange(must(net.Dial("tcp", n.member.Address)), greeting); err != nil {
		t.Error(err)
	}
}

func TestAPeerThatStillUsesForgottenTimeZonesIsRefused(t *testing.T) {
	n := &Network{}
	if err := n.judge(membership.Member{}, Introduction{StillUses: exprversion.Previous}); err != nil {
		t.Error(err)
	}
	if err := n.judge(membership.Member{}, Introduction{StillUses: exprversion.Version{Zones: "2001a"}}); ReasonOf(err) != Incompatible {
		t.Errorf("got %v", err)
	}
}

func TestABinaryWithOtherTimeZonesIsRefused(t *testing.T) {
	n := startNode(t, 1, options{})
	greeting := hello{Oldest: version.Oldest, Newest: version.Newest, Expressions: exprversion.Current, Method: "who"}
	greeting.Expressions.Zones = "2024a"
	_, _, err := Dialer{}.exchange(must(net.Dial("tcp", n.member.Address)), greeting)
	if ReasonOf(err) != Incompatible || !strings.Contains(err.Error(), "tzdata 2024a") {
		t.Errorf("got %v", err)
	}
}

func TestStrangersCannotLockANodeOut(t *testing.T) {
	slowtest.Skip(t)
	a, b := startNode(t, 1, options{}), startNode(t, 2, options{})
	var strangers []net.Conn
	for i := range preauth.Size + 10 {
		conn := must(net.Dial("tcp", b.member.Address))
		defer conn.Close()
		if i%2 == 0 {
			io.WriteString(conn, plainPreamble)
			conn.Write(binary.BigEndian.AppendUint32(nil, 1<<31))
		}
		strangers = append(strangers, conn)
	}
	a.members.Merge(b.member)
	sendUntilHeard(t, a, b, "through the crowd")
	for _, conn := range strangers {
		awaitHangUp(t, conn)
	}
}

func TestAHelloMayHaveFieldsOfALaterRelease(t *testing.T) {
	n := startNode(t, 1, options{})
	conn := must(net.Dial("tcp", n.member.Address))
	defer conn.Close()
	must(conn.Write([]byte(plainPreamble)))
	greeting := struct {
		hello
		Later []string
	}{hello{Oldest: version.Oldest, Newest: version.Newest + 1, Expressions: exprversion.Current, Method: "who"}, []string{"x"}}
	var w welcome
	if err := errors.Join(writeJSON(conn, greeting), readJSON(conn, maxWelcome, &w)); err != nil || w.Refusal != nil {
		t.Errorf("it says %v, %v", w.Refusal, err)
	}
}

func TestACallThatNamesAClusterReachesNoOther(t *testing.T) {
	n := startNode(t, 1, options{cluster: "ours"})
	for cluster, want := range map[string]Reason{"": "", "ours": "", "theirs": WrongCluster} {
		err := Dialer{Cluster: cluster}.Call(t.Context(), n.member.Address, "who", nil, nil)
		if ReasonOf(err) != want || (err == nil) != (want == "") {
			t.Errorf("a call for cluster %q got %v", cluster, err)
		}
	}
}
