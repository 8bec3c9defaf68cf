package builtin

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"io"
	"strings"

	"regionfast/internal/sql/sqlerr"
)

// This file has what ledgers use of the extension pgcrypto, as to chain their entries by hashes.

var hashes = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
}

func init() {
	sum := func(data, algorithm string, wrap func(func() hash.Hash) hash.Hash) (string, error) {
		start := hashes[strings.ToLower(algorithm)]
		if start == nil {
			return "", invalid("Cannot use %q: No such hash algorithm", algorithm)
		}
		h := wrap(start)
		io.WriteString(h, data)
		return string(h.Sum(nil)), nil
	}
	for _, t := range []sqlType[string]{text, bytea} {
		try2("digest", t, text, bytea, func(data, algorithm string) (string, error) {
			return sum(data, algorithm, func(start func() hash.Hash) hash.Hash { return start() })
		})
		try3("hmac", t, t, text, bytea, func(data, key, algorithm string) (string, error) {
			return sum(data, algorithm, func(start func() hash.Hash) hash.Hash { return hmac.New(start, []byte(key)) })
		})
	}
	try1("gen_random_bytes", int4, bytea, func(n int64) (string, error) {
		if n < 1 || n > 1024 {
			return "", sqlerr.New("39000", "Length not in range")
		}
		bytes := make([]byte, n)
		rand.Read(bytes)
		return string(bytes), nil
	}).volatile()
}
