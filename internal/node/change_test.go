package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/devnet"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/node"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/founding"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/storage/datadir"
	"github.com/tidewater-clearing/tidewater/internal/testkit/openbug"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// amend has the only operator's amendment accepted.
func (n *network) amend(terms epoch.Terms) {
	n.Helper()
	// The genesis is dated 1970, and a serial must be near the chain's time.
	for dated := (time.Time{}); time.Since(dated) > time.Hour; {
		dated = time.UnixMilli(int64(n.transfer(fmt.Sprint("at ", time.Now().UnixNano())).Time))
	}
	amendment := n.draft(terms)
	amendment.Approve(n.client.ChainID(), n.member.Member, n.member.Secret)
	n.settleAt(n.client, carrying(instruction.Amend, n.member.Member, amendment), n.member)
}

func (n *network) draft(terms epoch.Terms) *epoch.Amendment {
	n.Helper()
	now, err := governance.Glance(n.Context(), n.client)
	n.check(err)
	return now.New(terms)
}

func carrying(kind instruction.Kind, by uint64, amendment *epoch.Amendment) *instruction.Instruction {
	in := &instruction.Instruction{Kind: kind, By: by, Ref: fmt.Sprint(amendment.Serial), Expiry: time.Now().Add(time.Hour).UnixMilli()}
	in.Amendment = string(amendment.Append(nil))
	return in
}

// rotate replaces validator 0's keys.
func (n *network) rotate() {
	n.Helper()
	v := n.validators[0]
	key, _, err := config.AddValidatorKey(v.home.Paths.Key, stake.Index(v.number))
	n.check(err)
	n.askAsValidator(0, v.firstKey(), key, epoch.Addresses{})
}

func (v *validator) awaitEpoch(number uint32) {
	v.Helper()
	v.await(fmt.Sprint("in epoch ", number), func(status *v1.GetNetworkResponse) bool {
		return status.Epoch == number && !status.Joint && status.Final != nil
	})
}

// join starts a newcomer that has only the genesis, its key and one address.
func (n *network) join() (*validator, epoch.Newcomer) {
	first, claim, err := devnet.ReservePorts()
	n.check(err)
	n.Cleanup(func() { claim.Close() })
	port := func(offset int) string { return fmt.Sprint("127.0.0.1:", first+offset) }
	dir, home, key := n.TempDir(), config.Default(), config.ValidatorKey{Vote: config.NewSeed(), Network: config.NewSeed()}
	home.Paths = config.Paths{Key: filepath.Join(dir, "validator.key"), Genesis: n.cluster.GenesisPath(), Data: "data"}
	home.Listen, home.Peers.Join = config.Listen{Peer: port(0), API: port(1)}, []string{n.validators[0].home.Listen.Peer}
	home.Ledger.Peer, home.Ledger.Admin = port(3), ""
	n.check(key.Write(home.Paths.Key))
	public, err := founding.Init(dir, home, false)
	n.check(err)
	v := &validator{network: n, number: len(n.validators), api: n.client.Connect(client.Node{Address: home.Listen.API})}
	v.home, err = config.Load(dir)
	n.check(err)
	v.start()
	n.Cleanup(v.stop)
	return v, epoch.Newcomer{
		Name: "new", Stake: 1, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey,
		Addresses: epoch.Addresses{Peer: home.Listen.Peer, API: home.Listen.API, Ledger: home.Ledger.Peer},
	}
}

func TestANewcomerTakesOverTheWholeChain(t *testing.T) {
	n := startNetwork(t, 1)
	early := n.transfer("early")
	founder := n.validators[0]
	newcomer, row := n.join()
	n.amend(&epoch.SetStakes{Newcomers: []epoch.Newcomer{row}, Stakes: []epoch.Stake{{Validator: 0, Amount: 0}}})
	founder.await("retired", func(status *v1.GetNetworkResponse) bool {
		return status.Condition == v1.Condition_CONDITION_RETIRED && !status.Voting && !status.Relay
	})
	if late := n.transfer("late"); late.Height <= early.Height {
		t.Errorf("the later transfer is at height %d", late.Height)
	}
	if _, err := os.Stat(filepath.Join(founder.home.Ledger.Data, "chain", "0000000000000001")); err != nil {
		t.Errorf("the retired relay's history: %v", err)
	}
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 3}}})
	founder.awaitEpoch(2)
	newcomer.stop()
	n.transfer("with the founder back")
}

// loseNewcomersDisk has a newcomer join by the first of four founders. That one then stops, and the newcomer loses its disk.
func (n *network) loseNewcomersDisk() *validator {
	newcomer, row := n.join()
	n.amend(&epoch.SetStakes{Newcomers: []epoch.Newcomer{row}})
	newcomer.awaitEpoch(1)
	newcomer.stop()
	n.validators[0].stop()
	n.check(errors.Join(os.RemoveAll(newcomer.home.Paths.Data), os.RemoveAll(newcomer.home.Ledger.Data)))
	return newcomer
}

// fourRelays makes a fifth validator a leaf, which nobody calls.
func fourRelays(p *genesis.Parameters) { p.MinimumRelays, p.PreferredRelays = 4, 4 }

func TestANewcomerThatLosesItsDiskSaysThatItReachesNobodyAndComesBackByTheFoundersAddresses(t *testing.T) {
	n := startNetworkOf(t, []uint64{10, 10, 10, 10}, fourRelays)
	newcomer := n.loseNewcomersDisk()
	newcomer.home.Paths.Data = filepath.Join(t.TempDir(), "data") // All that lay beside the directory is lost too.
	newcomer.start()
	newcomer.awaitReason("yet to reach a validator")
	newcomer.stop()
	newcomer.home.Paths.Addresses = n.cluster.AddressesPath()
	newcomer.start()
	newcomer.awaitVoting(1)
}

func TestANewcomerThatLosesItsDiskComesBackThoughTheValidatorThatItJoinedByHasGone(t *testing.T) {
	newcomer := startNetworkOf(t, []uint64{10, 10, 10, 10}, func(*genesis.Parameters) {}).loseNewcomersDisk()
	newcomer.start()
	newcomer.awaitVoting(1)
}

func TestAnObserverFollowsChangesAndChecksThemAgainFromAnEmptyDisk(t *testing.T) {
	n := startNetwork(t, 2)
	observer, desk := n.startObserver()
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 0}}})
	observer.awaitEpoch(1)
	n.rotate()
	observer.awaitEpoch(2)
	n.settleAt(desk, n.instruction("after both"))
	observer.stop()
	n.validators[1].stop()
	n.check(os.RemoveAll(observer.home.Paths.Data))
	observer.start()
	observer.awaitEpoch(2)
	n.settleAt(desk, n.instruction("from an empty disk"))
}

func (v *validator) restartWith(versions versions.Set) {
	v.stop()
	v.versions = versions
	v.start()
}

func (v *validator) expectUnsupported() {
	v.Helper()
	if err := <-v.ended; !errors.As(err, new(*versions.UnsupportedError)) || !strings.Contains(err.Error(), fmt.Sprint("protocol version ", next.Version())) {
		v.Errorf("validator %d ended with %v", v.number, err)
	}
	if _, err := os.Stat(filepath.Join(v.home.Ledger.Data, datadir.AlarmFile)); err == nil {
		v.Errorf("validator %d has raised an alarm", v.number)
	}
}

func TestAVersionWaitsForItsStakeAndStopsThoseThatCannotFollow(t *testing.T) {
	n := startNetwork(t, 3)
	first, second, last := n.validators[0], n.validators[1], n.validators[2]
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 75}, {Validator: 1, Amount: 22}, {Validator: 2, Amount: 3}}})
	last.awaitEpoch(1)
	n.amend(&epoch.Upgrade{Version: next.Version(), Parameters: n.cluster.Genesis.Parameters})
	awaitReady := func(stake uint64) {
		last.await(fmt.Sprint("told that ", stake, " is ready"), func(status *v1.GetNetworkResponse) bool {
			return status.Proposal.GetStakeReady() == stake && status.Proposal.GetStakeNeeded() == 97 && status.Version == genesis.NewestVersion
		})
	}
	second.restartWith(next.Versions())
	awaitReady(22)
	second.restartWith(nil)
	first.restartWith(next.Versions())
	awaitReady(75)
	n.transfer("after a rollback")

	second.restartWith(next.Versions())
	second.awaitEpoch(2)
	last.await("stopped", func(status *v1.GetNetworkResponse) bool {
		return strings.Contains(status.Reason, fmt.Sprint("protocol version ", next.Version()))
	})
	last.cancel()
	last.expectUnsupported()
	second.restartWith(nil)
	second.expectUnsupported()
	upgraded := n.transfer("under the new version")
	for _, v := range n.validators {
		v.restartWith(next.Versions())
		v.awaitVoting(upgraded.Height)
	}
}

// The newcomer has no opening positions, so it starts from a checkpoint and lacks the first blocks.
func TestAnOldReceiptCanBeHadAfterTheOnlyArchiveHasRetired(t *testing.T) {
	expectOldReceiptAfterRetiring(t, func(*validator) {})
}

// Only that machine's disk says that it has been an archive.
func TestARetiredArchiveOnAnotherMachineHandsOnItsHistory(t *testing.T) {
	expectOldReceiptAfterRetiring(t, func(founder *validator) {
		founder.home.History.Archive, founder.home.History.KeepBlocks = false, config.MinKeepBlocks
		founder.moveLedgerNode()
		founder.home.Ledger.Data = t.TempDir()
	})
}

func expectOldReceiptAfterRetiring(t *testing.T, whileStopped func(founder *validator)) {
	n := startNetwork(t, 1)
	early := n.transfer("early")
	founder := n.validators[0]
	founder.awaitVoting(early.Height + 12)
	newcomer, row := n.join()
	newcomer.stop()
	newcomer.home.History.ArchiveByStake = false // Or it might fetch them before the founder has retired.
	newcomer.start()
	n.amend(&epoch.SetStakes{Newcomers: []epoch.Newcomer{row}, Stakes: []epoch.Stake{{Validator: 0, Amount: 0}}})
	is := func(condition v1.Condition) func(*v1.GetNetworkResponse) bool {
		return func(status *v1.GetNetworkResponse) bool { return status.Condition == condition }
	}
	founder.await("retired", is(v1.Condition_CONDITION_RETIRED))
	founder.stop()
	whileStopped(founder)
	newcomer.stop()
	newcomer.home.History.Archive = true
	newcomer.start()
	newcomer.await("repairing", is(v1.Condition_CONDITION_REPAIRING))
	founder.start()
	newcomer.await("whole", is(v1.Condition_CONDITION_HEALTHY))
	if again := n.transfer("early"); again.Height != early.Height {
		t.Errorf("the receipt is of height %d, and was of %d", again.Height, early.Height)
	}
}

// askAsValidator has a validator, whose keys are present, ask for the keys next and for some addresses.
func (n *network) askAsValidator(validator stake.Index, present, next config.ValidatorKey, to epoch.Addresses) {
	n.Helper()
	public := founding.Validator("", 0, next)
	terms := &epoch.RotateKeys{Validator: validator, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey, Addresses: to}
	amendment := n.draft(terms)
	amendment.SignAsValidator(n.client.ChainID(), chain.BLS(), bls.NewSecretKey(present.Vote), bls.NewSecretKey(next.Vote), next.Network.Ed25519())
	petition := carrying(instruction.Petition, instruction.ValidatorSender(uint32(validator)), amendment)
	petition.Key = instruction.Key(founding.Validator("", 0, present).NetworkKey)
	n.settleAt(n.client, petition, instruction.Signer{Member: petition.By, Secret: present.Network.Ed25519()})
}

func (v *validator) firstKey() config.ValidatorKey {
	key, err := config.ReadValidatorKey(v.home.Paths.Key)
	v.check(err)
	return key
}

func TestAnObserverStartsWhateverAddressAValidatorHasPublished(t *testing.T) {
	n := startNetwork(t, 2)
	observer, desk := n.startObserver()
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 0}}})
	observer.awaitEpoch(1)
	retired := n.validators[1].firstKey()
	n.askAsValidator(1, retired, retired, epoch.Addresses{API: "https://north.example:7401/api"})
	observer.awaitEpoch(2)
	observer.stop()
	observer.start()
	observer.awaitEpoch(2)
	n.settleAt(desk, n.instruction("after the restart"))
}

// The victim replaces its keys because its network key has leaked, and still has the old file. The thief has retired.
func TestAValidatorKeepsItsPlaceWhenAnotherTakesItsLeakedKey(t *testing.T) {
	n := startNetwork(t, 3)
	thief, victim, witness := n.validators[0], n.validators[1], n.validators[2]
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 0}, {Validator: 2, Amount: 3}}})
	witness.awaitEpoch(1)
	own, leaked := thief.firstKey(), victim.firstKey()
	fresh, _, err := config.AddValidatorKey(victim.home.Paths.Key, stake.Index(victim.number))
	n.check(err)
	n.askAsValidator(1, leaked, fresh, epoch.Addresses{})
	victim.awaitEpoch(2)
	n.askAsValidator(0, own, config.ValidatorKey{Vote: own.Vote, Network: leaked.Network}, epoch.Addresses{})
	witness.awaitEpoch(3)
	victim.awaitVoting(n.transfer("after the theft").Height + 1)
	victim.stop()
	victim.start()
	victim.awaitVoting(n.transfer("after its restart").Height + 1)
}

// stealAnUnusedKey has a thief take both secrets of a key that the victim made and never used. The victim ends, stopped,
// with that key's file and a newer one, so neither the genesis nor the order of its keys shows which row is its own.
func stealAnUnusedKey(t *testing.T) (victim *validator) {
	n := startNetwork(t, 3)
	thief, victim, witness := n.validators[0], n.validators[1], n.validators[2]
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 0}, {Validator: 2, Amount: 3}}})
	witness.awaitEpoch(1)
	first := victim.firstKey()
	stolen, _, err := config.AddValidatorKey(victim.home.Paths.Key, stake.Index(victim.number))
	n.check(err)
	n.askAsValidator(0, thief.firstKey(), stolen, epoch.Addresses{})
	victim.awaitEpoch(2)
	fresh, _, err := config.AddValidatorKey(victim.home.Paths.Key, stake.Index(victim.number))
	n.check(err)
	n.askAsValidator(1, first, fresh, epoch.Addresses{})
	victim.awaitEpoch(3)
	victim.awaitVoting(n.transfer("after the theft").Height + 1)
	victim.stop()
	n.check(os.Remove(victim.home.Paths.Key))
	return victim
}

func TestAValidatorKeepsItsPlaceWhenAnotherTakesAKeyThatItNeverUsed(t *testing.T) {
	victim := stealAnUnusedKey(t)
	victim.start()
	victim.awaitVoting(victim.transfer("after its restart").Height + 1)
}

// Without its handovers, it sees the table in which only the thief's row has one of its keys.
func TestAValidatorThatHasLostItsDataDoesNotTakeAThiefsPlace(t *testing.T) {
	for _, lost := range []string{"", roster.HandoverDirectory + "/0000000003"} {
		t.Run("data/"+lost, func(t *testing.T) {
			victim := stealAnUnusedKey(t)
			victim.check(os.RemoveAll(filepath.Join(victim.home.Paths.Data, lost)))
			victim.start()
			victim.awaitVoting(victim.transfer("after its restart").Height + 1)
		})
	}
}

func TestAVersionWaitsForARemoteLedgerNode(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	v.versions = next.Versions()
	v.start()
	n.amend(&epoch.Upgrade{Version: next.Version(), Parameters: n.cluster.Genesis.Parameters})
	v.awaitVoting(n.transfer("meanwhile").Height + 20)
	machine.stop()
	machine.versions = next.Versions()
	machine.run(node.ServeLedgerNodes)
	v.awaitEpoch(1)
}

func TestAVersionWaitsForAStandbyThatHasNotBeenHeardAndNoOtherChangeDoes(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.validators[0]
	v.stop()
	machine := v.moveLedgerNode()
	standby := v.addStandby(machine)
	standby.stop()
	machine.stop()
	v.versions, machine.versions, standby.versions = next.Versions(), next.Versions(), next.Versions()
	machine.run(node.ServeLedgerNodes)
	v.start()
	n.amend(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 0, Amount: 77}}})
	v.awaitEpoch(1)
	n.amend(&epoch.Upgrade{Version: next.Version(), Parameters: n.cluster.Genesis.Parameters})
	v.awaitVoting(n.transfer("meanwhile").Height + 20)
	if number := v.metric("epoch"); number != "1" {
		t.Fatalf("the epoch is %q", number)
	}
	standby.run(node.ServeLedgerNodes)
	v.awaitEpoch(2)
}

func TestARelayThatLosesItsWholeHomeComesBackByThoseWhoCallIt(t *testing.T) {
	newcomer := startNetworkOf(t, []uint64{10, 10, 10, 10}, func(*genesis.Parameters) {}).loseNewcomersDisk()
	newcomer.home.Paths.Data = filepath.Join(t.TempDir(), "data")
	newcomer.start()
	newcomer.awaitVoting(1)
}

// The others have its address from the chain, and could call it.
func TestANewcomerThatLosesItsWholeHomeComesBackThoughItKnowsNoLiveAddress(t *testing.T) {
	if openbug.MayFail(t, 228, "it doesn't vote") {
		return
	}
	n := startNetworkOf(t, []uint64{10, 10, 10, 10}, fourRelays)
	newcomer := n.loseNewcomersDisk()
	newcomer.home.Paths.Data = filepath.Join(t.TempDir(), "data")
	newcomer.start()
	newcomer.awaitReason("yet to reach a validator")
	time.Sleep(10 * time.Second)
	if status, err := newcomer.api.Status(t.Context()); err != nil || !status.Voting {
		t.Errorf("it doesn't vote: %s (%v)", status.GetReason(), err)
	}
}
