// Package footprint says what an instruction touches, from its terms alone. Relays ration by it, and the client goes by it to
// tell which instructions may pass which. Its keys are hashes that hold only within one process, and no outcome depends on them.
package footprint

import (
	"hash/maphash"

	"github.com/tidewater-clearing/tidewater/instruction"
)

// A Key stands for a position or a ref. Zero stands for nothing.
type Key uint64

var seed = maphash.MakeSeed()

// OfRef returns the key of a ref, whichever member's it is.
func OfRef(ref string) Key {
	if ref == "" {
		return 0
	}
	return Key(maphash.String(seed, ref))
}

func ofPosition(account instruction.Account, asset string) Key {
	const odd = 0x9e3779b97f4a7c15
	return Key((maphash.String(seed, account.ID)*odd+account.Member)*odd + maphash.String(seed, asset))
}

// Stops reports whether a kind only stops something, and so could come too late if it waited behind a backlog.
func Stops(kind instruction.Kind) bool {
	// Any other kind keeps its place.
	//exhaustive:ignore
	switch kind {
	case instruction.Hold, instruction.Cancel, instruction.RevokeUser, instruction.RevokeKey, instruction.Object, instruction.Retract,
		instruction.Freeze, instruction.FreezeBond, instruction.Suspend:
		return true
	}
	return false
}

// Source returns what an instruction is rationed by: its sender's position that it draws on, or else the ref that it is about. One
// that is never rationed has none.
func Source(in *instruction.Instruction) Key {
	effect, account := in.Kind.Effect(), in.From
	switch {
	case Stops(in.Kind), effect == instruction.Effect{}:
		return 0
	case in.Target != "":
		return OfRef(in.Target)
	case in.Kind == instruction.Receive:
		return ofPosition(in.To, in.Currency)
	case in.Kind == instruction.ReceiveFree, effect.Bonds.From == 0 && effect.Cash.From == 0:
		account = in.To
	}
	if in.ISIN != "" && effect.Bonds.Moves() {
		return ofPosition(account, in.ISIN)
	}
	return ofPosition(account, in.Currency)
}

// Positions returns those that an instruction draws on, and those that it feeds: first of its bond, and then of its currency.
func Positions(in *instruction.Instruction) (draws, feeds [2]Key) {
	effect := in.Kind.Effect()
	draws[0], feeds[0] = ends(in, effect.Bonds, in.ISIN)
	draws[1], feeds[1] = ends(in, effect.Cash, in.Currency)
	return draws, feeds
}

func ends(in *instruction.Instruction, way instruction.Way, asset string) (draws, feeds Key) {
	var from, to Key
	if way.From != 0 && asset != "" {
		from = ofPosition(in.From, asset)
	}
	if way.To != 0 && asset != "" {
		to = ofPosition(in.To, asset)
	}
	if way.From > 0 || way.To < 0 {
		return to, from
	}
	return from, to
}
