package genesis

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A Predecessor is the chain that this one continues: see docs/compatibility.md. The rest of the file then has that
// chain's last validators and parameters, and its founding members, roles, time and calendar. Opening commits to its
// whole last state.
//
// Nodes hold proofs of the same block with different signers. So that all make the same file, it names the handovers
// and the last block by their hashes, and holds no proof.
type Predecessor struct {
	ChainID Hash `json:"chain_id"`
	// Epoch is the ID of its last table, which commits to the changes of all its handovers.
	Epoch Hash `json:"epoch"`
	// Block is the hash of its last block, and Time that block's time. Height is that of a closing block, and at least
	// any that was final there. The heights between are empty, and this chain's first block comes next.
	Block  Hash   `json:"block"`
	Height uint64 `json:"height"`
	Time   uint64 `json:"time_ms"`
	// History commits to every member's outcomes on it.
	History Hash `json:"history"`
	// RefsSince, unless it is zero, says that the blocks before that height were lost. Their refs can be used again.
	RefsSince uint64 `json:"refs_since,omitempty"`

	// Founders is how many validators the first genesis had. The list of addresses has a line for each of those.
	Founders uint32 `json:"founders"`
	// Seats are the validators about which the chain had recorded more than keys and stake.
	Seats []Seat `json:"seats,omitempty"`
	// Operators have the keys that approve amendments, and no versions. They take the place of those in Roles.
	Operators         []MemberKey `json:"operators,omitempty"`
	OperatorThreshold uint32      `json:"operator_threshold"`
	// Keys are all members' keys but the founders' first. Authorisations need them, since this chain has no block that
	// brought them in.
	Keys []MemberKey `json:"keys,omitempty"`
	// Amendments had been accepted, and were waiting. Their signatures are for the old chain, so this list vouches for them.
	Amendments []Bytes `json:"amendments,omitempty"`
}

// A Seat is a validator's published addresses, and whether it was convicted, or has had stake and has none now.
type Seat struct {
	Validator uint32 `json:"validator"`
	Convicted bool   `json:"convicted,omitempty"`
	Retired   bool   `json:"retired,omitempty"`
	Peer      string `json:"peer,omitempty"`
	API       string `json:"api,omitempty"`
	Region    string `json:"region,omitempty"`
	Ledger    string `json:"ledger,omitempty"`
}

// A MemberKey is one version of a member's key.
type MemberKey struct {
	Member  uint64 `json:"member"`
	Version uint64 `json:"version,omitempty"`
	Key     Key    `json:"key"`
}

// Bytes are hexadecimal in JSON.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// HasAlwaysHad reports whether a rule has held in every block of the network's past.
func (f *File) HasAlwaysHad(r rule.Rule) bool {
	return f.Predecessor == nil && r.HoldsIn(f.Version.Number())
}

// Origin returns the height and the time from which the chain's first block follows on.
func (f *File) Origin() (height, time uint64) {
	if f.Predecessor == nil {
		return 0, f.Time
	}
	return f.Predecessor.Height, f.Predecessor.Time
}

// Founders returns how many validators the list of addresses has. Any others have published theirs on the chain.
func (f *File) Founders() int {
	if f.Predecessor == nil {
		return len(f.Validators)
	}
	return int(f.Predecessor.Founders)
}

// MemberKey returns a version of a member's key, if the chain began with it.
func (f *File) MemberKey(member, version uint64) (Key, bool) {
	if at := slices.IndexFunc(f.Members, func(m Member) bool { return m.ID == member }); at >= 0 && version == 0 {
		return f.Members[at].Key, true
	}
	if f.Predecessor != nil {
		for _, key := range f.Predecessor.Keys {
			if key.Member == member && key.Version == version {
				return key.Key, true
			}
		}
	}
	return Key{}, false
}

func (p *Predecessor) validate(validators int) error {
	switch {
	case p == nil:
	case p.Height%2 != 0 || p.Height >= 1<<53 || p.Time >= 1<<53:
		return errors.New("predecessor: its height and time are not those of a closing block")
	case int(p.Founders) > validators || slices.ContainsFunc(p.Seats, func(s Seat) bool { return int(s.Validator) >= validators }):
		return fmt.Errorf("predecessor: it names more than the %d validators that there are", validators)
	case int(p.OperatorThreshold) > len(p.Operators) || p.OperatorThreshold == 0 && len(p.Operators) > 0:
		return errors.New("predecessor.operator_threshold: is not between 1 and the number of operators")
	}
	return nil
}

// append appends the form that the chain id covers, which is nothing for nil.
func (p *Predecessor) append(out []byte) []byte {
	if p == nil {
		return out
	}
	out = slices.Concat(out, []byte("tidewater/predecessor"), p.ChainID[:], p.Epoch[:], p.Block[:], p.History[:])
	for _, part := range []any{
		[]uint64{p.Height, p.Time, p.RefsSince}, p.Founders, p.OperatorThreshold,
		uint32(len(p.Operators)), p.Operators, uint32(len(p.Keys)), p.Keys, uint32(len(p.Seats)),
	} {
		out, _ = binary.Append(out, binary.BigEndian, part) // Can't fail: each has a fixed size.
	}
	for _, seat := range p.Seats {
		out = wire.AppendBool(binary.BigEndian.AppendUint32(out, seat.Validator), seat.Convicted)
		if seat.Retired {
			out[len(out)-1] |= 2
		}
		for _, text := range []string{seat.Peer, seat.API, seat.Region, seat.Ledger} {
			out = wire.AppendBytes(out, text)
		}
	}
	for _, amendment := range p.Amendments {
		out = wire.AppendBytes(out, []byte(amendment))
	}
	return out
}
