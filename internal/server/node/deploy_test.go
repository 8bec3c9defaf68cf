package node

import (
	"os"
	"regexp"
	"testing"
)

// No test runs these files, so this one holds them to what the manual asks of every deployment.
func TestTheExamplesOfDeploymentsKeepToTheManual(t *testing.T) {
	for _, c := range []struct{ file, must, pattern string }{
		{"regionfast.service", "keep the list of peers", `(?m)^Environment=REGIONFAST_PEERS_DIR=`},
		{"regionfast.service", "never give up starting the node", `(?m)^StartLimitIntervalSec=0$`},
		{"regionfast-archive.service", "never give up starting the archiver", `(?m)^StartLimitIntervalSec=0$`},
		{"Containerfile", "keep the list of peers on a volume", `REGIONFAST_PEERS_DIR=/peers\nVOLUME .*/peers`},
		{"kubernetes.yml", "keep the list of peers on a volume of its own",
			`(?s)REGIONFAST_PEERS_DIR, value: /peers.*name: peers, mountPath: /peers.*volumeClaimTemplates.*name: peers`},
		{"haproxy.cfg", "find an idle client that has vanished", `(?m)^ *clitcpka-idle 6s$`},
		{"haproxy.cfg", "find a client that vanishes during an answer", `(?m)^ *bind .* tcp-ut 14s$`},
		{"haproxy.cfg", "hear of a drain beforehand", `\?draining=404\n *http-check disable-on-404\n`},
		{"pgbouncer.ini", "connect again at once after a refusal", `(?m)^server_login_retry = 0\.1$`},
	} {
		text, err := os.ReadFile("../../../docs/deploy/" + c.file)
		ok(t, err)
		if !regexp.MustCompile(c.pattern).Match(text) {
			t.Errorf("%s must %s", c.file, c.must)
		}
	}
}
