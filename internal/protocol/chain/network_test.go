package chain_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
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
		"a request in mid-wave":        network.Certify(chain.RequestFor(0, 5, 1)),
		"a request that names a block": network.Certify(chain.Statement{Kind: chain.Request, Height: 5, Iteration: emergency, Block: chain.Hash{1}}),
		"a validated emergency block":  network.Certify(chain.Statement{Kind: chain.Validate, Height: 5, Iteration: emergency}),
	} {
		if network.VerifyCertificate(certificate) == nil {
			t.Errorf("accepted: %s", name)
		}
	}
}

func TestOnlyValidateGoesBySeats(t *testing.T) {
	network := chaintest.New(t, []uint64{1, 1, 1, 1})
	network.Parameters.CommitteeSeats = 1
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

func TestALongTailGivesOnlyTheRelaysThatThePromisesNeed(t *testing.T) {
	// One validator holds 60%, and each of 200 others a fifth of one percent. So 75% takes 76, and 37% and a third take 53.
	table := must.Get(stake.NewTable(append([]uint64{1800}, slices.Repeat([]uint64{6}, 200)...)))
	parameters := genesis.DefaultParameters()
	for preferred, want := range map[uint32]int{200: 76, 76: 76, 60: 60, 53: 53, 1: 53} {
		parameters.PreferredRelays = preferred
		if got := len(chain.RelaysOf(table, parameters, genesis.NewestVersion)); got != want {
			t.Errorf("with %d preferred there are %d relays, want %d", preferred, got, want)
		}
	}
}

func TestRelaysCanCheckABlockWheneverThereIsAQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := must.Get(stake.NewTable(rapid.SliceOfN(rapid.Uint64Range(1, 50), 1, 100).Draw(t, "stakes")))
		parameters := genesis.DefaultParameters()
		parameters.MinimumRelays, parameters.PreferredRelays = 1, rapid.Uint32Range(1, 100).Draw(t, "preferred")
		parameters.CheckStakePercent = rapid.Uint32Range(34, 41).Draw(t, "check")
		held, away := table.Sum(stake.SetOf(chain.RelaysOf(table, parameters, genesis.NewestVersion)...)), table.Total()-stake.Quorum(table.Total())
		if 100*(held-away) < uint64(parameters.CheckStakePercent)*table.Total() {
			t.Fatalf("relays hold %d of %d, too little to check a block with %d away", held, table.Total(), away)
		}
	})
}

func TestRelaysHoldTheirShareAndDoAllTheRouting(t *testing.T) {
	for _, shape := range stake.Shapes {
		stakes, _ := stake.Generate(shape, 60, 1)
		network := chaintest.New(t, stakes)
		relays := stake.SetOf(network.Relays()...)
		if 4*float64(network.Table.Sum(relays)) < 3*float64(network.Table.Total()) || !network.IsRelay(network.Proposer(7, 0)) || relays.Len() < int(network.Parameters.MinimumRelays) || relays.Len() == 60 {
			t.Errorf("%s: %d relays hold %d of %d", shape, relays.Len(), network.Table.Sum(relays), network.Table.Total())
		}
		for _, order := range [][]stake.Index{network.Collectors(7), network.Collectors(9)} {
			if !slices.Equal(stake.SetOf(order...), relays) {
				t.Errorf("%s: %v is not an order of the relays", shape, order)
			}
		}
		if slices.Equal(network.Collectors(7), network.Collectors(9)) {
			t.Errorf("%s: the work isn't spread", shape)
		}
	}
}

func TestWaves(t *testing.T) {
	network := chaintest.New(t, []uint64{1})
	for iteration, wave := range map[uint32]uint32{0: 0, 1022: 0, 1023: 0, 1024: 1, 2047: 1, 2048: 2} {
		emergency := iteration == 1023 || iteration == 2047
		if network.Wave(iteration) != wave || network.IsEmergency(iteration) != emergency || (network.EmergencyIteration(wave) == iteration) != emergency {
			t.Errorf("iteration %d is out of place", iteration)
		}
	}
}

func TestTicketsAreWonInProportionToStake(t *testing.T) {
	drawTickets(t, genesis.Version(rule.EveryWaveHasTickets)-1, 3, 0.40)
	// Now 3 counts as 8. The largest would win 2.4 of those, but a relay has only one ticket.
	drawTickets(t, genesis.Version(rule.EveryWaveHasTickets), 8-2.4+1, 0.43)
}

func drawTickets(t *testing.T, version genesis.Version, wantedMean, mostShare float64) {
	const heights = 2000
	network := chaintest.New(t, append([]uint64{60}, slices.Repeat([]uint64{2}, 70)...), func(file *genesis.File) {
		file.Parameters.RelayStakePercent, file.Parameters.ParallelIterations = 100, 3
		file.Version = version
	})
	random := rand.New(rand.NewPCG(1, 2))
	winners, largestFirst, decided := 0, 0, 0
	for range heights {
		lowest, first := network.EmergencyIteration(1), stake.Index(0)
		for relay := range stake.Index(network.Table.Len()) {
			ticket := &chain.Ticket{Proposer: relay}
			binary.BigEndian.PutUint64(ticket.Signature[:], random.Uint64())
			iteration, won := network.TicketIteration(ticket, 1)
			if !won {
				continue
			}
			winners++
			if network.Wave(iteration) != 1 || network.IsEmergency(iteration) {
				t.Fatalf("a ticket of wave 1 wins iteration %d", iteration)
			}
			if iteration < lowest {
				lowest, first = iteration, relay
			}
		}
		if !network.IsEmergency(lowest) {
			decided++
			largestFirst += int(1 - min(first, 1))
		}
	}
	if mean, share := float64(winners)/heights, float64(largestFirst)/float64(decided); mean < wantedMean-0.15 || mean > wantedMean+0.15 || share < 0.27 || share > mostShare {
		t.Errorf("%.2f winners a height, and 30%% of stake is first in %.0f%% of them", mean, 100*share)
	}
}

// The first four are relays, with 800 of 1,000, and a quorum can spare 333.
func TestWhatTheLedgerNodesCertificatesNeed(t *testing.T) {
	for _, c := range []struct {
		version       genesis.Version
		relays, check uint32
		want          uint64
	}{{3, 75, 37, 467}, {4, 75, 37, 401}, {4, 80, 45, 450}, {3, 68, 34, 367}, {4, 68, 34, 401}} {
		network := chaintest.New(t, []uint64{366, 233, 101, 100, 99, 99, 2}, func(file *genesis.File) {
			file.Version, file.Parameters.MinimumRelays, file.Parameters.RelayStakePercent, file.Parameters.CheckStakePercent = c.version, 1, c.relays, c.check
		})
		for _, statement := range []chain.Statement{{Kind: chain.Check, Height: 1}, {Kind: chain.Execute, Height: 2}} {
			passes := func(signers ...stake.Index) bool {
				return network.VerifyCertificate(network.Certify(statement, signers...)) == nil
			}
			if got := network.Threshold(statement).Old; got != c.want || passes(0) || passes(0, 3) != (c.want <= 466) || !passes(0, 2) {
				t.Errorf("%+v: %v takes %d", c, statement.Kind, got)
			}
		}
	}
}

// Bug 753.
func TestAFewLargeValidatorsCanBeTheOnlyRelays(t *testing.T) {
	table := must.Get(stake.NewTable(append(slices.Repeat([]uint64{1500}, 12), slices.Repeat([]uint64{1}, 1988)...)))
	parameters := genesis.DefaultParameters()
	parameters.MinimumRelays, parameters.PreferredRelays = 12, 12
	if before, now := len(chain.RelaysOf(table, parameters, 3)), len(chain.RelaysOf(table, parameters, 4)); before != 125 || now != 12 {
		t.Errorf("there are %d in version 3, and %d in version 4", before, now)
	}
}

func TestAThirdNeitherMakesNorBlocksACertificateOfLedgerNodes(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		version := genesis.Version(rapid.IntRange(3, 4).Draw(rt, "version"))
		network := chaintest.New(t, rapid.SliceOfN(rapid.Uint64Range(1, 50), 1, 40).Draw(rt, "stakes"), func(file *genesis.File) {
			p := &file.Parameters
			p.MinimumRelays, p.RelayStakePercent = rapid.Uint32Range(1, 40).Draw(rt, "minimum"), rapid.Uint32Range(68, 100).Draw(rt, "percent")
			file.Version, p.CheckStakePercent = version, rapid.Uint32Range(34, p.RelayStakePercent-34).Draw(rt, "check")
		})
		total, relays := network.Table.Total(), network.Table.Sum(stake.SetOf(network.Relays()...))
		needed, least := network.Threshold(chain.Statement{Kind: chain.Check, Height: 1}).Old, uint64(network.Parameters.CheckStakePercent)
		if version == 4 {
			least = max(least, 37)
		}
		if 2*needed <= relays || 100*needed < least*total || relays-needed < total-stake.Quorum(total) {
			rt.Fatalf("it takes %d of the relays' %d, and all have %d", needed, relays, total)
		}
	})
}

// A third must never be enough, and the relays that are left when a third is gone must always be.
func TestNoGenesisLetsAThirdForgeOrBlockACheck(t *testing.T) {
	for percent, valid := range map[uint32]bool{33: false, 34: true, 41: true, 42: false} {
		parameters := genesis.DefaultParameters()
		parameters.RelayStakePercent, parameters.CheckStakePercent = 75, percent
		if err := parameters.Validate(); (err == nil) != valid {
			t.Errorf("%d%%: %v", percent, err)
		}
	}
}

func TestTheAnchorsAreJustEnoughToDenyAQuorum(t *testing.T) {
	for _, stakes := range [][]uint64{{1}, {1, 1, 1}, {1, 1, 1, 1}, {9, 1, 1, 1}, {5, 4, 3, 3, 2, 2, 1}} {
		network := chaintest.New(t, stakes)
		largest, count := network.Table.Largest(), len(network.Anchors())
		if !slices.Equal(network.Anchors(), largest[:count]) ||
			network.Table.IsQuorum(stake.SetOf(largest[count:]...)) || !network.Table.IsQuorum(stake.SetOf(largest[count-1:]...)) {
			t.Errorf("stakes %v have the anchors %v", stakes, network.Anchors())
		}
	}
}

func TestEachRoundOfAPairHasCollectorsOfItsOwn(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 40))
	of := func(kind chain.Kind, height uint64) []stake.Index {
		return network.CollectorsOf(chain.Statement{Kind: kind, Height: height})
	}
	all := slices.Concat(of(chain.Validate, 7), of(chain.Ratify, 7), of(chain.Seal, 7), of(chain.Execute, 8), of(chain.Ratify, 8), of(chain.Seal, 8))
	if !slices.Equal(all, network.AllCollectors(7)) || stake.SetOf(all...).Len() != 6*int(network.Parameters.Collectors) {
		t.Errorf("the rounds have %v, and the pair has %v", all, network.AllCollectors(7))
	}
	// A collector can send out a block only if it has all the certificates that validate it.
	if !slices.Equal(of(chain.Check, 7), of(chain.Validate, 7)) || !slices.Equal(of(chain.Check, 7), of(chain.Request, 7)) {
		t.Error("what validates a block is collected apart")
	}
}

func TestTheFirstStandInsAlwaysServeAndEveryOtherRelayInItsTurn(t *testing.T) {
	network := chaintest.New(t, slices.Repeat([]uint64{1}, 400))
	first := stake.SetOf(network.StandInsOf(chain.Hash{7}, 0)...)
	if first.Len() != 8 || first.HasAll(stake.SetOf(network.StandInsOf(chain.Hash{9}, 0)...)) {
		t.Errorf("they are %v, and are not drawn afresh after each closing block", first)
	}
	var served stake.Set
	for repeats := range (len(network.Relays()) + 7) / 8 {
		standIns := network.StandInsOf(chain.Hash{7}, repeats)
		if served.AddAll(stake.SetOf(standIns...)); len(standIns) > 16 || !stake.SetOf(standIns...).HasAll(first) {
			t.Errorf("after %d repeats they are %v", repeats, standIns)
		}
	}
	if served.Len() != len(network.Relays()) || len(network.StandInsOf(chain.Hash{7}, 1000)) <= 8 {
		t.Errorf("%d of %d relays have served", served.Len(), len(network.Relays()))
	}
}

func TestTheSlackIsWhatCheckCanSpareBesideAnOutage(t *testing.T) {
	for version, want := range map[genesis.Version][2]float64{4: {0.074, 0.077}, 3: {0.033, 0.04}} {
		validators := map[genesis.Version]int{4: 2000, 3: 500}[version]
		network := chaintest.New(t, must.Get(stake.Generate("solana", validators, 1)), func(file *genesis.File) { file.Version = version })
		table, slack := network.Table, network.LedgerSlack()
		if share := float64(slack) / float64(table.Total()); share < want[0] || share > want[1] {
			t.Errorf("%d validators have a slack of %.3f", validators, share)
		}
		left := table.Sum(stake.SetOf(network.Relays()...)) - table.Total()*3/10 - slack
		if needed := network.Threshold(chain.Statement{Kind: chain.Check, Height: 1}).Old; left != needed {
			t.Errorf("that leaves %d, and Check needs %d", left, needed)
		}
		if largest := table.Largest()[0]; network.IsIndispensable(largest) != (version == 3) {
			t.Errorf("the largest of %d has %d, and the slack is %d", validators, table.Of(largest), slack)
		}
	}
}

func TestBatchersAreAFewDistinctRelaysOrAllThatThereAre(t *testing.T) {
	for validators, want := range map[int]int{4: 4, 300: chain.BatcherCount} {
		network := chaintest.New(t, slices.Repeat([]uint64{1000}, validators)).Network
		batchers := stake.SetOf(network.Batchers()...)
		if batchers.Len() != want || !stake.SetOf(network.Relays()...).HasAll(batchers) {
			t.Errorf("%d validators have the batchers %v", validators, network.Batchers())
		}
		for validator := range stake.Index(validators) {
			if network.IsBatcher(validator) != batchers.Has(validator) {
				t.Errorf("it is wrong about validator %d", validator)
			}
		}
	}
}
