package client

import (
	"time"

	"connectrpc.com/connect"
)

// A relay that is catching up turns desks away, and each asks again within a second. With a handshake for each try, 180
// desks would take a fifth of a core from a node that is behind. So its connection is parked for the next try.

// parkingTime is how long a connection waits for that try.
const parkingTime = 5 * redialTime

// A parked connection is open, and has no link. The zero value has none.
type parked struct {
	connection *Connection
	node       Node
	closing    *time.Timer
}

// isTurnedAway reports whether a link has ended because its node said that it can't serve yet.
func isTurnedAway(err error) bool {
	return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable
}

func park(connection *Connection, node Node) parked {
	return parked{connection, node, time.AfterFunc(parkingTime, connection.Close)}
}

// take returns the connection, or nil unless it is as good as a new one to that node.
func (p *parked) take(node Node) *Connection {
	was := *p
	if *p = (parked{}); was.connection == nil || was.node != node || was.connection.hasOldKey() || !was.closing.Stop() {
		return nil
	}
	return was.connection
}
