package access

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/xdg-go/scram"
)

// hashed returns the verifier of a password's very bytes.
func hashed(password, salt string) string {
	client, _ := scram.SHA256.NewClientUnprepped("", password, "")
	keys, _ := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: salt, Iters: 4096})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$4096:%s$%s:%s", encode([]byte(salt)), encode(keys.StoredKey), encode(keys.ServerKey))
}

func TestAPasswordIsPreparedAsLibpqPreparesIt(t *testing.T) {
	for given, hashedAs := range map[string]string{
		"plain": "plain", "I\u00adX": "IX", "\u2168": "IX", "pass\u200bword": "pass word", "pass\u1806word": "password",
		// These are prohibited, so they are used as they are.
		"\u00ad": "\u00ad", "pass\u1d2c": "pass\u1d2c", "pass\u0340": "pass\u0340", "\u2168\a": "\u2168\a",
		"\u0627\u00aa\u0627": "\u0627\u00aa\u0627",
	} {
		stored, err := verifier(given)
		if err != nil {
			t.Fatal(err)
		}
		salt, _ := base64.StdEncoding.DecodeString(verifierPattern.FindStringSubmatch(stored)[2])
		if stored != hashed(hashedAs, string(salt)) {
			t.Errorf("%+q is not hashed as %+q", given, hashedAs)
		}
	}
}

func TestAVerifierOfTheEmptyPasswordIsNoPassword(t *testing.T) {
	if stored, err := verifier(hashed("", "salt")); stored != "" || err != nil {
		t.Errorf("it is stored as %q, %v", stored, err)
	}
	if stored, err := verifier(hashed("right", "salt")); stored != hashed("right", "salt") || err != nil {
		t.Errorf("another is stored as %q, %v", stored, err)
	}
}

func TestAVerifierThatWouldBeCostlyIsRefused(t *testing.T) {
	for _, costly := range []string{
		hashed("right", strings.Repeat("salt", 1000)), strings.Replace(hashed("right", "salt"), "4096", "9999999", 1),
	} {
		if _, err := verifier(costly); err == nil {
			t.Errorf("%.40s is accepted", costly)
		}
	}
}
