package governance

import (
	"context"
	"encoding/hex"
	"errors"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Accuse returns the amendment that takes a validator's stake, on the evidence of two of its votes. votes holds them in
// hexadecimal. If it is empty, Accuse asks the relays for evidence, and uses the first pair of votes that verifies.
func Accuse(ctx context.Context, c *client.Client, validator uint32, votes string) (*epoch.Amendment, error) {
	given, err := hex.DecodeString(votes)
	if err := errors.Join(err, c.FetchHandovers(ctx)); err != nil {
		return nil, err
	}
	candidates := [][]byte{given}
	if votes == "" {
		if candidates, err = c.Evidence(ctx, validator); err != nil {
			return nil, err
		}
	}
	err = errors.New("the nodes that were asked hold no evidence against it")
	for _, encoded := range candidates {
		var amendment *epoch.Amendment
		amendment, err = convict(c.Verifier().History().Current(), validator, encoded)
		if err == nil {
			return amendment, nil
		}
	}
	return nil, err
}

func convict(network *chain.Network, validator uint32, encoded []byte) (*epoch.Amendment, error) {
	r := wire.NewReader(encoded)
	evidence := chain.ReadEvidence(r)
	if r.Finish() != nil || uint32(evidence.First.Signer) != validator {
		return nil, errors.New("these are not two of its votes")
	}
	if _, err := evidence.Verify(network); err != nil {
		return nil, err
	}
	return epoch.NewConvict(network, evidence)
}

// ConvictionOf returns the evidence that has been accepted against a validator, or nil.
func (s *State) ConvictionOf(validator uint32) *epoch.Amendment {
	for _, amendment := range s.Accepted() {
		if terms, convicts := amendment.Terms.(*epoch.Convict); convicts && uint32(terms.Evidence.First.Signer) == validator {
			return amendment
		}
	}
	return nil
}
