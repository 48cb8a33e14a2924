package founding

import (
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// Doubts lists what a valid genesis has that its founders are unlikely to want.
func Doubts(file *genesis.File) (doubts []string) {
	if len(file.Roles.Operators) == 0 {
		doubts = append(doubts, "no member is an operator, so nobody can ever admit a member, change a stake or start a new protocol version")
	}
	holders := map[genesis.Key]uint64{}
	for _, member := range file.Members {
		if other, isShared := holders[member.Key]; isShared {
			doubts = append(doubts, fmt.Sprintf("members %d and %d have one key, so each can sign for the other", other, member.ID))
		}
		holders[member.Key] = member.ID
	}
	if apart := time.Duration(file.Parameters.CheckpointInterval/2) * file.Parameters.BlockInterval.Duration(); apart > time.Minute {
		doubts = append(doubts, fmt.Sprintf("checkpoints are %v apart, and desks wait for the next to get proven positions", apart))
	}
	return doubts
}
