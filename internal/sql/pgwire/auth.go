package pgwire

import (
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"regionfast/internal/network/certs"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/sqlerr"
)

// authenticate returns nil if the client has proved that it is user, or need not. One that shows a
// certificate is judged by that, and any other by its password.
func (c *conn) authenticate(user string) error {
	if c.server.tls == nil {
		return nil
	} else if c.encrypted() == nil {
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "this server admits only connections that use TLS")
	}
	state := c.encrypted().ConnectionState()
	if len(state.VerifiedChains) == 0 {
		return c.checkPassword(user)
	}
	if certs.Identify(state).User != user {
		return sqlerr.New(sqlerr.InvalidAuthorizationSpecification, "certificate authentication failed for user %q", user)
	}
	return nil
}

const scramMechanism = "SCRAM-SHA-256"

// checkPassword runs SCRAM (RFC 7677), in which the password never reaches us.
func (c *conn) checkPassword(user string) error {
	// Whatever goes wrong, the client learns no more than this.
	refused := sqlerr.New(sqlerr.InvalidPassword, "password authentication failed for user %q", user)
	credentials, err := c.server.engine.Credentials(c.ctx, user)
	if err != nil {
		return sqlerr.From(err)
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) {
		return credentials, nil // the name inside the exchange does not count
	})
	if err != nil {
		return err
	}
	exchange := server.NewConversation()

	answer, err := c.ask(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}})
	if err != nil {
		return err
	}
	var first pgproto3.SASLInitialResponse
	if first.Decode(answer) != nil || first.AuthMechanism != scramMechanism {
		return refused
	}
	challenge, err := exchange.Step(string(first.Data))
	if err != nil {
		return refused
	}
	if answer, err = c.ask(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}); err != nil {
		return err
	}
	proof, err := exchange.Step(string(answer))
	if err != nil || !exchange.Valid() || c.server.isEmptyPassword(user, credentials) {
		return refused
	}
	c.keep((&pgproto3.AuthenticationSASLFinal{Data: []byte(proof)}).Encode(c.buf))
	return nil
}

// isEmptyPassword finds the verifiers of the empty password that earlier releases stored. It is asked only after a
// client has proved the password, so that no stranger can make a node hash.
func (s *Server) isEmptyPassword(user string, credentials scram.StoredCredentials) bool {
	key := string(credentials.StoredKey)
	if checked, _ := s.notEmpty.Load(user); checked == key {
		return false
	}
	if empty, err := access.AdmitsEmptyPassword(credentials); empty || err != nil {
		return true
	}
	s.notEmpty.Store(user, key)
	return false
}

// ask sends a message of authentication, and returns the body of the answer.
func (c *conn) ask(question pgproto3.BackendMessage) ([]byte, error) {
	c.keep(question.Encode(c.buf))
	if err := c.Flush(); err != nil {
		return nil, err
	}
	if kind, err := c.in.peek(); err == nil && kind != 'p' {
		return nil, protocolViolation("expected SASL response, got message type %d", kind)
	}
	return c.in.message(maxStartupPacket)
}
