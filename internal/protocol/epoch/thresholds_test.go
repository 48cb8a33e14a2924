package epoch_test

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// proofIn proves a closing block, for which the first so many validators' ledger nodes have vouched.
func (w world) proofIn(electorate chain.Electorate, height uint64, vouchers int) *chain.Finality {
	block := &chain.Block{Header: w.Header(electorate, height)}
	var signers []stake.Index
	for signer := range stake.Index(vouchers) {
		signers = append(signers, signer)
	}
	block.Validation = w.Certify(block.Statement(chain.Execute), signers...)
	return w.Finalize(block, w.Child(block, chain.Results{})).Finality
}

// Each validator has a hundredth of stake. A receipt must never need more than the nodes did.
func TestWhatLedgerNodesMustSignAcrossTheUpgradeToVersion4(t *testing.T) {
	for _, c := range []struct {
		relays, check  uint32
		nodes, receipt [3]int // before, during and after the change
	}{{75, 37, [3]int{42, 42, 38}, [3]int{37, 37, 37}}, {68, 34, [3]int{35, 37, 37}, [3]int{34, 34, 37}}} {
		w := world{chaintest.New(t, slices.Repeat([]uint64{1}, 100), func(file *genesis.File) {
			file.Version, file.Parameters.RelayStakePercent, file.Parameters.CheckStakePercent = genesis.Version3, c.relays, c.check
			file.Members = []genesis.Member{{ID: 0, Key: keyOf(member(0, 0))}}
			file.Roles.Operators, file.Roles.OperatorThreshold = []uint64{0}, 1
		})}
		w.Change(20, w.Approve(&epoch.Upgrade{Version: genesis.Version4, Parameters: w.Parameters}, member(0, 0)))
		for i, height := range []uint64{2, 16, 30} {
			electorate := chain.Electorate(i)
			for _, short := range []int{0, 1} {
				if err := w.VerifyCertificate(w.proofIn(electorate, height, c.nodes[i]-short).Validation); (err == nil) != (short == 0) {
					t.Errorf("%v, %v: a certificate of %d: %v", c, electorate, c.nodes[i]-short, err)
				}
				if err := w.VerifyTogether(w.proofIn(electorate, height, c.receipt[i]-short).Verify); (err == nil) != (short == 0) {
					t.Errorf("%v, %v: a proof with %d: %v", c, electorate, c.receipt[i]-short, err)
				}
			}
		}
	}
}

func TestEachElectoratesCertificatesAreCheckedTogether(t *testing.T) {
	w := newWorld(t)
	w.halfAndHalf()
	var certificates []*chain.Certificate
	for height, electorate := range []chain.Electorate{chain.Alone(0), chain.Jointly(1), chain.Jointly(1), chain.Alone(0)} {
		header := w.Header(electorate, uint64(2+height))
		certificates = append(certificates, w.Certify(header.Statement(chain.Seal)))
	}
	verify := func(network *chain.Network) error {
		for _, certificate := range certificates {
			if err := network.VerifyCertificate(certificate); err != nil {
				t.Fatal(err)
			}
		}
		return nil
	}
	if err := w.VerifyTogether(verify); err != nil {
		t.Fatal(err)
	}
	for i, certificate := range certificates {
		if certificate.Iteration++; w.VerifyTogether(verify) == nil {
			t.Errorf("certificate %d passes for another statement", i)
		}
		certificate.Iteration--
	}
}
