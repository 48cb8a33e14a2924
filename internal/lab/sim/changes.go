package sim

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/next"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/engine"
)

// The timers.
const (
	// actionPause is the longest between two of the operators' actions. A change takes about 6 s, so they often queue.
	actionPause = 6 * time.Second
	// amendmentLife is how long an amendment has to get into a block.
	amendmentLife = 8 * time.Second
	// newRelayPatience is how long after the faults the operators wait for a new relay, before they retract its change.
	newRelayPatience = time.Minute
)

const (
	// maxNewcomers is how many validators the operators add in one run.
	maxNewcomers = 6
	// phantomName is that of a newcomer which is given half the stake, and never runs.
	phantomName = "phantom"
)

// operatorMembers do nothing but govern, so no desk's random instruction suspends them or replaces their keys.
var operatorMembers = []uint64{100, 101}

// operators change the table, the parameters and the version, through instructions like any desk's. They
// read the naive ledger, and keep every table within what the faults assume: see isSurvivable.
type operators struct {
	*world
	open   bool
	serial uint64
	// seen is the newest state that they have read.
	seen ledger.Governance
	// anchor is an archive that stays a relay, at one address. Someone has to keep the history, and be found.
	anchor *machine
	// stakesUntil is when the last amendment of stakes expires.
	stakesUntil int64
}

var actions = []func(*operators){
	(*operators).setStakes, (*operators).setStakes, (*operators).setStakes, (*operators).add, (*operators).add, (*operators).addPhantom,
	(*operators).rotateOne, (*operators).rotateAll, (*operators).convict, (*operators).upgrade, (*operators).withdraw,
}

// appoint adds the operators to a genesis file.
func (o *operators) appoint(file *genesis.File) {
	for _, member := range operatorMembers {
		file.Members = append(file.Members, genesis.Member{ID: member, Name: fmt.Sprint(member), Key: publicOf(spareSecret)})
	}
	file.Roles.Operators = append(file.Roles.Operators, operatorMembers...)
}

// makeNetworkKeys gives the validators of a genesis file network keys that can sign.
func makeNetworkKeys(file *genesis.File) (networkKeys []ed25519.PrivateKey) {
	for index := range file.Validators {
		key := ed25519.NewKeyFromSeed(file.Validators[index].NetworkKey[:])
		file.Validators[index].NetworkKey, networkKeys = publicOf(key), append(networkKeys, key)
	}
	return networkKeys
}

func publicOf(key crypto.Signer) genesis.Key { return genesis.Key(key.Public().(ed25519.PublicKey)) }

func (o *operators) begin() {
	o.open = true
	o.anchor = o.relays[slices.IndexFunc(o.relays, func(m *machine) bool { return m.exposure == losesPower })]
	o.keepActing()
}

func (o *operators) keepActing() {
	o.after(o.upTo(actionPause), func() {
		if o.open {
			pick(o.random, actions...)(o)
			o.keepActing()
		}
	})
}

// settle brings the operators' work to an end. It upgrades every build, and withdraws any change that names the
// phantom, since that can never be ready. It reports whether nothing is left to do.
func (o *operators) settle() bool {
	pending := &o.judge.ledger.Amendments
	for _, amendment := range pending.Waiting {
		if terms, sets := amendment.Terms.(*epoch.SetStakes); sets && len(terms.Newcomers) > 0 && terms.Newcomers[0].Name == phantomName && o.desks.allAnswered() {
			o.retract(amendment.Serial)
		}
	}
	for _, m := range o.machines {
		if !m.upgraded && o.Changes {
			m.install(true)
		}
	}
	return pending.Next == nil && len(pending.Waiting) == 0 && o.desks.allAnswered()
}

// retractIfNewRelaysStayAway withdraws a change of stakes that waits for those, as the manual tells operators to. A change
// that waits for any other reason is left for the judge to find.
func (o *operators) retractIfNewRelaysStayAway() {
	if !o.desks.allAnswered() || !o.newRelaysStayAway() {
		return
	}
	for _, amendment := range o.judge.ledger.Amendments.Waiting {
		if _, sets := amendment.Terms.(*epoch.SetStakes); sets {
			o.retract(amendment.Serial)
		}
	}
}

// newRelaysStayAway reports whether the proposed change must wait, since too many of its new relays are kept down or lie.
func (o *operators) newRelaysStayAway() bool {
	pending := &o.judge.ledger.Amendments
	if pending.Next == nil {
		return false
	}
	table, away := pending.Next.Table(), uint64(0)
	for _, m := range o.machines {
		index, found := (roster.Epochs{Latest: pending.Next}).Identify(m.keys)
		if found && !m.relay && (m.held > 0 || m.faulty) && slices.Contains(chain.RelaysOf(table, pending.Next.Parameters, pending.Next.Version), index) {
			away += table.Of(index)
		}
	}
	return away > 0 && away >= chain.Slack(table.Total())
}

func (o *operators) epoch() *epoch.Epoch { return o.judge.ledger.Amendments.Epoch }

// mayChangeStakes reports whether no amendment other than a key rotation is pending. Stakes change one amendment at a
// time, since two amendments that are each survivable may not be survivable together.
func (o *operators) mayChangeStakes() bool {
	pending := &o.judge.ledger.Amendments
	return pending.Next == nil && int64(o.judge.final[uint64(len(o.judge.leaves)-1)].Time) > o.stakesUntil &&
		!slices.ContainsFunc(pending.Waiting, func(amendment *epoch.Amendment) bool {
			_, rotates := amendment.Terms.(*epoch.RotateKeys)
			return !rotates
		})
}

// holders returns the machine of each row of the table.
func (o *operators) holders() []*machine {
	holders := make([]*machine, len(o.epoch().Validators))
	for _, m := range o.machines {
		if index, found := (roster.Epochs{Latest: o.epoch()}).Identify(m.keys); found {
			holders[index] = m
		}
	}
	return holders
}

// isSurvivable reports whether a table keeps the faults within what the system promises to survive, as drawExposures
// does for the first table. Archives that lose no data must hold a third of stake, and include the anchor. Machines
// that may lose their signing records, or lack the opening positions, must hold under a third.
func (o *operators) isSurvivable(holders []*machine, stakes []uint64) bool {
	table, err := stake.NewTable(stakes)
	if err != nil {
		return false
	}
	var sturdy, fragile uint64
	anchored, parameters := false, o.network.Parameters
	for _, relay := range chain.RelaysOf(table, parameters, o.epoch().Version) {
		if m := holders[relay]; m.exposure == losesPower && !m.withoutOpening {
			sturdy, anchored = sturdy+stakes[relay], anchored || m == o.anchor && stakes[relay] > 0
		}
	}
	for index, m := range holders {
		if m.exposure == losesRecord || m.withoutOpening {
			fragile += stakes[index]
		}
	}
	return anchored && 3*sturdy >= table.Total() && 3*fragile < table.Total()
}

func (o *operators) setStakes() {
	if o.mayChangeStakes() {
		o.drawTable(nil, nil)
	}
}

// add starts a newcomer, some time before or after the operators name it.
func (o *operators) add() {
	if !o.mayChangeStakes() || len(o.machines) == len(o.network.Genesis.Validators)+maxNewcomers {
		return
	}
	key, public := o.newKey()
	m := o.addMachine(roster.Nobody, key)
	m.exposure, m.withoutOpening, m.join = pick(o.random, losesPower, losesChain, losesRecord), o.chance(0.4), o.anchor.addresses[0]
	if m.exposure > losesPower {
		m.drawHistory()
	}
	m.upgraded = o.epoch().Version > chain.FirstVersion
	o.note("CHANGE %v is new: exposure %d, keeps %d heights, without opening %t", m, m.exposure, m.storeOptions.KeepHeights, m.withoutOpening)
	must.Do(engine.Found(m.disk, dataDirectory))
	o.after(o.upTo(5*time.Second), m.startUnlessHeld)
	public.Name, public.Addresses.Peer = m.String(), m.addresses[0]
	o.drawTable(m, &public)
}

// drawTable gives most validators another stake, and retires some or brings them back.
func (o *operators) drawTable(joining *machine, newcomer *epoch.Newcomer) {
	rows, holders := o.epoch().Validators, o.holders()
	if joining != nil {
		holders = append(holders, joining)
	}
	for range 50 {
		terms, stakes := new(epoch.SetStakes), make([]uint64, len(holders))
		for index, row := range rows {
			if !row.Convicted {
				stakes[index] = pick(o.random, 0, row.Stake, row.Stake, 10+o.random.Uint64N(60), 50+o.random.Uint64N(400), 50+o.random.Uint64N(400))
				terms.Stakes = append(terms.Stakes, epoch.Stake{Validator: stake.Index(index), Amount: stakes[index]})
			}
		}
		if joining != nil {
			newcomer.Stake = 10 + o.random.Uint64N(400)
			stakes[len(rows)], terms.Newcomers = newcomer.Stake, []epoch.Newcomer{*newcomer}
		}
		if o.isSurvivable(holders, stakes) {
			o.note("CHANGE the stakes are to be %v", stakes)
			o.stakesUntil = o.amend(o.approve(terms))
			return
		}
	}
}

func (o *operators) addPhantom() {
	if o.mayChangeStakes() {
		_, public := o.newKey()
		public.Name, public.Stake = phantomName, o.epoch().Table().Total()
		o.note("CHANGE half the stake is to go to a validator that doesn't exist")
		o.stakesUntil = o.amend(o.approve(&epoch.SetStakes{Newcomers: []epoch.Newcomer{public}}))
	}
}

func (o *operators) withdraw() {
	if waiting := o.judge.ledger.Amendments.Waiting; len(waiting) > 0 {
		amendment := pick(o.random, waiting...)
		if _, rotates := amendment.Terms.(*epoch.RotateKeys); rotates {
			o.retract(0)
		} else {
			o.retract(amendment.Serial)
		}
	}
}

func (o *operators) retract(serial uint64) {
	o.note("CHANGE amendment %d is to be withdrawn", serial)
	in := instruction.Instruction{Kind: instruction.Retract, By: operatorMembers[0], Governance: instruction.Governance{Serial: serial}}
	o.submit(in, nil, operatorMembers...)
}

func (o *operators) rotateOne() { o.rotate(stake.Index(o.random.IntN(len(o.epoch().Validators)))) }

func (o *operators) rotateAll() {
	for validator := range o.epoch().Validators {
		o.rotate(stake.Index(validator))
	}
}

// rotate has a validator ask for new keys. It puts the new key in the validator's home directory first, as its
// operator's command does.
func (o *operators) rotate(validator stake.Index) {
	m, row := o.holders()[validator], &o.epoch().Validators[validator]
	present := m.keys[slices.IndexFunc(m.keys, func(key roster.Key) bool { return key.Vote == row.VoteKey })]
	key, public := o.newKey()
	key.Purpose = epoch.Replacing(validator)
	m.keys = append(m.keys, key)
	if m.twin != nil {
		m.twin.keys = m.keys
	}
	terms := &epoch.RotateKeys{Validator: validator, VoteKey: public.VoteKey, Proof: public.Proof, NetworkKey: public.NetworkKey, Addresses: row.Addresses}
	if m != o.anchor && o.chance(0.3) {
		terms.Addresses.Peer = fmt.Sprintf("%v-%d:1", m, len(m.keys))
		m.addresses = append(m.addresses, terms.Addresses.Peer)
	}
	o.note("CHANGE %v is to have new keys, and the address %q", m, terms.Addresses.Peer)
	amendment := o.draft(terms)
	amendment.SignAsValidator(o.network.ID, epoch.HistoryOf(o.network).Scheme(), present.Signer, key.Signer, key.Network)
	o.petition(instruction.ValidatorSender(uint32(validator)), present.Network, amendment)
}

// convict has a thief with a validator's key ratify two blocks of one iteration.
func (o *operators) convict() {
	culprit, holders := stake.Index(o.random.IntN(len(o.epoch().Validators))), o.holders()
	var stakes []uint64
	for _, row := range o.epoch().Validators {
		stakes = append(stakes, row.Stake)
	}
	stakes[culprit] = 0
	network, err := o.network.For(chain.Alone(o.epoch().Number))
	if err != nil || !o.mayChangeStakes() || !o.isSurvivable(holders, stakes) {
		return
	}
	keys := holders[culprit].keys
	key := keys[slices.IndexFunc(keys, func(key roster.Key) bool { return key.Vote == o.epoch().Validators[culprit].VoteKey })]
	vote := func(block byte) chain.Vote {
		statement := chain.Statement{Kind: chain.Ratify, Electorate: network.Electorate, Height: o.judge.highest, Block: chain.Hash{block}}
		return chain.Vote{Statement: statement, Signer: culprit, Signature: key.Signer.Sign(network.Message(statement))}
	}
	o.note("CHANGE there is evidence against %v", holders[culprit])
	o.stakesUntil = o.petition(instruction.Anyone, spareSecret, must.Get(epoch.NewConvict(network, chain.Evidence{First: vote(1), Second: vote(2)})))
}

// upgrade asks for new parameters, and usually for the next version. Builds are then replaced one by one, and some are rolled back.
func (o *operators) upgrade() {
	terms := &epoch.Upgrade{Version: o.epoch().Version, Parameters: o.epoch().Parameters, Height: o.judge.highest + o.random.Uint64N(16)}
	p := &terms.Parameters
	p.BlockInterval, p.MaxBlockBatches = pick[genesis.Milliseconds](o.random, 1500, 2000), pick[uint32](o.random, 16, 1024)
	p.MaxBlockBatches = max(p.MaxBlockBatches, min(o.epoch().Parameters.MaxBlockBatches, genesis.MinBlockBatches))
	p.CheckpointInterval, p.MinimumRelays = pick[uint32](o.random, 4, 6, 8, 32), p.MinimumRelays+pick[uint32](o.random, 0, 0, 2)
	if o.chance(0.7) {
		terms.Version = next.Version()
	}
	o.note("CHANGE to version %d and %+v from height %d", terms.Version, terms.Parameters, terms.Height)
	o.amend(o.approve(terms))
	for _, m := range o.machines {
		o.after(o.upTo(10*time.Second), func() { m.install(true) })
		if o.chance(0.15) {
			o.after(o.upTo(20*time.Second), func() { m.install(!o.open) })
			o.after(20*time.Second+o.upTo(10*time.Second), func() { m.install(true) })
		}
	}
}

// install restarts a validator with a build that supports the next version, or with one that doesn't.
func (m *machine) install(upgraded bool) {
	if m.upgraded != upgraded {
		m.world.note("%v gets another build; upgraded: %t", m, upgraded)
		m.holdDown()()
		m.upgraded = upgraded
	}
}

func (o *operators) newKey() (roster.Key, epoch.Newcomer) {
	secret := sha256.Sum256(fmt.Append(nil, o.random.Uint64()))
	vote, network := standin.MakeKey(secret, o.realVotes), ed25519.NewKeyFromSeed(secret[:])
	return roster.Key{Vote: vote.Public, Signer: vote.Signer, Network: network}, epoch.Newcomer{VoteKey: vote.Public, Proof: vote.Proof, NetworkKey: publicOf(network)}
}

func (o *operators) nextSerial() uint64 {
	o.serial = max(o.serial+1, uint64(dawn.Add(o.now).UnixMilli()))
	return o.serial
}

// draft returns an unsigned amendment, which follows the last that the most advanced relay has accepted.
func (o *operators) draft(terms epoch.Terms) *epoch.Amendment {
	for _, m := range o.machines {
		if p := m.desksNode(); p != nil && p.ledger.Replica().Final().Height > o.seen.Height {
			o.seen = p.ledger.Replica().Governance()
		}
	}
	return &epoch.Amendment{Terms: terms, Serial: o.nextSerial(), After: o.seen.Last.Before(terms)}
}

func (o *operators) approve(terms epoch.Terms) *epoch.Amendment {
	amendment := o.draft(terms)
	for _, member := range operatorMembers {
		amendment.Approve(o.network.ID, member, spareSecret)
	}
	return amendment
}

func (o *operators) amend(amendment *epoch.Amendment) (expiry int64) {
	in := instruction.Instruction{Kind: instruction.Amend, By: operatorMembers[0], Governance: instruction.Governance{Amendment: string(amendment.Append(nil))}}
	return o.submit(in, nil, in.By)
}

func (o *operators) petition(by uint64, key crypto.Signer, amendment *epoch.Amendment) (expiry int64) {
	in := instruction.Instruction{Kind: instruction.Petition, By: by, Key: instruction.Key(publicOf(key))}
	in.Amendment = string(amendment.Append(nil))
	return o.submit(in, key, by)
}

func (o *operators) submit(in instruction.Instruction, key crypto.Signer, signers ...uint64) (expiry int64) {
	now := dawn.Add(o.now)
	in.Ref, in.Expiry = fmt.Sprint("change ", o.nextSerial()), now.Add(amendmentLife).UnixMilli()
	for _, member := range signers {
		in.Signatures = append(in.Signatures, instruction.Signature{Member: member})
	}
	o.desks.take([]*order{{Instruction: in, issuedAfter: o.judge.highest, ownKey: key}})
	return in.Expiry
}
