package epoch

import (
	"errors"
	"fmt"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// MaxHandoverSize bounds the encoding of any handover but a restart.
const MaxHandoverSize = MaxChangeSize + 4096

// ErrOutOfOrder means that a handover is soundly sealed, but is no higher than the one before. So one of the two is forged.
var ErrOutOfOrder = errors.New("it is out of order")

// A Handover proves an epoch to anyone who knows the epoch before. It shows that a quorum of each of the two tables
// sealed a block together, with votes that signed the change's hash. The tables may seal several blocks together, and
// any of those makes a valid handover.
//
// If the change is a restart, the header is its base, and the seal has no signers: see NewRestart.
type Handover struct {
	Change *Change
	Header chain.Header
	Seal   *chain.Certificate
}

// verify checks the seal, given the network of the two tables.
func (h *Handover) verify(joint *chain.Network) error {
	if h.Header.Electorate != joint.Electorate || h.Seal.Statement != h.Header.Statement(chain.Seal) {
		return errors.New("its certificate is not both tables' seal of its header")
	}
	return joint.Within(nil).VerifyCertificate(h.Seal)
}

// follows checks that the handover's block is higher than the previous handover's, so that each table is in force after
// the table before it.
func (h *Handover) follows(earlier *chain.Header) error {
	if h.Header.Height <= earlier.Height {
		return fmt.Errorf("%w: its block, of height %d, does not come after that of height %d", ErrOutOfOrder, h.Header.Height, earlier.Height)
	}
	return nil
}

// Append appends the handover's encoding.
func (h *Handover) Append(out []byte) []byte {
	return h.Seal.Append(h.Header.Append(h.Change.Append(out)))
}

// ReadHandover reads what Handover.Append wrote.
func ReadHandover(r *wire.Reader) *Handover {
	return &Handover{readChange(r, true), chain.ReadHeader(r), chain.ReadCertificate(r)}
}

// DecodeHandover reads exactly one handover.
func DecodeHandover(data []byte) (*Handover, error) {
	r := wire.NewReader(data)
	handover := ReadHandover(r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("not a handover: %w", err)
	}
	return handover, nil
}
