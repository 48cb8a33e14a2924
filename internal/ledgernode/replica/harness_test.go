package replica

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain/chaintest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

const testInterval = 8

// world is a network and its opening file.
type world struct {
	testing.TB
	*chaintest.Network
	opening *io.SectionReader
	source  *ledgertest.Source
	proofs  map[[2]any]chain.FinalBlock // by block and results, since signing is slow
}

func foundWorld(t testing.TB, holdings []ledger.Holding, adjust func(*genesis.File), accounts ...ledger.Account) *world {
	var opening bytes.Buffer
	hash := must.Get(ledger.WriteOpening(&opening, holdings, accounts...))
	w := &world{TB: t, opening: io.NewSectionReader(bytes.NewReader(opening.Bytes()), 0, int64(opening.Len())), source: ledgertest.NewSource(1)}
	w.proofs = map[[2]any]chain.FinalBlock{}
	w.Network = chaintest.New(t, []uint64{1}, adjust, func(file *genesis.File) { file.Opening = hash })
	return w
}

func newWorld(t testing.TB, holdings ...ledger.Holding) *world {
	return newWorldWith(t, func(*genesis.Parameters) {}, holdings...)
}

func newWorldWith(t testing.TB, adjust func(*genesis.Parameters), holdings ...ledger.Holding) *world {
	return newWorldOf(t, func(file *genesis.File) { adjust(&file.Parameters) }, holdings...)
}

func newWorldOf(t testing.TB, adjust func(*genesis.File), holdings ...ledger.Holding) *world {
	var accounts []ledger.Account
	ledgertest.Holdings(func(account instruction.Account, asset string, quantity uint64) {
		holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: quantity})
		accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
	})
	return foundWorld(t, holdings, func(file *genesis.File) {
		ledgertest.Found(file)
		file.Parameters.CheckpointInterval = testInterval
		adjust(file)
	}, accounts...)
}

func (w *world) open(files *store.Store) (*Replica, error) {
	return Open(Config{Store: files, Network: w.Network.Network, Opening: w.opening, Seed: [32]byte{byte(w.source.Uint32())}})
}

// validator is a replica on a disk that can lose power.
type validator struct {
	*Replica
	world   *world
	disk    *disk.Memory
	options store.Options
}

func (w *world) validator() *validator { return w.validatorWith(store.Options{}) }

func (w *world) validatorWith(options store.Options) *validator {
	v := &validator{world: w, disk: disk.NewMemory(), options: options}
	v.start()
	w.Cleanup(v.stop)
	return v
}

func (v *validator) start() { must.Do(v.tryToStart()) }

func (v *validator) tryToStart() error {
	files, err := store.Open(v.disk, "data", v.options)
	if err != nil {
		return err
	}
	opened, err := v.world.open(files)
	if err != nil {
		return errors.Join(err, files.Close())
	}
	v.Replica = opened
	return nil
}

func (v *validator) stop() { v.store.Close() }

func (v *validator) losePower() {
	v.disk.CutPower()
	v.stop()
	v.start()
}

// upkeep runs the jobs that are due.
func (v *validator) upkeep() error {
	var jobs job.Manual
	v.StartUpkeep(&jobs)
	return jobs.Drain(time.Time{})
}

// saveCheckpoints saves that of any final block, whether or not it is due.
func (v *validator) saveCheckpoints() {
	must.Do(v.upkeep())
	v.due.Store(v.unsaved)
	v.unsaved = nil
	must.Do(v.upkeep())
}

// apply does with a block what consensus would.
func (v *validator) apply(l link) error {
	if _, err := v.Execute(l.Block, l.batches); err != nil {
		return err
	}
	if err := v.Finalize(v.world.proof(l)); err != nil {
		return err
	}
	return v.upkeep()
}

// link is a block with its batches, and its results once they are known.
type link struct {
	*chain.Block
	batches []*mempool.Batch
	results chain.Results
}

func (w *world) origin() link {
	return link{Block: w.Origin.Block, results: chain.Results{State: w.Genesis.Opening}}
}

func (w *world) child(parent link, instructions [][]byte) link {
	var child link
	var digests []chain.Hash
	for len(instructions) > 0 {
		count := mempool.Fitting(ledgertest.Sealed(instructions[:min(500, len(instructions))]...))
		b := must.Get(mempool.Decode(mempool.Encode(0, w.source.Uint64(), instructions[:count])))
		instructions = instructions[count:]
		child.batches, digests = append(child.batches, b), append(digests, b.Digest)
	}
	child.Block = w.Child(parent.Block, parent.results, digests...)
	return child
}

// grow executes a child of parent with these instructions.
func (v *validator) grow(parent link, instructions [][]byte) link {
	child := v.world.child(parent, instructions)
	child.results = must.Get(v.Execute(child.Block, child.batches))
	return child
}

func (v *validator) randomInstructions(parent link) [][]byte {
	versions := map[uint64]uint64{}
	for _, id := range ledgertest.Members {
		member, _ := v.Member(id)
		versions[id] = member.KeyVersion
	}
	return v.world.source.Block(60, int64(parent.Time), versions)
}

func (w *world) proof(l link) chain.FinalBlock {
	key := [2]any{l.Hash(), l.results}
	if _, known := w.proofs[key]; !known {
		w.proofs[key] = w.Finalize(l.Block, w.Child(l.Block, l.results))
	}
	return w.proofs[key]
}

// settle executes and finalizes a child of the final block.
func (v *validator) settle(instructions ...[]byte) link {
	child := v.grow(v.tip(), instructions)
	must.Do(errors.Join(v.Finalize(v.world.proof(child)), v.upkeep()))
	return child
}

func (v *validator) tip() link { return link{Block: v.Final().Block, results: v.Results()} }

// lead makes count more random final blocks.
func (v *validator) lead(count int) (links []link) {
	for range count {
		links = append(links, v.settle(v.randomInstructions(v.tip())...))
	}
	return links
}

// follow applies those of the blocks that are above its final height.
func (v *validator) follow(links []link) {
	for _, l := range links {
		if l.Height > v.Final().Height {
			must.Do(v.apply(l))
		}
	}
}

// agreeWith checks the state, and every answer about the given blocks' instructions.
func (v *validator) agreeWith(leader *validator, links []link) {
	t := v.world
	t.Helper()
	if v.Results() != leader.Results() {
		t.Fatalf("the results differ at heights %d and %d", v.Final().Height, leader.Final().Height)
	}
	for _, member := range ledgertest.Members {
		_, got := v.Positions(member)
		if _, want := leader.Positions(member); !slices.Equal(got, want) {
			t.Fatalf("the positions of %d differ", member)
		}
	}
	must.Do(v.upkeep())
	for _, l := range links {
		for _, body := range mempool.BodiesOf(l.batches...) {
			if in, err := instruction.DecodeBody(body); err == nil {
				v.agreeOn(&in, leader)
			}
		}
	}
}

// placeOf is zero for an instruction that has no answer.
func (v *validator) placeOf(in *instruction.Instruction) Place {
	place, _ := v.Recall(in)
	return place
}

// admit is Check without the signatures.
func (v *validator) admit(in *instruction.Instruction) error {
	return cmp.Or(v.CheckParties(in), v.CheckRef(in).Rejection)
}

// agreeOn checks the answer to an instruction. Only a validator that lacks the outcome's block may lack the outcome.
func (v *validator) agreeOn(in *instruction.Instruction, leader *validator) {
	got, want := v.CheckRef(in), leader.CheckRef(in)
	if got == want {
		return
	}
	_, lacks := v.readOutcomes(want.Place.Height)
	if (got.Rejection == nil || got.Place != Place{} || want.Place == Place{} || lacks == nil) {
		v.world.Fatalf("%q gets %+v, not %+v", in.Ref, got, want)
	}
}

func (r *Replica) checkAll(encoded [][]byte) (verdicts []error) {
	for _, data := range encoded {
		e, err := instruction.ParseEnvelope(data)
		if err == nil {
			err = r.Check(e)
		}
		verdicts = append(verdicts, err)
	}
	return verdicts
}
