package consensus

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A cluster runs real cores, with real signatures, on a pretend clock and network.
// Whatever a test does to it, it fails the test if an honest validator breaks a
// signing rule, bans another, or disagrees about what is final.
type cluster struct {
	testing.TB
	*chaintest.Network
	validators []*validator
	faulty     stake.Set

	start, now time.Time
	delay      time.Duration
	inFlight   []packet // by time of arrival
	filters    []filter
	held       []packet

	// lag is how long after its proposal a block's contents are held.
	lag        time.Duration
	proposedAt map[chain.Hash]time.Time
	// busy validators finish executing nothing.
	busy stake.Set

	batches []chain.Hash
	blocks  map[string]*chain.Block // by name
	final   []chain.FinalBlock
	diary
}

type packet struct {
	from, to stake.Index
	message  Message
	arrival  time.Time
}

// A validator is a core with its host and its disk.
type validator struct {
	*cluster
	self    stake.Index
	core    *Core // nil while it is stopped
	results map[chain.Hash]chain.Results
	nonce   chain.Hash
	signed  []chain.Statement // in all its lives
	status  Status

	disk, backup disk
}

type disk struct {
	final   chain.FinalBlock
	records []Record
}

// newCluster founds the relays a, b, c and d, with 20% of stake each, and the
// leaves e and f, with 10%.
func newCluster(t testing.TB, adjustments ...func(*genesis.File)) *cluster {
	pinned := func(file *genesis.File) {
		p := &file.Parameters
		p.BlockInterval, p.IterationTimeout, p.MaxIterationTimeout, p.EmergencyWait = 2000, 600, 10_000, 1000
		p.SequentialIterations, p.ParallelIterations, p.CommitteeSeats = 2, 14, 100
		p.MinimumRelays, p.Uplinks, p.Collectors, p.RollCall = 4, 2, 2, true
	}
	network := chaintest.New(t, []uint64{20, 20, 20, 20, 10, 10}, append([]func(*genesis.File){pinned}, adjustments...)...)
	// The stories name proposers, so the schedule must not move when the genesis gains a field.
	network.ID = chain.Hash{}
	slices.Sort(network.Relays())

	start := time.UnixMilli(int64(network.Genesis.Time))
	c := &cluster{
		TB: t, Network: network, start: start, now: start, delay: 10 * time.Millisecond,
		blocks: map[string]*chain.Block{}, final: []chain.FinalBlock{network.Origin}, proposedAt: map[chain.Hash]time.Time{},
	}
	for self := range stake.Index(network.Table.Len()) {
		c.validators = append(c.validators, &validator{cluster: c, self: self, disk: disk{network.Origin, []Record{FirstRecord()}}})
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
			if v.core != nil && v.core.Deadline().Before(at) {
				at, event = v.core.Deadline(), func() { v.carryOut(v.core.Tick(c.now)) }
			}
		}
		if len(c.inFlight) > 0 && !c.inFlight[0].arrival.After(at) {
			at, event = c.inFlight[0].arrival, c.deliver
		}
		if c.now = later(c.now, at); at == limit {
			return false
		}
		event()
	}
	return true
}

func (c *cluster) post(p packet) {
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
	if v := c.validators[p.to]; v.core != nil {
		v.carryOut(v.core.Receive(c.now, p.from, message))
	}
}

func (c *cluster) newBatch() chain.Hash {
	c.batches = append(c.batches, sha256.Sum256(fmt.Append(nil, len(c.batches))))
	return c.batches[len(c.batches)-1]
}

func resultsOf(block chain.Hash) chain.Results { return chain.Results{Outcomes: block} }

func (v *validator) boot() {
	v.nonce, v.status = v.newBatch(), Status{}
	v.results = map[chain.Hash]chain.Results{v.disk.final.Hash(): resultsOf(v.disk.final.Hash())}
	v.core = New(Config{Network: v.Network.Network, Self: v.self, Signer: v, Host: v, Final: v.disk.final, Records: v.disk.records}, v.now)
}

func (v *validator) carryOut(effects Effects) {
	for _, record := range effects.Save {
		saved, err := DecodeRecord(record.Append(nil))
		if err != nil {
			v.Fatal(err)
		}
		v.disk.records = append(v.disk.records, saved)
	}
	for _, envelope := range slices.Concat(effects.Send, effects.SendAfterSave) {
		v.send(envelope)
	}
	v.report(effects)
	for _, final := range effects.Final {
		v.finalize(final)
	}
	v.execute(effects.Branch)
	if newest := v.final[len(v.final)-1]; v.core.Status().Behind && newest.Height > v.disk.final.Height {
		v.note(v.self, "catches up")
		v.disk.final, v.results[newest.Hash()] = newest, resultsOf(newest.Hash())
		v.carryOut(v.core.CaughtUp(v.now, newest))
	}
}

func (v *validator) send(envelope Envelope) {
	if candidate, ok := envelope.Message.(*Candidate); ok {
		v.blocks[blockName(candidate.Block.Statement(chain.Propose))] = candidate.Block
		v.proposedAt[candidate.Block.Hash()] = cmp.Or(v.proposedAt[candidate.Block.Hash()], v.now)
	}
	for _, to := range envelope.To {
		if to != v.self {
			v.post(packet{from: v.self, to: to, message: envelope.Message})
		}
	}
}

func (v *validator) execute(branch []*chain.Block) {
	if v.busy.Has(v.self) {
		return
	}
	for _, block := range branch {
		v.results[block.Hash()] = resultsOf(block.Hash())
	}
	for _, block := range branch {
		if slices.Contains(block.Batches, v.nonce) {
			v.nonce = chain.Hash{}
			v.note(v.self, fmt.Sprint("sees its nonce at ", block.Height))
			v.carryOut(v.core.NonceRatified(v.now, block.Height))
		}
	}
	if branch != nil {
		v.carryOut(v.core.Tick(v.now))
	}
}

func (v *validator) finalize(final chain.FinalBlock) {
	if final.Height == uint64(len(v.final)) {
		if err := final.Verify(v.Network.Network); err != nil {
			v.Fatalf("%s reported height %d final: %v", nameOf(v.self), final.Height, err)
		}
		v.final = append(v.final, final)
	}
	if final.Parent != v.disk.final.Hash() || final.Header != v.final[final.Height].Header {
		v.Fatalf("%s forked or skipped at height %d", nameOf(v.self), final.Height)
	}
	v.disk.final = final
}

func (v *validator) Sign(message []byte) bls.Signature {
	statement := chain.ReadStatement(wire.NewReader(message[len(message)-len(chain.Statement{}.Append(nil)):]))
	for _, earlier := range v.signed {
		if rule, broken := chain.Breach(earlier, statement); broken {
			v.Fatalf("%s broke the %s rule: %v and %v", nameOf(v.self), rule, earlier, statement)
		}
	}
	v.signed = append(v.signed, statement)
	v.note(v.self, "signs "+statementName(statement))
	return v.VoteKeys[v.self].Sign(message)
}

func (v *validator) Results(block chain.Hash) (chain.Results, bool) {
	results, executed := v.results[block]
	return results, executed
}

func (v *validator) Holds(block *chain.Block) chain.Holding {
	if len(block.Batches) > 0 && v.lag > 0 && v.now.Before(v.proposedAt[block.Hash()].Add(v.lag)) {
		return chain.Missing
	}
	return chain.Held
}

func (v *validator) Censors(*chain.Block, []*chain.Block, time.Time) bool { return false }

func (v *validator) Select(branch []*chain.Block) []chain.Hash {
	var used []chain.Hash
	for _, final := range v.final[:v.core.forest.final.Height+1] {
		used = append(used, final.Batches...)
	}
	for _, block := range branch {
		used = append(used, block.Batches...)
	}
	return slices.DeleteFunc(slices.Clone(v.batches), func(batch chain.Hash) bool { return slices.Contains(used, batch) })
}
