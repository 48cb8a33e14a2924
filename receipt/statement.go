package receipt

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/history"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/portfolio"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	statementFormat = "tidewater statement 2"
	// MaxStatementSize bounds a statement's file. It allows for the most positions that a member can have.
	MaxStatementSize = 1<<31 - 1
)

// A Position is how much of an asset, in minor units, one account holds.
type Position struct {
	Account  string `json:"account"`
	Asset    string `json:"asset"`
	Quantity uint64 `json:"quantity,string"`
}

// A Statement is the verified list of all that a member held after a final block. Every position in it is
// true, and none is missing. Only a Verifier makes one.
type Statement struct {
	ChainID        genesis.Hash
	Member, Height uint64
	// Time is the block's own, in Unix milliseconds.
	Time uint64
	// Positions are in the order in which their accounts were opened, and then their assets created. None is zero.
	Positions []Position
	// Epoch is that of the stake table which vouches for it.
	Epoch uint32

	proof     []byte
	unlisted  error // see Block.CheckListed
	isFormat1 bool
	// proven is nil unless this is a copy from Showing.
	proven *Statement
}

// AppendStatementProof appends the proof of a member's list of positions. It has four parts: the finality proof of a
// block whose state hash covers the positions; what that hash is made of; the member's leaf
// without the list's hash, which the verifier computes; and that leaf's Merkle path.
func AppendStatementProof(out, finality []byte, state history.State, leaf portfolio.Leaf, index, count int, path []genesis.Hash) []byte {
	out = append(state.Append(wire.AppendBytes(out, finality)), leaf.Salt[:]...)
	out, _ = binary.Append(out, binary.BigEndian, []uint64{leaf.Height, leaf.Time, leaf.Member}) // Can't fail.
	return merkle.NewPath(index, count, path).Append(out)
}

// OpenStatement verifies a statement's two parts, as the API gives them.
func (v *Verifier) OpenStatement(proof, list []byte) (*Statement, error) {
	statement, err := v.openProof(proof, sha256.Sum256(list))
	if err != nil {
		return nil, err
	}
	if statement.Positions, err = decodeList(list); err != nil {
		return nil, fmt.Errorf("positions: %w", err)
	}
	return statement, nil
}

// ListedMember returns the member whose positions a proof shows to have a SHA-256. With it a caller can find out whether a long
// list is true before it keeps any of it.
func (v *Verifier) ListedMember(proof []byte, listHash genesis.Hash) (uint64, error) {
	statement, err := v.openProof(proof, listHash)
	if err != nil {
		return 0, err
	}
	return statement.Member, nil
}

// openProof returns a statement that has yet to be given its positions.
func (v *Verifier) openProof(proof []byte, listHash genesis.Hash) (*Statement, error) {
	r := wire.NewReader(proof)
	finality, stateWith, leaf := r.Bytes(MaxSize), v.readState(r), portfolio.Leaf{List: listHash}
	r.Fill(leaf.Salt[:])
	leaf.Height, leaf.Time, leaf.Member = r.Uint64(), r.Uint64(), r.Uint64()
	path := merkle.ReadPath(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("proof: %w", err)
	}
	witness, err := v.VerifyBlock(finality)
	if err != nil {
		return nil, err
	}
	if stateWith(path.Climb(leaf.Hash())) != witness.state {
		return nil, errors.New("positions: they are not exactly those that the chain has for this member")
	}
	if witness.precedes(leaf.Height, leaf.Time) {
		return nil, errors.New("proof: the positions are dated after the block that proves them")
	}
	return &Statement{witness.ChainID, leaf.Member, leaf.Height, leaf.Time, nil, witness.Electorate.Epoch(), bytes.Clone(proof), witness.CheckListed(), witness.isFormat1, nil}, nil
}

func decodeList(list []byte) ([]Position, error) {
	positions, account := []Position{}, ""
	r := wire.NewReader(list)
	for r.Remaining() > 0 && r.Err() == nil {
		if next := r.Bytes(instruction.MaxPledgeIDLength); len(next) > 0 {
			account = string(next)
		}
		p := Position{account, portfolio.AssetName(r.Uint64()), r.Uvarint()}
		if instruction.CheckAnyAccountID(p.Account) != nil || instruction.CheckAsset(p.Asset) != nil || p.Quantity == 0 || p.Quantity > math.MaxInt64 {
			r.Fail("no ledger can have such a position")
		}
		positions = append(positions, p)
	}
	return positions, r.Finish()
}

func encodeList(positions []Position) (list []byte) {
	for i, p := range positions {
		account := p.Account
		if i > 0 && account == positions[i-1].Account {
			account = ""
		}
		list = portfolio.AppendPosition(list, account, portfolio.AssetCode(p.Asset), p.Quantity)
	}
	return list
}

// Fields says in words what the statement proves, but for the positions themselves.
func (s *Statement) Fields() []Field {
	return []Field{{"member", decimal(s.Member)}, {"height", decimal(s.Height)}, {"block_time", formatTime(int64(s.Time))}, {"chain_id", s.ChainID.String()}}
}

type statementFile struct {
	Format    string     `json:"format"`
	Member    string     `json:"member"`
	Height    string     `json:"height"`
	Time      string     `json:"block_time"`
	ChainID   string     `json:"chain_id"`
	Positions []Position `json:"positions"`
	Proof     string     `json:"proof"`
}

// MarshalJSON returns the statement's file. Verifier.VerifyStatement reads it back.
func (s *Statement) MarshalJSON() ([]byte, error) {
	if s.proven != nil {
		s = s.proven
	}
	return json.Marshal(statementFile{label(statementFormat, s.isFormat1), decimal(s.Member), decimal(s.Height), formatTime(int64(s.Time)),
		s.ChainID.String(), s.Positions, hex.EncodeToString(s.proof)})
}

// IsStatement tells a statement's file from other proofs. It verifies nothing.
func IsStatement(data []byte) bool {
	var file struct{ Format string }
	return json.Unmarshal(data, &file) == nil && isLabel(file.Format, statementFormat)
}

// VerifyStatement checks a statement's file, and that it says exactly what its proof does.
func (v *Verifier) VerifyStatement(data []byte) (*Statement, error) {
	var file statementFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("not a statement: %w", err)
	}
	if file.ChainID != v.network.ID.String() {
		return nil, cmp.Or(v.checkFormat(file.Format, statementFormat), fmt.Errorf("chain_id: the statement is from another chain than %v", v.network.ID))
	}
	proof, err := hex.DecodeString(file.Proof)
	if err != nil {
		return nil, fmt.Errorf("proof: %w", err)
	}
	s, err := v.OpenStatement(proof, encodeList(file.Positions))
	if err != nil {
		return nil, err
	}
	if proven, err := s.MarshalJSON(); err != nil || !strictjson.Same(data, proven) {
		return nil, fmt.Errorf("the file says other things than its proof, which is of member %d at height %d", s.Member, s.Height)
	}
	if s.unlisted != nil {
		return nil, s.unlisted
	}
	return s, nil
}
