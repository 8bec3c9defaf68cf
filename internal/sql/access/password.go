package access

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/xdg-go/scram"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// These are PostgreSQL's.
const (
	iterations = 4096
	saltSize   = 16
)

var (
	verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$(\d{1,7}):([\w+/=]+)\$([\w+/=]{44}):([\w+/=]{44})$`)
	md5Pattern      = regexp.MustCompile(`^md5[0-9a-f]{32}$`)
)

// Each attempt to log in is sent the salt, before it has proved anything. And a verifier is tried against the empty
// password under the catalog's lock, which at a million iterations takes a quarter of a second.
const (
	maxPasswordBytes = 1024
	maxIterations    = 1_000_000
)

// verifier returns what is stored for a password. One that a client has hashed already, as psql's
// \password does, is kept as it is. The empty password, hashed or not, is no password.
func verifier(password string) (string, error) {
	if len(password) > maxPasswordBytes {
		return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "a password may have at most %d bytes", maxPasswordBytes)
	} else if password == "" {
		return "", nil
	} else if md5Pattern.MatchString(password) {
		return "", sqlerr.Unsupported("a password hashed with MD5")
	}
	if given, ok := parseVerifier(password); ok {
		if given.Iters < 1 || given.Iters > maxIterations {
			return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "a hashed password needs 1 to %d iterations", maxIterations)
		}
		if empty, err := AdmitsEmptyPassword(given); empty || err != nil {
			return "", err
		}
		return password, nil
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	keys, err := hash(prepared(password), scram.KeyFactors{Salt: string(salt), Iters: iterations})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterations, encode(salt), encode(keys.StoredKey), encode(keys.ServerKey)), err
}

// AdmitsEmptyPassword reports whether a verifier is of the empty password. That takes as long as hashing one.
func AdmitsEmptyPassword(given scram.StoredCredentials) (bool, error) {
	empty, err := hash("", given.KeyFactors)
	return hmac.Equal(empty.StoredKey, given.StoredKey), err
}

func hash(password string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClientUnprepped("", password, "")
	if err != nil {
		return scram.StoredCredentials{}, err
	}
	return client.GetStoredCredentialsWithError(factors)
}

func parseVerifier(text string) (_ scram.StoredCredentials, ok bool) {
	if len(text) > maxPasswordBytes { // earlier releases stored any
		return scram.StoredCredentials{}, false
	}
	parts := verifierPattern.FindStringSubmatch(text)
	if parts == nil {
		return scram.StoredCredentials{}, false
	}
	decode := func(text string) []byte {
		raw, _ := base64.StdEncoding.DecodeString(text) // a damaged key matches nothing
		return raw
	}
	rounds, _ := strconv.Atoi(parts[1])
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Iters: rounds, Salt: string(decode(parts[2]))},
		StoredKey: decode(parts[3]), ServerKey: decode(parts[4])}, true
}

// SetsPassword reports whether a statement gives a role a password, or a subscription its connection string.
func SetsPassword(statement *pg_query.Node) bool {
	if statement.GetCreateSubscriptionStmt() != nil || statement.GetAlterSubscriptionStmt().GetConninfo() != "" {
		return true
	}
	options := slices.Concat(statement.GetCreateRoleStmt().GetOptions(), statement.GetAlterRoleStmt().GetOptions())
	return slices.ContainsFunc(options, func(n *pg_query.Node) bool {
		return n.GetDefElem().GetArg().GetString_() != nil && n.GetDefElem().Defname == "password"
	})
}

// ownDecoySecret stands in for the cluster's, until a change of roles has given it one.
var ownDecoySecret = rand.Text()

// ensureDecoySecret gives the cluster its secret, once there is a real salt for a false one to be compared with.
func (c *change) ensureDecoySecret() {
	if c.role(catalog.OwnerRole).DecoySecret != "" {
		return
	}
	if slices.ContainsFunc(catalog.All[*catalog.Role](c.Snapshot), func(r *catalog.Role) bool { return r.Password != "" }) {
		c.edit(catalog.OwnerRole, func(r *catalog.Role) { r.DecoySecret = rand.Text() })
	}
}

// Credentials returns what a login as user is checked against. For a user that does not exist or has
// no valid password, they are ones that no password matches, so that the exchange looks like any other.
func Credentials(s *catalog.Snapshot, user string, now time.Time) scram.StoredCredentials {
	role := s.Role(user)
	if role != nil && (role.ValidUntil == nil || *role.ValidUntil >= types.NewTimestamptz(now).Int()) {
		if stored, ok := parseVerifier(role.Password); ok {
			return stored
		}
	}
	secret := cmp.Or(catalog.Get[*catalog.Role](s, catalog.OwnerRole).DecoySecret, ownDecoySecret)
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(user))
	key := make([]byte, sha256.Size)
	rand.Read(key)
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Iters: iterations, Salt: string(mac.Sum(nil)[:saltSize])}, StoredKey: key, ServerKey: key}
}
