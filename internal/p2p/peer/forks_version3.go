package peer

import (
	"crypto/tls"
	"errors"
	"strconv"
)

// Release 0.2 resolved a fork with a setting, and no restart names the chain that it gave up.
//
// The chain that operators have given up after a fork has sound proofs too. A node that has yet to get past its end can't tell
// it from the kept one. But only the kept chain's nodes have been told of the fork, and each one's certificate says up to
// which height it counts forks as resolved. So such a node shuns those that name a lower height than its own.

var errOtherFork = errors.New("its history.forks_resolved_to is lower than this node's, so it may be on a chain that was given up")

// checkFork passes an older build, which names no height.
func (t *Transport) checkFork(state tls.ConnectionState) error {
	theirs, err := strconv.ParseUint(state.PeerCertificates[0].Subject.SerialNumber, 10, 64)
	if err != nil || theirs >= t.config.ForksResolvedTo || t.config.Final() > t.config.ForksResolvedTo {
		return nil
	}
	t.forkWarnings.Do(func() { t.config.Logger.Warn("a peer is refused", "error", errOtherFork) })
	return errOtherFork
}
