# X4. Some certificates that the manual says are refused logged in as admin

Status: fixed.

**How it showed.** With an authority of one's own: one for a host named `admin` with no extended key usage or with
"any", and the subject `CN=app,CN=admin`.

**Cause.** Only an explicit `serverAuth` was looked for, and Go's `CommonName` is the last of several.

**Fix.** A user's certificate needs an explicit `clientAuth`, neither `serverAuth` nor "any", and one common name.

**Test.** `TestAUsersCertificateIsForClientUseOnlyAndHasOneName` in `network/certs`.

**Cost.** A user's certificate that names no use, as `openssl x509 -req` makes by default, must be issued again.
