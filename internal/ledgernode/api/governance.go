package api

import (
	"context"
	"encoding/hex"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// GetGovernance implements the schema. It needs no token, since a member that has lost its key must still be able to
// read a notice of a new key.
func (s *Server) GetGovernance(ctx context.Context, _ *v1.GetGovernanceRequest) (*v1.GetGovernanceResponse, error) {
	if err := s.awaitCurrent(); err != nil {
		return nil, err
	}
	// The answer may have a megabyte, so this call waits in the same queue as the listings. All who ask for it count as
	// one member there.
	release, err := s.listing.take(ctx, instruction.Anyone)
	if err != nil {
		return nil, err
	}
	defer release()
	now := s.backend.Ledger.Governance()
	response := &v1.GetGovernanceResponse{
		FinalHeight: now.Height, Epoch: now.Epoch.Number, Started: now.Started, Issuers: now.Roles.Issuers, CashAgents: now.Roles.CashAgents,
		LastTableSerial: now.Last.Table, LastUpgradeSerial: now.Last.Upgrade, LastRotationSerials: now.Last.Rotations,
	}
	if now.Change != nil {
		response.Change = now.Change.Append(nil)
	}
	for _, amendment := range now.Waiting {
		response.Waiting = append(response.Waiting, amendment.Append(nil))
	}
	if !callOf(ctx).bytesOnly {
		response.WaitingInWords = inWords(now.Waiting, now.Epoch)
		if now.Change != nil {
			response.ChangeInWords = inWords(now.Change.Amendments, now.Epoch)
		}
	}
	for _, supervisor := range now.Supervisors {
		response.Supervisors = append(response.Supervisors, &v1.Supervisor{Member: supervisor.Member, NoticeUntilMs: supervisor.NoticeUntil})
	}
	for _, notice := range now.Notices {
		response.Notices = append(response.Notices, &v1.KeyNotice{
			Member: notice.Member, Key: hex.EncodeToString(notice.Key[:]), Version: notice.Version, UntilMs: notice.Until,
		})
	}
	return response, hold(ctx, proto.Size(response))
}

func inWords(amendments []*epoch.Amendment, base *epoch.Epoch) (lines []string) {
	for _, amendment := range amendments {
		lines = append(lines, amendment.Describe(base)...)
	}
	return lines
}
