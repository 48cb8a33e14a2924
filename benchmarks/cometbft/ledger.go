package main

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strings"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
)

// retried marks an instruction whose terms already have an outcome.
const retried instruction.Outcome = 0

// digest stands in for a ref or for terms, so that the big maps hold no pointers.
type digest [16]byte

func digestOf(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(sum[:len(digest{})])
}

func termsOf(in *instruction.Instruction) digest {
	var buffer [128]byte
	return digestOf(in.AppendTerms(buffer[:0]))
}

func refOf(in *instruction.Instruction) digest {
	var buffer [64]byte
	return digestOf(append(binary.AppendUvarint(buffer[:0], in.Sender()), in.Ref...))
}

// position numbers members and assets as they turn up, to keep keys small.
type position struct {
	account       string
	member, asset uint32
}

// ledger settles FOP and DVP transfers. It lives in memory and grows with the
// workload; after a restart CometBFT replays its blocks to rebuild it.
type ledger struct {
	members   map[uint64]uint32
	assets    map[string]uint32
	positions map[position]uint64
	refs      map[digest]digest // to the terms that first used each
}

func newLedger(holdings []workload.Holding) *ledger {
	l := &ledger{map[uint64]uint32{}, map[string]uint32{}, make(map[position]uint64, len(holdings)), map[digest]digest{}}
	for _, holding := range holdings {
		l.positions[l.position(holding.Account.OnLedger(), holding.Asset)] += holding.Quantity
	}
	return l
}

func (l *ledger) position(account instruction.Account, asset string) position {
	if _, known := l.members[account.Member]; !known {
		l.members[account.Member] = uint32(len(l.members))
	}
	if _, known := l.assets[asset]; !known {
		l.assets[strings.Clone(asset)] = uint32(len(l.assets))
	}
	return position{account.ID, l.members[account.Member], l.assets[asset]}
}

// execute takes an instruction whose signatures have been checked.
func (l *ledger) execute(in *instruction.Instruction, now int64) instruction.Outcome {
	ref, terms := refOf(in), termsOf(in)
	if first, used := l.refs[ref]; used {
		if first == terms {
			return retried
		}
		return instruction.RefUsed
	}
	l.refs[ref] = terms
	if now > in.Expiry {
		return instruction.Expired
	}
	if in.Kind != instruction.FOP && in.Kind != instruction.DVP {
		return instruction.NotPermitted
	}
	securities := leg{l.position(in.From, in.ISIN), l.position(in.To, in.ISIN), in.Quantity}
	cash := leg{l.position(in.To, in.Currency), l.position(in.From, in.Currency), in.Amount}
	switch {
	case l.short(securities):
		return instruction.ShortOfSecurities
	case l.short(cash):
		return instruction.ShortOfCash
	case l.overflows(securities) || l.overflows(cash):
		return instruction.Overflow
	}
	l.move(securities)
	l.move(cash)
	return instruction.Settled
}

// leg is one side of a transfer. A FOP's cash leg moves nothing.
type leg struct {
	from, to position
	units    uint64
}

func (l *ledger) short(g leg) bool { return l.positions[g.from] < g.units }

func (l *ledger) overflows(g leg) bool {
	return g.from != g.to && l.positions[g.to] > math.MaxInt64-g.units
}

func (l *ledger) move(g leg) {
	if g.units > 0 {
		l.positions[g.from] -= g.units
		l.positions[g.to] += g.units
	}
}
