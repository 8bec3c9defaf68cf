package transport

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
)

// A connection opens like this. The handshake is JSON, so that any two versions can tell each other no, and so that a
// release can add fields to it, which others pass over.
//
//	dialler:  preamble, [TLS handshake], hello
//	listener: welcome: a refusal, the result of a call, or its run
//	dialler:  frames, if it is a peer
//	listener: frames, once the first has come
const (
	plainPreamble  = "RFST-"
	securePreamble = "RFST+"

	handshakeTimeout = 5 * time.Second // three round trips, and a loaded machine
	maxHello         = 8 << 10
	maxWelcome       = 64 << 20
)

type hello struct {
	Oldest, Newest version.Version // that the binary speaks
	// Expressions goes with the Newest version, and PreviousExpressions with the one before.
	Expressions, PreviousExpressions exprversion.Version
	Peer                             *peerHello      `json:",omitempty"`
	Cluster                          string          `json:",omitempty"` // see Dialer
	Method                           string          `json:",omitempty"`
	Request                          json.RawMessage `json:",omitempty"`
	Stream                           bool            `json:"Line,omitempty"`
}

type peerHello struct {
	Cluster     string
	From        membership.Member
	Incarnation uint32 `json:"Run"`
	To          base.NodeID
	Class       host.Class
	Told        Introduction
}

// Introduction is what each of two peers tells the other, so that they can see whether either has gone back in time.
type Introduction struct {
	Account fork.Account
	Heard   uint64 // the last beat of the other: see syncstamp.Beats

	// Version is the cluster's, as far as the sender knows. So no node takes messages before it has noted that.
	Version version.Version
	// StillUses is the version of expressions before the sender's, for as long as its catalog has not left that behind.
	StillUses exprversion.Version `json:",omitzero"`
}

type welcome struct {
	Refusal     *Refusal        `json:",omitempty"`
	Version     version.Version `json:",omitempty"`
	Incarnation uint32          `json:"Run,omitempty"`
	Told        *Introduction   `json:",omitempty"` // to a peer, also with a refusal that follows from it
	Reply       json.RawMessage `json:",omitempty"`
	Cluster     string          `json:",omitempty"` // to a stream, if the node has joined one
}

// Reason is the kind of a Refusal.
type Reason string

// The reasons.
const (
	Failed       Reason = "failed"       // trying again will not help
	NotYet       Reason = "not-yet"      // trying again may
	Denied       Reason = "denied"       // the wrong certificate, or none
	Incompatible Reason = "incompatible" // no protocol version in common, or another version of expressions
	WrongCluster Reason = "wrong-cluster"
	WrongNode    Reason = "wrong-node"
	Removed      Reason = "removed"  // the dialler is no longer a member
	Replaced     Reason = "replaced" // the same, and a later member has had its address
	Outdated     Reason = "outdated" // another process has since been the dialler's node
)

// Refusal is the other side's answer, as opposed to a failure to reach it.
type Refusal struct {
	Reason  Reason
	Message string
}

// Refuse returns a refusal with a sentence for the user.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Message }

// ReasonOf returns the reason of a Refusal, and "" for any other error.
func ReasonOf(err error) Reason {
	if r := (*Refusal)(nil); errors.As(err, &r) {
		return r.Reason
	}
	return ""
}

func asRefusal(err error) (r *Refusal) {
	if err != nil && !errors.As(err, &r) {
		r = Refuse(Failed, "%v", err)
	}
	return r
}

// agree returns the newest version that both sides speak.
func agree(h hello) (version.Version, *Refusal) {
	agreed := min(h.Newest, version.Newest)
	if agreed < max(h.Oldest, version.Oldest) {
		return 0, Refuse(Incompatible, "that node speaks protocol versions %d to %d and this binary %d to %d; upgrade one release at a time",
			version.Oldest, version.Newest, h.Oldest, h.Newest)
	}
	if ours, theirs := ownHello(hello{}).expressionsAt(agreed), h.expressionsAt(agreed); ours != theirs {
		return 0, Refuse(Incompatible, "that node evaluates expressions by %v, and this binary by %v; use one build for all",
			ours, theirs)
	}
	return agreed, nil
}

// ownHello returns a hello that describes this binary.
func ownHello(h hello) hello {
	h.Oldest = version.Oldest
	h.Newest = version.Newest
	h.Expressions = exprversion.Current
	h.PreviousExpressions = exprversion.Previous
	return h
}

// expressionsAt returns what a binary evaluates by in a cluster of some version.
func (h hello) expressionsAt(v version.Version) exprversion.Version {
	if v < h.Newest {
		return cmp.Or(h.PreviousExpressions, h.Expressions)
	}
	return h.Expressions
}

func writeJSON(w io.Writer, v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return writeMessage(w, body)
}

var errForeign = errors.New("what answers there is not a Regionfast node's --listen address")

func readJSON(r io.Reader, limit uint32, v any) error {
	body, err := readMessage(r, limit)
	if err == nil && json.Unmarshal(body, v) != nil {
		return errForeign
	}
	return err
}

func writeMessage(w io.Writer, body []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readMessage(r io.Reader, limit uint32) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > limit {
		return nil, errForeign
	}
	body := make([]byte, length)
	_, err := io.ReadFull(r, body)
	return body, err
}
