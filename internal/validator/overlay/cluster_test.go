package overlay

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// A cluster runs real cores, with real signatures, on a pretend clock and network.
// Whatever a test does to it, it fails the test if an honest validator breaks a
// signing rule, bans another, or disagrees about what is final.
type cluster struct {
	testing.TB
	*chaintest.Network
	// founding knows only the genesis, while History learns each handover that anyone saves.
	founding   *epoch.History
	validators []*validator
	faulty     stake.Set

	start, now time.Time
	delay      time.Duration
	inFlight   []packet // by time of arrival
	filters    []filter
	// onPost, if not nil, sees every packet that is sent.
	onPost func(packet)
	held   []packet

	// lag is how long after its proposal a block's contents are held.
	lag        time.Duration
	proposedAt map[chain.Hash]time.Time
	// busy validators' ledger nodes do nothing.
	busy stake.Set

	// upgraded validators can follow the next version.
	upgraded stake.Set

	changes map[chain.Hash]*epoch.Change
	batches []chain.Hash
	blocks  map[string]*chain.Block // by name
	// final is the relays' chain, and finalHeaders what anyone has reported.
	final        []chain.FinalBlock
	finalHeaders map[uint64]chain.Header
	diary
}

type packet struct {
	from, to stake.Index
	message  Message
	arrival  time.Time
}

// A validator is a core with its ledger node and its disk.
type validator struct {
	*cluster
	self   stake.Index
	router *Router     // nil while it is stopped
	ledger *ledgerNode // nil on a leaf
	// reported is the last height that it reported final.
	reported      uint64
	starts        byte
	cannotCatchUp bool
	signed        []chain.Statement // in all its lives
	status        Status
	// jump is how far its machine's clock is from the true time. lost is how far behind that the time is that it keeps to.
	// slewed is how much of a change in both was a time daemon's doing.
	jump, lost, slewed time.Duration

	disk, backup disk
}

type disk struct {
	final   chain.FinalBlock
	records []consensus.Record
}

// newCluster founds the relays a, b, c and d, with 20% of stake each, and the
// leaves e and f, with 10%.
func newCluster(t testing.TB, adjustments ...func(*genesis.File)) *cluster {
	pinned := func(file *genesis.File) {
		p := &file.Parameters
		p.BlockInterval, p.IterationTimeout, p.MaxIterationTimeout, p.EmergencyWait = 2000, 600, 10_000, 400
		p.SequentialIterations, p.ParallelIterations, p.CommitteeSeats = 2, 14, 100
		p.RelayStakePercent = 75
		file.Members = []genesis.Member{{ID: operator.Member, Key: genesis.Key(operator.Secret.Public().(ed25519.PublicKey))}}
		file.Roles.Operators, file.Roles.OperatorThreshold = []uint64{operator.Member}, 1
		p.MinimumRelays, p.Uplinks, p.Collectors, p.RollCall = 4, 2, 2, true
	}
	network := chaintest.New(t, []uint64{20, 20, 20, 20, 10, 10}, append([]func(*genesis.File){pinned}, adjustments...)...)
	// The stories name proposers, so the schedule must not move when the genesis gains a field.
	network.ID, network.History.Latest().Chain = chain.Hash{}, chain.Hash{}
	slices.Sort(network.Relays())

	start := time.UnixMilli(int64(network.Genesis.Time))
	c := &cluster{
		TB: t, Network: network, start: start, now: start, delay: 10 * time.Millisecond,
		blocks: map[string]*chain.Block{}, final: []chain.FinalBlock{network.Origin}, proposedAt: map[chain.Hash]time.Time{},
		finalHeaders: map[uint64]chain.Header{}, changes: map[chain.Hash]*epoch.Change{}, founding: network.History.Fork(),
	}
	for self := range stake.Index(network.Table.Len()) {
		c.validators = append(c.validators, &validator{cluster: c, self: self, disk: disk{network.Origin, []consensus.Record{consensus.FirstRecord()}}})
	}
	for _, v := range c.validators {
		v.boot()
	}
	return c
}

// runUntil plays events in order of time, and reports whether done came true by the limit.
func (c *cluster) runUntil(limit time.Time, done func() bool) bool {
	for !done() {
		at, event := limit, func() {}
		for _, v := range c.validators {
			if v.router != nil && v.router.Deadline().Add(v.lost).Before(at) {
				at, event = v.router.Deadline().Add(v.lost), func() { v.carryOut(v.router.Tick(v.kept())) }
			}
		}
		if len(c.inFlight) > 0 && !c.inFlight[0].arrival.After(at) {
			at, event = c.inFlight[0].arrival, c.deliver
		}
		c.now = timer.Later(c.now, at)
		if at == limit {
			return false
		}
		event()
	}
	return true
}

func (c *cluster) post(p packet) {
	if c.onPost != nil {
		c.onPost(p)
	}
	for _, filter := range c.filters {
		if filter.catches(p) {
			if filter.holds {
				c.held = append(c.held, p)
			}
			return
		}
	}
	p.arrival = c.now.Add(c.delay)
	place, _ := slices.BinarySearchFunc(c.inFlight, p.arrival, func(other packet, arrival time.Time) int {
		return cmp.Or(other.arrival.Compare(arrival), -1)
	})
	c.inFlight = slices.Insert(c.inFlight, place, p)
}

func (c *cluster) deliver() {
	p := c.inFlight[0]
	c.inFlight = c.inFlight[1:]
	message, err := Decode(p.message.Append(nil))
	if err != nil {
		c.Fatalf("%s sent %T: %v", nameOf(p.from), p.message, err)
	}
	if v := c.validators[p.to]; v.router != nil {
		v.carryOut(v.router.Receive(v.kept(), p.from, message))
	}
}

func (c *cluster) newBatch() chain.Hash {
	c.batches = append(c.batches, sha256.Sum256(fmt.Append(nil, len(c.batches))))
	return c.batches[len(c.batches)-1]
}

func resultsOf(block chain.Hash) chain.Results { return chain.Results{Outcomes: block} }

func (v *validator) kept() time.Time { return v.now.Add(-v.lost) }

func (v *validator) boot() {
	v.starts, v.status, v.ledger, v.reported = v.starts+1, Status{}, nil, 0
	config := consensus.Config{
		History: v.founding.Fork(), Self: v.self, Keyring: v, Supports: v.supports,
		Records: v.disk.records, Seed: stake.Seed{byte(v.self), v.starts}, MachineTime: func() (time.Time, time.Duration) { return v.now.Add(v.jump), v.slewed },
	}
	for _, record := range v.disk.records {
		v.learnHandover(config.History, record)
	}
	if config.History.Current().IsRelay(v.self) {
		v.startLedger()
	}
	v.router = New(Config{Config: config, Health: new(health.View)}, v.now)
	v.reported = v.router.Status().Final
}

func (v *validator) learnHandover(history *epoch.History, record consensus.Record) {
	if record.Handover == nil {
		return
	}
	if err := history.Extend(record.Handover); err != nil {
		v.Fatalf("%s saved a wrong handover: %v", nameOf(v.self), err)
	}
}

func (v *validator) carryOut(effects Effects) {
	for _, record := range effects.Save {
		saved, err := consensus.DecodeRecord(record.Append(nil))
		if err != nil {
			v.Fatal(err)
		}
		v.disk.records = append(v.disk.records, saved)
		v.learnHandover(v.History, saved)
	}
	for _, envelope := range slices.Concat(effects.Send, effects.SendAfterSave) {
		v.send(envelope)
	}
	v.report(effects)
	for _, final := range effects.Final {
		v.finalize(final)
	}
	if successor := v.router.Successor(); successor != nil {
		v.router = successor
	}
	v.followRole()
	if v.ledger != nil {
		for _, notice := range slices.Concat(effects.Notify, effects.NotifyAfterSave) {
			v.ledger.notify(notice)
		}
		v.ledger.work()
	}
}

func (v *validator) send(envelope Envelope) {
	if validated, ok := envelope.Message.(*Validated); ok && v.blocks[blockName(validated.Block.Statement(chain.Propose))] == nil {
		v.blocks[blockName(validated.Block.Statement(chain.Propose))] = validated.Block
	}
	if candidate, ok := envelope.Message.(*Candidate); ok && candidate.Block.HasItsContents() {
		v.blocks[blockName(candidate.Block.Statement(chain.Propose))] = candidate.Block
		v.proposedAt[candidate.Block.Hash()] = cmp.Or(v.proposedAt[candidate.Block.Hash()], v.now)
	}
	for _, to := range envelope.To {
		if to != v.self {
			v.post(packet{from: v.self, to: to, message: envelope.Message})
		}
	}
}

func (v *validator) finalize(final chain.FinalBlock) {
	if err := final.Finality.Verify(v.Network.Network); err != nil {
		v.Fatalf("%s reported height %d final: %v", nameOf(v.self), final.Height, err)
	}
	if final.Header != *final.Finality.Header() {
		v.Fatalf("%s reported height %d final with the proof of another block", nameOf(v.self), final.Height)
	}
	if other, reported := v.finalHeaders[final.Height]; reported && other != final.Header || final.Height <= v.reported {
		v.Fatalf("%s forked or went back at height %d", nameOf(v.self), final.Height)
	}
	v.finalHeaders[final.Height], v.reported = final.Header, final.Height
}

type watchedKey struct {
	owner *validator
	key   chain.Signer
}

func (w watchedKey) Sign(message []byte) bls.Signature {
	if bytes.HasPrefix(message, []byte("tidewater/vote")) {
		w.owner.signs(chain.ReadStatement(wire.NewReader(message[len(message)-len(chain.Statement{}.Append(nil)):])))
	}
	return w.key.Sign(message)
}

func (v *validator) signs(statement chain.Statement) {
	for _, earlier := range v.signed {
		if rule, broken := chain.Breach(earlier, statement); broken {
			v.Fatalf("%s broke the %s rule: %v and %v", nameOf(v.self), rule, earlier, statement)
		}
	}
	v.signed = append(v.signed, statement)
	v.note(v.self, "signs "+statementName(statement))
}
