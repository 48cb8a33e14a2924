package api

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// checkRestart refuses a submission from a caller that has not met the last restart. It may be acting on a receipt that is
// undone, and would otherwise find that out only from the receipt of what it has sent.
func (s *Server) checkRestart(ctx context.Context) error {
	history, known := epoch.HistoryOf(s.backend.Network), cmp.Or(callOf(ctx).restart, "0")
	if history == nil || known == fmt.Sprint(history.Latest().Restarted) {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition,
		fmt.Errorf("%s: the call is refused, since this node's last restart of the network is that of epoch %d, and the caller names another or none: "+
			`see "After a restart" in docs/desk.md`, access.RestartHeader, history.Latest().Restarted))
}

// checkRestartOfReader refuses a read that names another restart. Heights are used again, so the reader can't tell by
// an answer's height that it is of a chain which was given up.
func (s *Server) checkRestartOfReader(ctx context.Context) error {
	if callOf(ctx).restart == "" {
		return nil
	}
	return s.checkRestart(ctx)
}
