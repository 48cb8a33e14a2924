package founding

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/sizing"
)

// checkMembers refuses two mistakes that a valid genesis can have, and that its founders might never be able to mend.
func checkMembers(file *genesis.File) error {
	if len(file.Roles.Operators) == 0 {
		return errors.New("no member is an operator, so nobody could ever admit a member, change a stake or start a new protocol version")
	}
	holders := map[genesis.Key]uint64{}
	for _, member := range file.Members {
		if other, isShared := holders[member.Key]; isShared {
			return fmt.Errorf("members %d and %d have one key, so each could sign for the other", other, member.ID)
		}
		holders[member.Key] = member.ID
	}
	return nil
}

// Doubts lists what a valid genesis has that its founders are unlikely to want, and that its operators can change.
func (c Charter) Doubts(file *genesis.File) (doubts []string, _ error) {
	if apart := time.Duration(file.Parameters.CheckpointInterval/2) * file.Parameters.BlockInterval.Duration(); apart > time.Minute {
		doubts = append(doubts, fmt.Sprintf("checkpoints are %v apart, and desks wait for the next to get proven positions", apart))
	}
	if file.Parameters.Observers && len(file.ApprovedRelays) > 0 {
		doubts = append(doubts, "only some validators may read the ledger, but observers=true lets any member do so")
	}
	table, err := file.Table()
	if err != nil {
		return nil, err
	}
	regions, err := c.Regions()
	return append(doubts, sizing.Doubts(table, file.Parameters, file.Version.Number(), regions)...), err
}
