package ledgertest

import (
	"crypto/ed25519"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// Upgrade returns the body of a network's first amendment, which moves it to the newest protocol version. One later block
// must start change 1, and another retire the old table.
func Upgrade(file *genesis.File, now int64) []byte {
	amendment := &epoch.Amendment{Terms: &epoch.Upgrade{Version: genesis.NewestVersion, Parameters: file.Parameters}, Serial: uint64(now)}
	for _, operator := range []uint64{0, 3} {
		amendment.Approve(file.ChainID(), operator, Signer(operator, 0).Secret.(ed25519.PrivateKey))
	}
	return Body(instruction.Instruction{Kind: instruction.Amend, Ref: "upgrade", Expiry: now, Governance: instruction.Governance{Amendment: string(amendment.Append(nil))}}, nil)
}
