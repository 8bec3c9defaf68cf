package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"regionfast/internal/sql/catalog"
)

func TestTheSaltOfARoleThatDoesNotExistComesFromTheCatalog(t *testing.T) {
	admin, db := open(t, "CREATE USER app PASSWORD 'hush'")
	other := newEngine(t, db, db)
	credentials, err := other.Credentials(t.Context(), "nobody")
	secret := catalog.Get[*catalog.Role](other.catalog.Current().Snapshot, catalog.OwnerRole).DecoySecret
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("nobody"))
	if err != nil || secret == "" || credentials.Salt != string(mac.Sum(nil)[:16]) {
		t.Fatalf("the salt is %x, from the secret %q: %v", credentials.Salt, secret, err)
	}
	admin.must("ALTER ROLE app PASSWORD 'changed'; ALTER ROLE admin PASSWORD 'new'")
	if later, err := admin.engine.Credentials(t.Context(), "nobody"); err != nil || later.Salt != credentials.Salt {
		t.Errorf("on another node, and after other passwords have changed, it is %x: %v", later.Salt, err)
	}
}
