package receipt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxCachedProofs bounds the verdicts that a Verifier remembers.
const maxCachedProofs = 256

// A Verifier checks the receipts of one chain. It is safe for concurrent use.
type Verifier struct {
	network *chain.Network

	mutex sync.Mutex
	// verdicts is keyed by the hash of a whole proof, never by its block: a
	// forged proof of a block that is known to be final must still fail.
	verdicts map[[sha256.Size]byte]func() (*Block, error)
}

// NewVerifier trusts the genesis file, and nothing else. Whoever accepts a file
// for the first time should call its VerifyProofs.
func NewVerifier(file *genesis.File) (*Verifier, error) {
	network, err := chain.NewNetwork(file)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return &Verifier{network: network, verdicts: map[[sha256.Size]byte]func() (*Block, error){}}, nil
}

// Verify checks a receipt, given as a JSON file or in its compact form.
func (v *Verifier) Verify(data []byte) (*Receipt, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("not a receipt: larger than %d bytes", MaxSize)
	}
	if !bytes.HasPrefix(data, []byte(magic)) {
		return v.verifyFile(data)
	}
	return v.verifyCompact(data)
}

func (v *Verifier) verifyCompact(data []byte) (*Receipt, error) {
	parts, compact := bytes.CutPrefix(data, []byte(magic))
	if !compact {
		return nil, errors.New("not a receipt in its compact form")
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
		return nil, err
	}
	return block.Open(inclusion)
}

// VerifyBlock checks a finality proof. However many callers present the same
// proof, at once or soon after each other, the work is done once.
func (v *Verifier) VerifyBlock(finality []byte) (*Block, error) {
	key := sha256.Sum256(finality)
	v.mutex.Lock()
	verdict := v.verdicts[key]
	if verdict == nil {
		if len(v.verdicts) >= maxCachedProofs {
			clear(v.verdicts)
		}
		finality := bytes.Clone(finality)
		verdict = sync.OnceValues(func() (*Block, error) { return v.check(finality) })
		v.verdicts[key] = verdict
	}
	v.mutex.Unlock()
	return verdict()
}

func (v *Verifier) check(encoded []byte) (*Block, error) {
	r := wire.NewReader(encoded)
	finality := chain.ReadFinality(r)
	err := r.Finish()
	if err == nil {
		err = finality.Verify(v.network)
	}
	if err != nil {
		return nil, fmt.Errorf("finality: %w", err)
	}
	header := finality.Header()
	return &Block{
		ChainID: v.network.ID, Height: header.Height, Iteration: header.Iteration, BlockHash: header.Hash(), Time: header.Time,
		outcomes: finality.Results().Outcomes, finality: encoded,
	}, nil
}
