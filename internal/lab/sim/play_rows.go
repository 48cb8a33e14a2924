package sim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/ledger"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// Two hundred ledgers of a million accounts would not fit in memory. So the rows are folded: their accounts and bonds
// are replaced by a few. Every relay really executes that small ledger, but is charged the costs of the large one. A
// row keeps its members, its ref and its size in bytes.
const (
	// foldedBonds take the place of all bonds.
	foldedBonds = 4
	// plenty is what every account has of every asset, so no row is ever short.
	plenty = 1 << 44
)

// rows are the workload's transfers, and what has become of each.
type rows struct {
	*playing
	// assets maps each asset of the workload to the asset that replaces it.
	assets   map[string]string
	signers  map[uint64]instruction.Signer
	verifier sharedVerifier
	clients  map[uint64]*client.Client
	gate     *workload.Gate
	// held has the rows that were never sent, since those that they follow had no answer.
	held map[int]bool
	// fates has each row's fate. byRef has that of the latest row that was sent with a given sender and ref.
	fates          []fate
	byRef          map[refName]*fate
	sent, answered int
	// longest is the longest wait that has ended since the last report of progress.
	longest time.Duration
	// answering is the relay whose response a client is reading.
	answering *machine
}

type refName struct {
	sender uint64
	ref    string
}

// A fate is how far a row has come. Its times are the world's, and zero until they have happened.
type fate struct {
	takenAt, replicatedAt, answeredAt time.Duration
	// endedAt is when the sender had its answer, which in a matched row may be before the buyer.
	endedAt                           time.Duration
	takenBy, replicatedBy, answeredBy *machine
	height                            uint64
	outcome                           instruction.Outcome
	// oneSideEnded says that a matched row waits only for its other side's receipt.
	oneSideEnded bool
}

// found gives the genesis the workload's members, and returns the folded opening positions.
func (r *rows) found(played *workload.Workload, file *genesis.File) (_ []byte, err error) {
	r.assets, r.signers = foldAssets(played.Holdings), map[uint64]instruction.Signer{}
	for _, member := range played.Members() {
		seed := sha256.Sum256(fmt.Append(nil, member))
		r.signers[member] = instruction.Signer{Member: member, Secret: ed25519.NewKeyFromSeed(seed[:])}
		file.Members = append(file.Members, genesis.Member{ID: member, Name: fmt.Sprint(member), Key: publicOf(r.signers[member].Secret)})
		if first := []uint64{member}; len(file.Members) == 1 {
			file.Roles = genesis.Roles{Issuers: first, CashAgents: first, Operators: first, OperatorThreshold: 1}
		}
	}
	named := map[instruction.Account]bool{}
	for _, transfer := range played.Transfers {
		transfer = r.fold(transfer)
		named[transfer.From.OnLedger()], named[transfer.To.OnLedger()] = true, true
	}
	var accounts []ledger.Account
	var holdings []ledger.Holding
	assets := slices.Compact(slices.Sorted(maps.Values(r.assets)))
	for _, account := range slices.SortedFunc(maps.Keys(named), func(a, b instruction.Account) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.ID, b.ID))
	}) {
		accounts = append(accounts, ledger.Account{Account: account, Unsolicited: true})
		for _, asset := range assets {
			holdings = append(holdings, ledger.Holding{Account: account, Asset: asset, Quantity: plenty})
		}
	}
	var opening bytes.Buffer
	file.Opening, err = ledger.WriteOpening(&opening, holdings, accounts...)
	return opening.Bytes(), err
}

// foldAssets maps every bond to one of the first foldedBonds, and every currency to itself.
func foldAssets(holdings []workload.Holding) map[string]string {
	var bonds []string
	assets := map[string]string{}
	for _, holding := range holdings {
		switch asset := holding.Asset; {
		case assets[asset] != "":
		case len(asset) == len("EUR"):
			assets[asset] = asset
		case len(bonds) < foldedBonds:
			assets[asset], bonds = asset, append(bonds, asset)
		default:
			assets[asset] = bonds[len(assets)%foldedBonds]
		}
	}
	return assets
}

// fold replaces each of a transfer's account numbers by the lowest number with as many digits, so that 4711 becomes
// 1000. If two different accounts would become the same, the receiver's is one higher.
func (r *rows) fold(transfer workload.Transfer) workload.Transfer {
	distinct := transfer.From != transfer.To
	for _, number := range []*uint64{&transfer.From.Number, &transfer.To.Number} {
		lowest := uint64(1)
		for rest := *number; rest >= 10; rest /= 10 {
			lowest *= 10
		}
		*number = lowest
	}
	if distinct && transfer.From == transfer.To {
		transfer.To.Number++
	}
	transfer.ISIN = cmp.Or(r.assets[transfer.ISIN], transfer.ISIN)
	return transfer
}

// open starts the clients, and deals them out among the sites.
func (r *rows) open(p *playing) (err error) {
	w, transfers := p.world, p.Workload.Transfers
	r.playing, r.fates, r.byRef = p, make([]fate, len(transfers)), map[refName]*fate{}
	r.gate = p.Workload.NewGate()
	options := client.Options{Genesis: w.network.Genesis}
	for _, m := range w.machines {
		options.Nodes = append(options.Nodes, client.Node{Address: m.addresses[0], Name: m.name})
	}
	r.clients = map[uint64]*client.Client{}
	for index, member := range w.network.Genesis.Members {
		if shared := int(p.Clients); shared > 0 && index >= shared {
			r.clients[member.ID] = r.clients[w.network.Genesis.Members[index%shared].ID]
			continue
		}
		desk := &remoteDesk{rows: r, region: index % regions, computer: w.newComputer(1, 1)}
		r.clients[member.ID], err = client.Simulate(options, client.Simulation{
			Now: func() time.Time { return dawn.Add(w.now) }, After: w.after, Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)),
			Votes: standin.Scheme{}, Dial: desk.dial, Handovers: p.listHandovers, History: p.readHistory, UnusedTo: p.unusedTo,
		})
		if err != nil {
			return err
		}
	}
	r.keepSending(p.Workload.Sendings(workload.SidesApart))
	return nil
}

func (r *rows) keepSending(sendings []workload.Sending) {
	if len(sendings) > 0 {
		r.world.at(r.zero+sendings[0].At.Duration(), func() {
			next := sendings[0]
			r.gate.Pass(next.Row, &r.Workload.Transfers[next.Row], func() { r.send(next) })
			r.keepSending(sendings[1:])
		})
	}
}

// send submits a row, or one side of it.
func (r *rows) send(sending workload.Sending) {
	row := sending.Row
	transfer := r.fold(r.Workload.Transfers[row])
	in := r.instruction(&transfer)
	if sending.Buyer {
		in = sending.BuyersSide(in)
	} else {
		r.byRef[refName{transfer.From.Member, transfer.Ref}] = &r.fates[row]
		r.sent++
	}
	var options []client.SubmitOption
	if sending.Via >= 0 {
		options = append(options, client.Via(sending.Via))
	}
	done := func(ending *receipt.Ending, _ error) { r.answer(sending, ending) }
	if err := r.submit(r.clients[in.Sender()], in, done, options); err != nil {
		done(nil, err)
	}
}

func (r *rows) instruction(transfer *workload.Transfer) instruction.Instruction {
	zero := dawn.Add(r.zero)
	return transfer.Instruction(zero, zero.Add(24*time.Hour).UnixMilli())
}

// submit has the client seal envelopes, as the bench does.
func (r *rows) submit(desk *client.Client, in instruction.Instruction, done func(*receipt.Ending, error), options []client.SubmitOption) error {
	signers := []instruction.Signer{r.signers[in.Sender()]}
	if cosigner, needed := in.Cosigner(); needed {
		signers = append(signers, r.signers[cosigner])
	}
	return desk.Submit(context.Background(), &in, done, append(slices.Clip(options), client.SignWith(signers...))...)
}

// answer takes a verified ending, or nil for a rejection. A matched row that settles is answered once both sides have
// their receipts.
func (r *rows) answer(sending workload.Sending, ending *receipt.Ending) {
	row, f := sending.Row, &r.fates[sending.Row]
	if !sending.Buyer {
		f.endedAt = r.world.now
		for _, send := range r.gate.Open(row) {
			r.world.after(0, send)
		}
	}
	needsOther := sending.Buyer || r.Workload.Transfers[row].Kind == workload.Matched && ending != nil && ending.Outcome == instruction.Settled
	if f.answeredAt != 0 || needsOther && !f.oneSideEnded {
		f.oneSideEnded = true
		return
	}
	f.answeredAt, f.answeredBy, r.answered = r.world.now, r.answering, r.answered+1
	due := r.Workload.Transfers[row].WaitsUntil().Duration()
	if behind := r.Workload.Transfers[row].Behind; behind > 0 {
		due = max(due, r.fates[row-behind].endedAt-r.zero)
	}
	r.longest = max(r.longest, r.clock()-due)
	if ending != nil {
		f.height, f.outcome = ending.Height, ending.Outcome
	}
}

// release gives each row that follows another the time at which it was free to go, once the run is over.
func (r *rows) release() {
	r.Workload, r.held = r.Workload.Released(func(row int) (workload.Millis, bool) {
		return workload.MillisOf(r.fates[row].endedAt - r.zero), r.fates[row].endedAt != 0
	})
}

// chainWaits returns the wait of each whole chain, by its length.
func (r *rows) chainWaits() map[int][]time.Duration {
	waits := map[int][]time.Duration{}
	for _, chain := range r.Workload.Chains() {
		from, wait := r.Workload.Transfers[chain.First].At.Duration(), Never
		if at := r.fates[chain.Last].answeredAt; at != 0 {
			wait = at - r.zero - from
		} else if r.Until != 0 {
			continue // The run was cut short.
		}
		waits[chain.Length] = append(waits[chain.Length], wait)
	}
	for _, each := range waits {
		slices.Sort(each)
	}
	return waits
}

func (r *rows) allAnswered() bool { return r.answered == len(r.fates) }

// fatesOf finds the rows in a submission.
func (r *rows) fatesOf(instructions [][]byte) (fates []*fate) {
	for _, encoded := range instructions {
		sealed, _ := instruction.ReadSealed(encoded) // An empty one has no rows.
		for _, body := range sealed.Bodies {
			sender, ref := instruction.NameOf(body)
			if f := r.byRef[refName{sender, ref}]; f != nil {
				fates = append(fates, f)
			}
		}
	}
	return fates
}

func (r *rows) keyOf(member, version uint64) (instruction.Key, bool) {
	signer, known := r.signers[member]
	if !known || version > 0 {
		return instruction.Key{}, false
	}
	return instruction.Key(publicOf(signer.Secret)), true
}

// A sharedVerifier checks each instruction's real signatures once, for all relays. No member changes its key in a Play.
type sharedVerifier struct {
	real *instruction.Verifier
	seed maphash.Seed
	// passed has the hashes of envelopes.
	passed map[uint64]bool
}

func (v *sharedVerifier) VerifyEnvelopes(all ...*instruction.Envelope) error {
	for _, e := range all {
		var hash maphash.Hash
		hash.SetSeed(v.seed)
		hash.Write(e.Contents)
		hash.Write(e.Seal)
		if !v.passed[hash.Sum64()] {
			if err := v.real.VerifyEnvelopes(e); err != nil {
				return err
			}
			v.passed[hash.Sum64()] = true
		}
	}
	return nil
}
