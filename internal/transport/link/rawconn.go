package link

import "net"

// GetSocket returns the connection below the link, for reading its state. Its reads and writes would bypass the link.
func (c *conn) GetSocket() net.Conn { return c.Conn }
