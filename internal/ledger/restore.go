package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/amendments"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/payouts"
	"github.com/tidewater-clearing/tidewater/internal/ledger/refs"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/ledger/trades"
	"github.com/tidewater-clearing/tidewater/internal/ledger/users"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Open returns the ledger at height 0. opening is the opening positions as WriteOpening wrote them, and size is their
// length.
func Open(file *genesis.File, opening io.Reader, size int64) (*Ledger, error) {
	if file.Predecessor != nil {
		return openImported(file, opening, size)
	}
	if len(file.Members) > state.StandardLimits.Members {
		return nil, fmt.Errorf("the genesis file has more than %d members", state.StandardLimits.Members)
	}
	founders := state.NewMembers(file.Roles)
	for _, founder := range file.Members {
		founders.Add(state.MemberRecord{ID: founder.ID, BIC: founder.BIC, Keys: []state.MemberKey{{Key: instruction.Key(founder.Key)}}})
	}
	sum := sha256.New()
	d := codec.NewDecoder(io.TeeReader(opening, sum), size)
	parts := registry{Version: state.Version{Members: founders, Assets: state.DecodeAssets(d)}, register: trades.NewRegister(), payouts: payouts.NewRegister(), refs: new(refs.Memory)}
	parts.amendments, parts.users = amendments.New(epoch.First(file)), new(users.Register)
	parts.Assets.AssignOpeningOwners(file.Roles)
	books := state.DecodeBooks(d, &parts.Version)
	decodeUnits(d, &parts.Version)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("opening positions: %w", err)
	}
	if genesis.Hash(sum.Sum(nil)) != file.Opening {
		return nil, errors.New("opening positions: they are not the ones that the genesis file names")
	}
	for _, supervisor := range file.Roles.Supervisors {
		if index, _ := founders.Index(supervisor); books[index].Accounts.Size() > 0 {
			return nil, fmt.Errorf("opening positions: member %d is a supervisor, and can have no account", supervisor)
		}
	}
	return newLedger(file, &layer{registry: parts}, books, new(trades.Queues)), nil
}
