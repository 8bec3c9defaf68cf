package pgwire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/sqlerr"
)

// What a startup packet may begin with, other than a version of the protocol.
const (
	cancelRequest = 80877102
	tlsRequest    = 80877103
	gssRequest    = 80877104
)

// start takes a connection to its first ReadyForQuery. After a cancel request it leaves no session.
func (c *conn) start() error {
	params, err := c.admit()
	if params == nil {
		return err
	}
	if err == nil {
		c.keep((&pgproto3.AuthenticationOk{}).Encode(c.buf))
		c.session, err = c.server.engine.NewSession(c.ctx, params, c)
	}
	c.logLogin(params["user"], err)
	c.auditLogin(params, err)
	if err != nil {
		return err
	}
	c.session.SetAddresses(c.socket.RemoteAddr(), c.socket.LocalAddr())
	c.session.OnTerminate(func() {
		c.terminated.Store(true)
		c.interrupt()
	})
	key := c.session.NewCancelKey()
	c.client = c.clientOf(params)
	if err := c.server.register(c); err != nil {
		return err
	}
	c.keep((&pgproto3.BackendKeyData{ProcessID: c.session.ID(), SecretKey: key[:]}).Encode(c.buf))
	c.ReadyForQuery('I')
	return c.Flush()
}

func (c *conn) logLogin(user string, err error) {
	switch client := c.socket.RemoteAddr().String(); {
	case c.server.tls == nil: // the name proves nothing
	case err == nil:
		c.server.log.Info("SQL login", "user", user, "client", client)
	default:
		user = fmt.Sprintf("%.63s", user) // a stranger chooses it, and the reason may repeat it
		c.logRefusal(err, "user", user)
	}
}

// logRefusal keeps to the bounds of the audit log, so that no stranger can fill the disk that has the node's own.
func (c *conn) logRefusal(reason error, more ...any) {
	s, client := c.server, c.socket.RemoteAddr().String()
	if !s.refusals.Admit(client, time.Now()) {
		s.unloggedRefusals.Add(1)
		return
	}
	if count := s.unloggedRefusals.Swap(0); count > 0 {
		more = append(more, "earlier_ones_not_logged", count)
	}
	s.log.Info("SQL login refused", append(more, "client", client, "reason", fmt.Sprintf("%.256v", reason))...)
}

func (c *conn) auditLogin(params map[string]string, err error) {
	entry := audit.Entry{Kind: audit.Login, Role: params["user"], Database: params["database"], Detail: "by password"}
	entry.Client = c.socket.RemoteAddr().String()
	refusal, refused := errors.AsType[*sqlerr.Error](err)
	switch stream := c.encrypted(); {
	case refused:
		entry.Kind = audit.LoginRefused
		entry.Detail = refusal.Message
	case err != nil: // it has hung up, as psql does in order to ask for the password
		return
	case stream == nil:
		entry.Detail = "without authentication"
	case len(stream.ConnectionState().VerifiedChains) > 0:
		entry.Detail = "by certificate " + stream.ConnectionState().PeerCertificates[0].SerialNumber.Text(16)
	}
	if err == nil {
		entry.PID = c.session.ID()
	}
	c.server.engine.Audit(entry)
}

// admit is the part of start in which the client is a stranger, and is held to a stranger's bounds.
func (c *conn) admit() (params map[string]string, err error) {
	defer func() {
		c.leavePreauth()
		if c.endLogin == nil {
			return
		}
		if err == nil && params != nil {
			c.address.noteLogin(c.invitation)
		}
		c.endLogin()
	}()
	c.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	defer c.socket.SetDeadline(time.Time{})
	if params, err = c.negotiate(); err != nil || params == nil {
		return nil, err
	}
	if params["user"] == "" {
		return nil, sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "no PostgreSQL user name specified in startup packet")
	}
	if c.server.tls == nil {
		c.moveTo(&c.server.queued)
		if err := c.takeTurn(); err != nil {
			return nil, err
		}
		defer c.server.turns.end()
	}
	return params, c.authenticate(params["user"])
}

// negotiate settles encryption, and returns the parameters of the startup message.
func (c *conn) negotiate() (map[string]string, error) {
	for range 3 { // GSS, then TLS, then the startup message
		packet, err := c.in.startupPacket()
		if err != nil {
			return nil, err
		}
		f := fields{rest: packet}
		switch code := f.int32(); {
		case code == cancelRequest:
			pid := uint32(f.int32())
			c.cancelStatement(pid, f.rest)
			if stream, ok := c.to.(*tls.Conn); ok {
				_ = stream.CloseWrite() // or else libpq reports a failure. It sets a deadline of its own.
			}
			return nil, nil
		case code == tlsRequest && c.server.tls != nil && c.encrypted() == nil:
			err = c.startTLS()
		case code == tlsRequest || code == gssRequest:
			c.buf = append(c.buf, 'N')
			err = c.Flush()
		case code>>16 == 3:
			return c.readParameters(&f, code&0xffff)
		default:
			err = sqlerr.New(sqlerr.FeatureNotSupported, "unsupported frontend protocol %d.%d: server supports 3.0", code>>16, code&0xffff)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, protocolViolation("too many requests for encryption")
}

func (c *conn) encrypted() *tls.Conn {
	stream, _ := c.to.(*tls.Conn)
	return stream
}

func (c *conn) startTLS() (err error) {
	// Somebody on the path could have put these bytes here, to have them taken for encrypted ones.
	if c.in.unread() > 0 {
		return protocolViolation("received unencrypted data after SSL request")
	}
	c.address = c.server.logins.enter(c.socket.RemoteAddr())
	c.moveTo(&c.server.queued)
	if c.endLogin, err = c.address.awaitTurn(c.ctx, c.socket); err != nil {
		return err
	}
	c.moveTo(&c.server.arriving)
	c.inTLS.Store(true)
	c.invitation = c.address.invite()
	c.buf = append(c.buf, 'S')
	if err := c.Flush(); err != nil {
		return err
	}
	socket := &handshaker{Conn: c.socket, c: c}
	stream := tls.Server(socket, c.server.tls)
	c.in.from = stream
	c.to = stream
	err = stream.Handshake()
	socket.endTurn()
	if err != nil && c.ctx.Err() == nil && !errors.Is(err, errClientLeft) {
		c.logRefusal(err)
	}
	if refusal, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		c.auditCertificate(refusal)
	}
	return err
}

// auditCertificate logs a certificate that has expired, or is another authority's. Its name is only a claim.
func (c *conn) auditCertificate(refusal *tls.CertificateVerificationError) {
	entry := audit.Entry{Kind: audit.LoginRefused, Client: c.socket.RemoteAddr().String(), Detail: refusal.Err.Error()}
	if shown := refusal.UnverifiedCertificates; len(shown) > 0 {
		entry.Role = shown[0].Subject.CommonName
		entry.Detail = fmt.Sprintf("certificate %.40s was refused: %v", shown[0].SerialNumber.Text(16), refusal.Err)
	}
	c.server.engine.Audit(entry)
}

// readParameters reads a startup message, and talks a newer client down to version 3.0.
func (c *conn) readParameters(f *fields, minorVersion int) (map[string]string, error) {
	params := map[string]string{}
	var extensions []string
	for name := string(f.cstring()); name != ""; name = string(f.cstring()) {
		if value := string(f.cstring()); !strings.HasPrefix(name, "_pq_.") {
			params[name] = value
		} else if !slices.Contains(extensions, name) {
			extensions = append(extensions, name)
		}
	}
	if f.short || len(f.rest) > 0 {
		return nil, protocolViolation("invalid startup packet layout")
	}
	if minorVersion > 0 || len(extensions) > 0 {
		// Despite the field's name, PostgreSQL sends the whole version here, and libpq insists on it.
		offer := pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions}
		c.keep(offer.Encode(c.buf))
	}
	return params, nil
}
