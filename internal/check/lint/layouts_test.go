package lint

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// This file makes sure that no encoding changes unless somebody has decided what that means for the versions.
// testdata/layouts has a digest of each source file that lays bytes out, in a file of its own, so that changes to two
// sources never conflict. A digest cannot see a change of meaning alone, nor one in how messages are strung together.

var layoutsFlag = flag.String("layouts", "", "'compatible' records the changed layouts and the new numbers")

// reach is how far a layout goes. Each implies those before it: rows are on disks, and what is on disks travels.
type reach int

const (
	onTheWire reach = iota
	onDisk
	inBackups
)

func (r reach) String() string { return [...]string{"the wire", "the disk", "backups"}[r] }

// These are beginnings of paths. Any other file that lays out bytes is taken to reach the disk.
const (
	backedUp = "base/codec/ kv/row/row.go kv/changes.go kv/trail.go sql/catalog/ sql/partition/ sql/sequence/ sql/types/ " +
		"server/backup/rows.go server/backup/archive.go server/backup/segment.go server/backup/receipt.go"
	neverStored = "network/ cluster/detour/ cluster/health/ cluster/liveness/ cluster/clock/message.go " +
		"cluster/directory/publish.go cluster/directory/inbox.go kv/cataloglease/notices.go kv/catchup/ kv/changes/ " +
		"kv/replica/arrivals.go kv/replica/locktransfer.go kv/replica/loop/ kv/replica/wire/ kv/route/ kv/ship/ " +
		"kv/row/group.go kv/row/pushdown.go kv/rpc/rpc.go kv/rpc/sent.go kv/rpc/voucher.go " +
		"server/backup/client.go server/backup/server.go server/node/join.go sql/frontend/ sql/session/runner_shipment.go"
	// Every function of these counts.
	byHand = "base/codec/ kv/row/row.go disk/mvcc/key.go sql/types/key.go sql/types/field.go server/backup/rows.go"
	asJSON = "cluster/upgrade/upgrade.go " +
		"sql/partition/partition.go sql/feed/slot.go sql/subscription/state.go " +
		"sql/catalog/catalog.go sql/catalog/role.go disk/datadir/datadir.go server/backup/archive.go " +
		"network/transport/handshake.go cluster/membership/admit.go server/node/join.go"
	notOurs = "lab/ sim/ sql/pgwire/ server/node/sqllistener.go sql/builtin/ sql/copyio/ sql/session/engine.go sql/types/binary.go"
)

func among(list, path string) bool {
	return slices.ContainsFunc(strings.Fields(list), func(start string) bool { return strings.HasPrefix(path, start) })
}

func reachOf(path string) reach {
	if among(backedUp, path) {
		return inBackups
	} else if among(neverStored, path) {
		return onTheWire
	}
	return onDisk
}

// layout spells out the parts of a file that say where bytes go, without comments or formatting.
func layout(path string, file *ast.File) string {
	var parts, enumerations []string
	ast.Inspect(file, func(n ast.Node) bool {
		var part []ast.Node
		switch n := n.(type) {
		case *ast.FuncDecl:
			if among(byHand, path) || strings.Contains(types.ExprString(n.Type), "*codec.Coder") {
				part = append(part, n)
			}
		case *ast.CallExpr:
			if encodes.MatchString(types.ExprString(n.Fun)) {
				part = append(part, n)
			}
		case *ast.StructType:
			tagged := func(field *ast.Field) bool { return field.Tag != nil && strings.Contains(field.Tag.Value, "json:") }
			isJSON := among(asJSON, path) || among("sql/catalog/", path) && slices.ContainsFunc(n.Fields.List, tagged)
			for _, field := range n.Fields.List {
				if isJSON && (field.Names == nil || field.Names[0].IsExported()) {
					part = append(part, field)
				}
			}
		case *ast.GenDecl:
			if n.Tok == token.CONST && strings.Contains(spell(n), " iota ") {
				enumerations = append(enumerations, spell(n))
			}
		}
		for _, n := range part {
			parts = append(parts, spell(n))
		}
		return part == nil
	})
	if parts == nil {
		return ""
	}
	return strings.Join(append(parts, enumerations...), "\n")
}

var encodes = regexp.MustCompile(`^(binary\.|codec\.(Uint|String|Slice|Optional))`)

func spell(node ast.Node) string {
	var text strings.Builder
	ast.Inspect(node, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CommentGroup:
			return false
		case *ast.Ident:
			text.WriteString(" " + n.Name + " ")
		case *ast.BasicLit:
			text.WriteString(" " + n.Value + " ")
		case *ast.BinaryExpr:
			text.WriteString(n.Op.String())
		case *ast.UnaryExpr:
			text.WriteString(n.Op.String())
		case nil:
			text.WriteString(")")
		}
		return true
	})
	return text.String()
}

// digests is the folder that has the digest of a/b.go in a/b.go.txt.
const digests = "testdata/layouts/"

func recordedDigests(t *testing.T) map[string]string {
	recorded := map[string]string{}
	err := fs.WalkDir(os.DirFS(digests), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		digest, err := os.ReadFile(digests + path)
		recorded[strings.TrimSuffix(path, ".txt")] = string(digest)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

// recordDigest removes the record if the digest is empty.
func recordDigest(path, digest string) error {
	record := digests + path + ".txt"
	if digest == "" {
		return os.Remove(record)
	}
	if err := os.MkdirAll(filepath.Dir(record), 0o755); err != nil {
		return err
	}
	return os.WriteFile(record, []byte(digest), 0o644)
}

func TestLayoutsChangeOnlyWithTheirVersions(t *testing.T) {
	present := map[string]string{}
	eachFile(t, func(_, path string, file *ast.File) {
		if text := layout(path, file); text != "" && !among(notOurs, path) {
			present[path] = fmt.Sprintf("%.6x\n", sha256.Sum256([]byte(text)))
		}
	})
	changed := maps.Clone(present)
	for path, digest := range recordedDigests(t) {
		if present[path] == digest {
			delete(changed, path)
		} else {
			changed[path] = present[path]
		}
	}
	if len(changed) == 0 {
		return
	}
	farthest := onTheWire
	for path := range changed {
		farthest = max(farthest, reachOf(path))
	}
	if *layoutsFlag != "compatible" {
		t.Fatalf(`The layout of bytes may have changed in %s, which reaches %v.
The previous release must read all that this one writes until an upgrade is finalized. So unless the bytes are the same,
write the new ones only where a version.Gate allows it: see "Changing a message, a record or an expression" in
CONTRIBUTING.md. Then record the change:
	go test ./internal/check/lint -layouts=compatible`, strings.Join(slices.Sorted(maps.Keys(changed)), ", "), farthest)
	}
	for path, digest := range changed {
		if err := recordDigest(path, digest); err != nil {
			t.Fatal(err)
		}
	}
}
