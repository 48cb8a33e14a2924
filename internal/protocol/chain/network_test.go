package chain_test

import (
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

func fourValidators(t testing.TB) *chaintest.Network { return chaintest.New(t, []uint64{1, 1, 1, 1}) }

func TestCertificates(t *testing.T) {
	network := chaintest.New(t, []uint64{40, 20, 29, 1})
	ratify := chain.Statement{Kind: chain.Ratify, Height: 5, Iteration: 1, Block: chain.Hash{1}}
	emergency := network.EmergencyIteration(0)
	if err := network.VerifyCertificate(network.Certify(ratify, 0, 1, 3)); err != nil {
		t.Errorf("two-thirds and one unit: %v", err)
	}
	altered := func(change func(*chain.Certificate)) *chain.Certificate {
		certificate := network.Certify(ratify, 0, 1, 3)
		change(certificate)
		return certificate
	}
	for name, certificate := range map[string]*chain.Certificate{
		"exactly two-thirds":           network.Certify(ratify, 0, 1),
		"most validators, less stake":  network.Certify(ratify, 1, 2, 3),
		"a signer who didn't sign":     altered(func(c *chain.Certificate) { c.Signers.Add(2) }),
		"a stranger":                   altered(func(c *chain.Certificate) { c.Signers.Add(4) }),
		"another kind":                 altered(func(c *chain.Certificate) { c.Kind = chain.Seal }),
		"another height":               altered(func(c *chain.Certificate) { c.Height++ }),
		"another iteration":            altered(func(c *chain.Certificate) { c.Iteration-- }),
		"another block":                altered(func(c *chain.Certificate) { c.Block[0]++ }),
		"another parent iteration":     altered(func(c *chain.Certificate) { c.ParentIteration++ }),
		"proposals":                    network.Certify(ratify.As(chain.Propose)),
		"a request in mid-wave":        network.Certify(chain.RequestFor(5, 1)),
		"a request that names a block": network.Certify(chain.Statement{Kind: chain.Request, Height: 5, Iteration: emergency, Block: chain.Hash{1}}),
		"a validated emergency block":  network.Certify(chain.Statement{Kind: chain.Validate, Height: 5, Iteration: emergency}),
	} {
		if network.VerifyCertificate(certificate) == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestOnlyValidateGoesBySeats(t *testing.T) {
	network := chaintest.New(t, []uint64{1, 1, 1, 1}, func(file *genesis.File) { file.Parameters.CommitteeSeats = 1 })
	statement := chain.Statement{Kind: chain.Validate, Height: 5}
	for validator := range stake.Index(4) {
		seated := network.Committee(5, 0).Of(validator) == 1
		if err := network.VerifyCertificate(network.Certify(statement, validator)); (err == nil) != seated {
			t.Errorf("validator %d, seated %t: %v", validator, seated, err)
		}
		if network.VerifyCertificate(network.Certify(statement.As(chain.Ratify), validator)) == nil {
			t.Errorf("validator %d ratified alone", validator)
		}
	}
}

func TestRelaysHoldAQuorumAndDoAllTheRouting(t *testing.T) {
	for _, shape := range stake.Shapes {
		stakes, _ := stake.Generate(shape, 60, 1)
		network := chaintest.New(t, stakes)
		relays := stake.SetOf(network.Relays()...)
		if !network.Table.IsQuorum(relays) || relays.Len() < int(network.Parameters.MinimumRelays) || relays.Len() == 60 {
			t.Errorf("%s: %d relays hold %d of %d", shape, relays.Len(), network.Table.Sum(relays), network.Table.Total())
		}
		for _, order := range [][]stake.Index{network.Collectors(7), network.Uplinks(7)} {
			if !slices.Equal(stake.SetOf(order...), relays) {
				t.Errorf("%s: %v is not an order of the relays", shape, order)
			}
		}
		if slices.Equal(network.Collectors(7), network.Collectors(8)) || slices.Equal(network.Uplinks(7), network.Uplinks(8)) {
			t.Errorf("%s: the work isn't spread", shape)
		}
	}
}

func TestWaves(t *testing.T) {
	network := chaintest.New(t, []uint64{1}, func(file *genesis.File) {
		file.Parameters.SequentialIterations, file.Parameters.ParallelIterations = 1, 2
	})
	for iteration, wave := range []uint32{0, 0, 0, 0, 1, 1, 1, 1, 2} {
		iteration, emergency := uint32(iteration), iteration == 3 || iteration == 7
		if network.Wave(iteration) != wave || network.IsEmergency(iteration) != emergency || (network.EmergencyIteration(wave) == iteration) != emergency {
			t.Errorf("iteration %d is out of place", iteration)
		}
	}
}

func TestNeitherTheSmallRelaysNorTheLargeAreAllOfALeafsUplinks(t *testing.T) {
	stakes, _ := stake.Generate("zipf", 64, 0)
	network := chaintest.New(t, stakes)
	largest := network.Table.Largest()
	large := stake.SetOf(largest[:len(network.Relays())/2]...)
	for _, leaf := range largest[len(network.Relays()):] {
		uplinks := network.Uplinks(leaf)[:network.Parameters.Uplinks]
		if count := len(slices.DeleteFunc(slices.Clone(uplinks), large.Has)); count == 0 || count == len(uplinks) {
			t.Errorf("leaf %d has %d small uplinks of %d", leaf, count, len(uplinks))
		}
	}
}

func TestTheBackstopIsJustEnoughToDenyAQuorum(t *testing.T) {
	for _, stakes := range [][]uint64{{1}, {1, 1, 1}, {1, 1, 1, 1}, {9, 1, 1, 1}, {5, 4, 3, 3, 2, 2, 1}} {
		network := chaintest.New(t, stakes)
		largest, count := network.Table.Largest(), len(network.Backstop())
		if !slices.Equal(network.Backstop(), largest[:count]) ||
			network.Table.IsQuorum(stake.SetOf(largest[count:]...)) || !network.Table.IsQuorum(stake.SetOf(largest[count-1:]...)) {
			t.Errorf("stakes %v have the backstop %v", stakes, network.Backstop())
		}
	}
}
