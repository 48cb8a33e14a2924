package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/internal/protocol/access"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// checkRestart refuses a submission from a caller that has not met the last restart. It may be acting on a receipt that is
// undone, and would otherwise find that out only from the receipt of what it has sent.
func (s *Server) checkRestart(ctx context.Context) error {
	history, known := epoch.HistoryOf(s.backend.Network), callOf(ctx).restart
	if history == nil || known == "" || known == fmt.Sprint(history.Latest().Restarted) {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition,
		fmt.Errorf("%s: nothing was taken, since this node's last restart is that of epoch %d: see ListHandovers", access.RestartHeader, history.Latest().Restarted))
}
