package adversary

import (
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// Tactics against leaves that rely on one uplink, their lead.

// StarveLeaves has the attackers show their leaves only the first news of each pair of heights, which is enough to
// stay their leads. Those leaves are then behind whenever another uplink wakes them.
func StarveLeaves(a *Attack) {
	a.mute("starved a leaf", func(_ *Agent, to stake.Index, message overlay.Message) bool {
		block := validatedIn(message)
		isFirst := block != nil && !chain.IsClosing(block.Height)
		return !a.network().IsRelay(to) && !isFirst && (block != nil || overlay.CertificateIn(message) != nil)
	})
}

// KeepWaking has the attackers say again and again that a round is slow, so that their leaves doubt honest leads.
func KeepWaking(a *Attack) {
	a.every(250*time.Millisecond, func() {
		if len(a.relays) > 0 {
			a.relays[0].played("woke leaves")
			a.tellLeaves(new(overlay.Recall))
		}
	})
}

// DesertAtTheSeal has the attackers work faultlessly until a pair's last round, so that nobody has woken the leaves by then.
func DesertAtTheSeal(a *Attack) { a.dropVotes(endsPair) }
