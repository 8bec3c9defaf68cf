package pgwire

import "regionfast/internal/sql/sqlerr"

// authenticate returns nil if the client has proved that it is user, or need not.
func (c *conn) authenticate(user string) error {
	if c.server.tls == nil {
		return nil
	}
	err := c.checkCertificate(user)
	if err != nil {
		c.server.log.Info("SQL login refused", "user", user, "client", c.socket.RemoteAddr().String(), "reason", err)
	} else {
		c.server.log.Info("SQL login", "user", user, "client", c.socket.RemoteAddr().String())
	}
	return err
}

func (c *conn) checkCertificate(user string) error {
	if c.encrypted() == nil {
		return sqlerr.New("28000", "this server admits only connections that use TLS")
	}
	chains := c.encrypted().ConnectionState().VerifiedChains
	if len(chains) == 0 {
		return sqlerr.New("28000", "connection requires a valid client certificate")
	}
	if chains[0][0].Subject.CommonName != user {
		return sqlerr.New("28000", "certificate authentication failed for user %q", user)
	}
	return nil
}
