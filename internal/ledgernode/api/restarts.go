package api

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/receipt"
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

// checkCursor refuses a cursor that may be of another chain. It returns the count of restarts for the cursors that follow.
func (s *Server) checkCursor(from receipt.Cursor) (restarts uint32, _ error) {
	history := epoch.HistoryOf(s.backend.Network)
	if history == nil {
		return 0, nil
	}
	restarts = uint32(len(history.Cuts()))
	if err := receipt.CheckCursor(history, from); err != nil {
		return 0, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("restarts: %w", err))
	}
	return restarts, nil
}

// checkRestartOfReader refuses a read that names another restart. Heights are used again, so the reader can't tell by
// an answer's height that it is of a chain which was given up.
func (s *Server) checkRestartOfReader(ctx context.Context) error {
	if callOf(ctx).restart == "" {
		return nil
	}
	return s.checkRestart(ctx)
}
