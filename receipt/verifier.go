package receipt

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/format1"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxCachedProofs bounds the verdicts that a Verifier remembers.
const maxCachedProofs = 256

// A Verifier checks the receipts of one chain. It is safe for concurrent use.
type Verifier struct {
	network  *chain.Network
	history  *epoch.History
	scheme   *preparingScheme
	verdicts memo[proofName, *Block]
	// confirmed are the ids of the restarts that the owner accepts.
	confirmed []genesis.Hash
	// format1 takes the place of history if the genesis file is of that format, and is otherwise nil.
	format1 *format1.Tables
}

// A proofName is the key under which a verdict is remembered. It has the hash of the whole proof, never that of its block: a forged
// proof of a block that is known to be final must still fail. It has the verifier's epoch, since a handover can change a verdict.
type proofName struct {
	hash  [sha256.Size]byte
	epoch uint32
	// confirmed counts the confirmed restarts, which can change one too.
	confirmed int
}

// NewVerifier returns a Verifier that trusts the genesis file, and nothing else. Whoever accepts a genesis file for the
// first time should call its VerifyProofs. If the stake table has changed, give the Verifier the handovers too.
func NewVerifier(file *genesis.File) (*Verifier, error) { return NewVerifierOf(file, chain.BLS()) }

// NewVerifierOf is NewVerifier for this module's simulator, whose validators sign with a stand-in for BLS.
func NewVerifierOf(file *genesis.File, votes chain.Scheme) (*Verifier, error) {
	scheme := &preparingScheme{Scheme: votes}
	history, err := epoch.NewHistory(file, scheme)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	v := &Verifier{network: history.First(), history: history, scheme: scheme}
	if file.IsFormat1() {
		v.format1 = format1.NewTables(history)
		v.network = v.format1.First()
	}
	return v, nil
}

// LoadVerifier is NewVerifier for the genesis file at a path, with the handovers that are beside it.
func LoadVerifier(genesisPath string) (*Verifier, error) {
	file, err := genesis.Load(genesisPath)
	if err != nil {
		return nil, err
	}
	verifier, err := NewVerifier(file)
	if err != nil {
		return nil, err
	}
	return verifier, verifier.LoadHandovers(HandoversBeside(genesisPath))
}

// Genesis returns the file that the Verifier trusts.
func (v *Verifier) Genesis() *genesis.File { return v.network.Genesis }

// Verify checks a receipt, given as a JSON file or in its compact form.
func (v *Verifier) Verify(data []byte) (*Receipt, error) {
	r, err := v.VerifyProvisionally(data)
	if err == nil {
		err = r.CheckListed()
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// VerifyProvisionally is Verify, but passes a receipt that is older than a restart can vouch for. It is for this module's
// client, which believes any earlier table's receipt only once the member's history bears it out.
func (v *Verifier) VerifyProvisionally(data []byte) (*Receipt, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("not a receipt: larger than %d bytes", MaxSize)
	}
	if !isLabel(data, magic) {
		return v.verifyFile(data)
	}
	return v.verifyCompact(data)
}

func (v *Verifier) verifyCompact(data []byte) (*Receipt, error) {
	parts, compact := bytes.CutPrefix(data, []byte(v.label(magic)))
	if !compact {
		return nil, cmp.Or(v.checkFormat(string(data), magic), errors.New("not a receipt in its compact form"))
	}
	r := wire.NewReader(parts)
	finality, inclusion := r.Bytes(MaxSize), r.Bytes(MaxSize)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("not a receipt: %w", err)
	}
	return v.verifyParts(finality, bytes.Clone(inclusion))
}

func (v *Verifier) verifyParts(finality, inclusion []byte) (*Receipt, error) {
	block, err := v.VerifyBlock(finality)
	if err != nil {
		if entry, isByHistory := entryIn(inclusion); isByHistory {
			err = judgeByHistory(err, entry.Height)
		}
		return nil, err
	}
	return block.Open(inclusion)
}

// VerifyBlock checks a finality proof. However many callers present the same
// proof, at once or soon after each other, the work is done once.
func (v *Verifier) VerifyBlock(finality []byte) (*Block, error) {
	name := proofName{sha256.Sum256(finality), v.Epoch(), v.Confirmed()}
	block, err := v.verdicts.get(name, maxCachedProofs, func() (*Block, error) { return v.check(bytes.Clone(finality), name.epoch) })
	if err == nil {
		err = v.checkRestarts(block)
	}
	if err != nil {
		return nil, err
	}
	return block, nil
}

func (v *Verifier) check(encoded []byte, known uint32) (*Block, error) {
	r := wire.NewReader(encoded)
	finality := chain.ReadFinality(r)
	err := r.Finish()
	if err == nil {
		if err := v.judge(finality); err != nil {
			return nil, err
		}
		err = v.network.VerifyTogether(finality.Verify)
	}
	if errors.Is(err, chain.ErrUnknownElectorate) {
		latest := slices.MaxFunc(finality.Headers, func(a, b chain.Header) int { return cmp.Compare(a.Electorate, b.Electorate) })
		err = &MissingHandoverError{Have: known, Need: max(known+1, latest.Electorate.Epoch())} // Only a restart vouches for its base.
	}
	if err != nil {
		return nil, fmt.Errorf("finality: %w", err)
	}
	header := finality.Header()
	if header.Time > uint64(instruction.MaxTime) {
		return nil, errors.New("finality: the block is dated after the year 9999")
	}
	return &Block{
		ChainID: v.network.ID, Height: header.Height, Iteration: header.Iteration, BlockHash: header.Hash(), Time: header.Time,
		Electorate: header.Electorate, outcomes: finality.Results().Outcomes, state: finality.Results().State, finality: encoded,
		restsOn: finality.RestsOn(v.network), unlistedIn: v.unlistedIn(finality), isFormat1: v.format1 != nil, calendar: new(v.Genesis().Calendar()),
	}, nil
}
