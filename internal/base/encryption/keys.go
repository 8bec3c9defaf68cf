// Package encryption encrypts data at rest: a node's data folder, backups and the archive.
//
//	key file (the operator's) --opens--> key ring (beside the data) --encrypts--> files
//
// A key file has master keys, the current one first. A ring has data keys, the current one last, and is itself
// encrypted to the current master key. Rotating adds a data key and encrypts the ring to a new master key. So it
// rewrites no data, and the old master key is not needed afterwards.
//
// Key files, rings and whole files are in the format of age (age-encryption.org), so its tools can read them. A node's
// own files are read and written in pieces, and fs.go encrypts those.
package encryption

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"filippo.io/age"
)

// KeyFile is an operator's master keys.
type KeyFile struct {
	Path string
	keys []*age.X25519Identity
}

// LoadKeyFile returns nil for an empty path.
func LoadKeyFile(path string) (*KeyFile, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the encryption key: %w", err)
	}
	keys, err := parseKeys(text)
	if err != nil { // which is left out, as it may quote the file
		return nil, fmt.Errorf("%s is not a key file; 'regionfast key new' makes one", path)
	}
	return &KeyFile{path, keys}, nil
}

func parseKeys(text []byte) (keys []*age.X25519Identity, _ error) {
	identities, err := age.ParseIdentities(bytes.NewReader(text))
	for _, identity := range identities {
		key, ok := identity.(*age.X25519Identity)
		if !ok {
			return nil, errors.New("a key is not an X25519 one")
		}
		keys = append(keys, key)
	}
	return keys, err
}

func formatKeys(keys []*age.X25519Identity) (text []byte) {
	for _, key := range keys {
		text = fmt.Appendln(text, key)
	}
	return text
}

// CreateKeyFile makes a file with one new master key. It never replaces a file.
func CreateKeyFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and whatever it encrypts would be lost with it", path)
	}
	return (&KeyFile{Path: path}).AddKey()
}

// AddKey makes a new master key the current one, and keeps the others.
func (f *KeyFile) AddKey() error {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	f.keys = slices.Insert(f.keys, 0, key)
	return f.save()
}

// RetiredSuffix ends the name of the file to which RetireOldKeys moves keys.
const RetiredSuffix = ".retired"

// RetireOldKeys keeps only the current master key. It moves the others to a key file beside this one and does not
// destroy them, since it cannot know whether some node or place has yet to be rotated.
func (f *KeyFile) RetireOldKeys() error {
	if len(f.keys) == 1 {
		return fmt.Errorf("%s has only one key; 'regionfast key rotate' adds another", f.Path)
	}
	if info, err := os.Lstat(f.Path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		// The link may be on the disk that the keys protect.
		if f.Path, err = filepath.EvalSymlinks(f.Path); err != nil {
			return err
		}
	}
	retired, err := LoadKeyFile(f.Path + RetiredSuffix)
	if errors.Is(err, os.ErrNotExist) {
		retired = &KeyFile{Path: f.Path + RetiredSuffix}
	} else if err != nil {
		return err
	}
	retired.keys = slices.Concat(f.keys[1:], retired.keys)
	if err := retired.save(); err != nil {
		return err
	}
	f.keys = f.keys[:1]
	return f.save()
}

func (f *KeyFile) save() error {
	comment := fmt.Sprintf("# Regionfast's encryption keys, the current one first. Written %s.\n",
		time.Now().UTC().Format(time.RFC3339))
	return ReplaceFile(f.Path, append([]byte(comment), formatKeys(f.keys)...))
}

// ReplaceFile writes a file durably and all at once. It follows a link, and keeps the owner and the mode. A new file can
// be read only by its owner.
func ReplaceFile(path string, data []byte) error {
	old, err := os.Stat(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err == nil && old != nil {
		err = copyAccess(file, old)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// copyAccess gives a new file the owner, the group and the mode of an old one.
func copyAccess(file *os.File, old fs.FileInfo) error {
	if owner, ok := old.Sys().(*syscall.Stat_t); ok {
		err := file.Chown(int(owner.Uid), int(owner.Gid))
		// An owner cannot give a file to a group that it is not in. That is no loss if the group had no rights.
		if err != nil && (int(owner.Uid) != os.Geteuid() || old.Mode().Perm()&0o070 != 0) {
			return err
		}
	}
	return file.Chmod(old.Mode().Perm())
}

// Ring is the data keys of one data folder, or of one place of backups. It is immutable.
type Ring struct{ keys []*age.X25519Identity }

// NewRing returns a ring with one data key.
func NewRing() (*Ring, error) { return new(Ring).Rotated() }

// Rotated returns the ring with a new data key, which encrypts from then on.
func (r *Ring) Rotated() (*Ring, error) {
	key, err := age.GenerateX25519Identity()
	return &Ring{append(slices.Clone(r.keys), key)}, err
}

// Names returns a name for each data key, oldest first, which gives nothing of it away.
func (r *Ring) Names() (names []string) {
	for _, key := range r.keys {
		sum := sha256.Sum256([]byte(key.String()))
		names = append(names, hex.EncodeToString(sum[:8]))
	}
	return names
}

// Secret returns the ring in the clear, to hand to another process. A nil ring has none.
func (r *Ring) Secret() []byte {
	if r == nil {
		return nil
	}
	return formatKeys(r.keys)
}

// RingOf is the inverse of Secret.
func RingOf(secret []byte) (*Ring, error) {
	if len(secret) == 0 {
		return nil, nil
	}
	keys, err := parseKeys(secret)
	return &Ring{keys}, err
}

// ErrWrongKey means that none of the keys at hand is the one that something was encrypted to.
var ErrWrongKey = errors.New("it was encrypted with another key")

// Seal returns a ring encrypted to the current master key.
func (f *KeyFile) Seal(r *Ring) ([]byte, error) { return encrypt(r.Secret(), f.keys[0]) }

// Open decrypts a ring. It also reports whether that took an older master key, so that the ring is due to be rotated.
func (f *KeyFile) Open(sealed []byte) (_ *Ring, outdated bool, _ error) {
	secret, err := decrypt(sealed, f.keys[:1])
	outdated = errors.Is(err, ErrWrongKey)
	if outdated {
		secret, err = decrypt(sealed, f.keys)
	}
	if err != nil {
		return nil, false, err
	}
	keys, err := parseKeys(secret)
	return &Ring{keys}, outdated, err
}

// Encrypt encrypts a whole file, and authenticates it.
func (r *Ring) Encrypt(plain []byte) ([]byte, error) { return encrypt(plain, r.keys[len(r.keys)-1]) }

// Decrypt is the inverse of Encrypt, with any of the ring's keys.
func (r *Ring) Decrypt(sealed []byte) ([]byte, error) { return decrypt(sealed, r.keys) }

// IsEncrypted reports whether a file begins as those from Encrypt do.
func IsEncrypted(data []byte) bool { return bytes.HasPrefix(data, []byte("age-encryption.org/")) }

func encrypt(plain []byte, key *age.X25519Identity) ([]byte, error) {
	var sealed bytes.Buffer
	sealed.Grow(len(plain) + len(plain)/4000 + 512)
	w, err := age.Encrypt(&sealed, key.Recipient())
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

func decrypt(sealed []byte, keys []*age.X25519Identity) ([]byte, error) {
	var identities []age.Identity
	for _, key := range slices.Backward(keys) {
		identities = append(identities, key)
	}
	r, err := age.Decrypt(bytes.NewReader(sealed), identities...)
	if _, noMatch := errors.AsType[*age.NoIdentityMatchError](err); noMatch {
		return nil, ErrWrongKey
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
