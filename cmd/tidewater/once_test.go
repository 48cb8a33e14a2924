package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/testkit"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var sequences = flag.Int("sequences", refsInAWorld, "how many random sequences of sending one ref to play; -parallel says how many networks run at once")

const refsInAWorld, stepsInASequence = 25, 5

// The real commands and the real gateway send each ref again and again, in random ways, to real nodes that forget it in the
// next block. No ref may move assets twice, and what a command has denied may never settle. That holds however the steps
// happen to be timed, so a busy machine can't fail the test, and a seed repeats the choices but not the timing.
func TestARefMovesAssetsAtMostOnceHoweverItIsSent(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var moved atomic.Int64
	t.Cleanup(func() { t.Logf("%d refs moved assets", moved.Load()) })
	for seed := range uint64((*sequences + refsInAWorld - 1) / refsInAWorld) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			played := w.play()
			for quantity, receipts := range w.movements() {
				s, first := played[quantity-1], receipts[0]
				if moved.Add(1); len(receipts) > 1 {
					t.Errorf("a ref moved assets at the heights %d and %d, after\n%s", first.Height, receipts[1].Height, strings.Join(s.log, ""))
				}
				if s.voided || s.denied && first.Instruction.SameTerms(s.terms()) {
					t.Errorf("what settled at height %d was denied, in\n%s", first.Height, strings.Join(s.log, ""))
				}
			}
		})
	}
}

// A world is a network with one member's desk. Node 1 is the desk's own archive, which falls behind, and node 3 lies.
type world struct {
	*testing.T
	seed  uint64
	chain *apitest.Chain
	dir   string
	// inbox is that of the gateway that now runs, and stopGateway stops that gateway.
	inbox       atomic.Value
	stopGateway func()
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, seed: seed, dir: t.TempDir(), stopGateway: func() {}}
	w.chain = apitest.StartWithArchives(t, 4, 2+int(seed%3/2), forgetful)
	writeDeskFiles(t, w.chain, w.dir)
	cash := instruction.Instruction{Kind: instruction.Fund, Ref: "cash", By: 2, To: instruction.Account{Member: 2, ID: "7"}, Currency: "USD", Amount: 1_000_000}
	cash.Expiry = time.Now().Add(time.Hour).UnixMilli()
	cash.Sign(w.chain.ID, ledgertest.Signer(2, 0))
	w.chain.Offer(cash.Encode())
	w.chain.Nodes[3].Fail(apitest.Denying)
	return w
}

// setUps are the ways in which a desk may be set up: with an own node or none, and with some others.
var setUps = []struct {
	own    int
	others []int
}{{-1, []int{0, 1, 2, 3}}, {1, []int{0, 2, 3}}, {1, []int{2, 3}}, {0, []int{3}}, {-1, []int{2, 3}}}

// nodes returns the flags of one of the set-ups.
func (w *world) nodes(setUp int) string {
	flags := " --genesis " + w.dir + "/genesis.json"
	if own := setUps[setUp].own; own >= 0 {
		flags += ownNode(w.chain, own)
	}
	for _, other := range setUps[setUp].others {
		flags += " --node " + w.chain.Nodes[other].Address
	}
	return flags
}

func (w *world) play() (played []*sequence) {
	random := rand.New(rand.NewPCG(w.seed, 0))
	for number := uint64(1); number <= refsInAWorld; number++ {
		played = append(played, &sequence{world: w, random: rand.New(rand.NewPCG(w.seed, number)), ref: fmt.Sprint("R", number), quantity: number})
	}
	w.replaceGateway(random)
	w.makeBlocks(time.Second)
	for _, fault := range []func(*rand.Rand){w.cutOffArchive, w.stall, w.stall} {
		if random.IntN(2) == 0 {
			fault(random)
		}
	}
	var desks sync.WaitGroup
	for _, s := range played {
		desks.Go(s.play)
	}
	var over atomic.Bool
	go func() { desks.Wait(); over.Store(true) }()
	faults := someOf(random, w.cutOffArchive, w.stall, w.putTimeRight, w.loseGateway, w.loseGateway)
	for !over.Load() {
		faults[random.IntN(len(faults))](random)
		w.makeBlocks(time.Duration(500+random.IntN(3000)) * time.Millisecond)
	}
	w.recoverOffice(random, played)
	w.stopGateway()
	return played
}

// recoverOffice loses the gateway once more. The back office is not sure what it has sent, and sends it all again.
func (w *world) recoverOffice(random *rand.Rand, played []*sequence) {
	w.putTimeRight(random)
	w.loseGateway(random)
	for range 3 {
		for _, s := range played {
			if s.posted {
				s.sendMessage()
			}
		}
		w.makeBlocks(1500 * time.Millisecond)
	}
}

func (w *world) makeBlocks(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(80 * time.Millisecond) {
		w.chain.Step()
	}
}

// someOf returns two or more of the choices. A run that has only a few things to choose from is far more
// likely to repeat them in the one order that does harm.
func someOf[Choice any](random *rand.Rand, choices ...Choice) []Choice {
	random.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	return choices[:2+random.IntN(len(choices)-1)]
}

func (w *world) cutOffArchive(*rand.Rand) { w.chain.Nodes[1].Fail(apitest.CutOff) }

// stall stops the chain for a while. The proposers then date their blocks as if it had not stopped.
func (w *world) stall(random *rand.Rand) {
	length := time.Duration(random.IntN(2000)) * time.Millisecond
	time.Sleep(length)
	w.chain.Lag = min(w.chain.Lag+length, 1500*time.Millisecond)
}

func (w *world) putTimeRight(*rand.Rand) { w.chain.Lag = 0 }

// loseGateway starts a new gateway, which at first hears only from node 1.
func (w *world) loseGateway(random *rand.Rand) {
	for _, n := range []int{0, 2, 3} {
		w.chain.Nodes[n].Fail(apitest.Paused)
	}
	w.replaceGateway(random)
	w.makeBlocks(600 * time.Millisecond)
	w.chain.Nodes[0].Fail(apitest.None)
	w.chain.Nodes[2].Fail(apitest.None)
	w.chain.Nodes[3].Fail(apitest.Denying)
}

// replaceGateway loses the gateway's state, and starts another.
func (w *world) replaceGateway(random *rand.Rand) { w.startGateway(w.nodes(random.IntN(len(setUps)))) }

func (w *world) startGateway(flags string) {
	w.stopGateway()
	dir := must.Get(os.MkdirTemp(w.dir, "gateway"))
	must.Do(os.Mkdir(dir+"/inbox", 0o700))
	line := "iso20022 gateway " + dir + " --key " + w.dir + "/1.key" + flags
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if _, err := runLine(ctx, line); err != nil {
			w.Error(err)
		}
	})
	w.inbox.Store(dir + "/inbox")
	w.stopGateway = func() { cancel(); running.Wait() }
}

// movements returns the receipts by which each quantity of the bond has moved. A ref is known by its quantity.
func (w *world) movements() map[uint64][]*receipt.Receipt {
	node := client.Node{Address: w.chain.Nodes[0].Address, Name: w.chain.Genesis.Validators[0].Name, Own: true}
	c := must.Get(client.New(client.Options{Genesis: w.chain.Genesis, Nodes: []client.Node{node}, OnlyNodes: true}))
	defer c.Close()
	receipts, last := map[uint64][]*receipt.Receipt{}, must.Get(c.Final(client.AllowStale(w.Context()))).Height
	must.Do(c.History(w.Context(), ledgertest.Signer(1, 0), client.Cursor{Height: 1}, last, func(r *receipt.Receipt, _ client.Cursor) error {
		if quantity := r.Moved().Quantity; quantity > 0 {
			receipts[quantity] = append(receipts[quantity], r)
		}
		return nil
	}))
	return receipts
}

// A sequence is all that a desk with two machines does with one ref.
type sequence struct {
	*world
	random   *rand.Rand
	ref      string
	quantity uint64
	// drafts and signed are what has been written to be sent later.
	drafts []string
	signed [][]byte
	// posted means that a gateway has been given the ref.
	posted bool
	// denied means that a command has said that the transfer did not settle, and voided that its ref is void.
	denied, voided bool
	log            []string
}

func (s *sequence) play() {
	s.pause()
	ways := someOf(s.random, s.sendPlainly, s.sendFile, s.draft, s.signOnly, s.cosign, s.sendWritten, s.sendMessage, s.sendMistake, s.reuse, s.void)
	for range stepsInASequence {
		ways[s.random.IntN(len(ways))]()
		s.pause()
	}
	for len(s.drafts)+len(s.signed) > 0 {
		s.sendWritten()
	}
}

// reuse sends a payment under the ref.
func (s *sequence) reuse() {
	s.run("pay --from 1/0 --to 2/7 --currency USD --amount 1 --ref " + s.ref + s.asSender())
}

func (s *sequence) void() {
	_, ok := s.run("void --ref " + s.ref + s.asSender())
	s.voided = s.voided || ok
}

// pause waits for a moment, or more often until the ledger has just forgotten all that has happened so far.
func (s *sequence) pause() {
	time.Sleep(time.Duration(s.random.IntN(200)) * time.Millisecond)
	if s.random.IntN(3) > 0 {
		s.awaitForgetting()
	}
}

func (s *sequence) awaitForgetting() { <-s.chain.Nodes[0].Ledger().Advanced() }

func (s *sequence) newPath() string { return must.Get(os.MkdirTemp(s.dir, s.ref+"-")) }

func (s *sequence) note(what ...any) {
	s.log = append(s.log, strings.ReplaceAll(fmt.Sprint(time.Now().Format("05.000 "), fmt.Sprintln(what...)), s.dir+"/", ""))
}

// run runs a command, which may well fail.
func (s *sequence) run(line string) (output string, ok bool) {
	setUp := s.random.IntN(len(setUps))
	line += s.nodes(setUp) + " --timeout 2s"
	output, err := runLine(s.Context(), line)
	s.note(line, "->", err)
	return output, err == nil
}

func (s *sequence) asSender() string { return " --key " + s.dir + "/1.key" }

func (s *sequence) transfer() string {
	return fmt.Sprintf("transfer --ref %s --from 1/0 --to 2/7 --isin %s --quantity %d", s.ref, apitest.Bond, s.quantity)
}

// terms are those of the command that transfer returns.
func (s *sequence) terms() *instruction.Instruction {
	from, to := instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "7"}
	return &instruction.Instruction{Kind: instruction.FOP, Ref: s.ref, From: from, To: to, ISIN: apitest.Bond, Quantity: s.quantity}
}

var denial = regexp.MustCompile(`refused: |rejected: |1 refused|1 rejected`)

// send runs a command that sends the transfer, and notes whether the answer is that it has moved nothing.
func (s *sequence) send(line string) {
	if output, _ := s.run(line); denial.MatchString(output + s.log[len(s.log)-1]) {
		s.denied = true
	}
}

func (s *sequence) sendPlainly() { s.send(s.transfer() + s.asSender()) }

func (s *sequence) sendFile() {
	path := filepath.Join(s.newPath(), "lines.csv")
	lines := fmt.Sprintf("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n%s,FOP,1,0,2,7,%s,%d\n", s.ref, apitest.Bond, s.quantity)
	must.Do(os.WriteFile(path, []byte(lines), 0o600))
	s.send("submit " + path + s.asSender())
}

func (s *sequence) draft() {
	path := filepath.Join(s.newPath(), "draft")
	if _, ok := s.run(s.transfer() + s.asSender() + " --draft " + path); ok {
		s.drafts = append(s.drafts, path)
	}
}

func (s *sequence) signOnly() {
	if output, ok := s.run(s.transfer() + s.asSender() + " --sign-only"); ok {
		var request struct{ Instructions [][]byte }
		must.Do(json.Unmarshal([]byte(output), &request))
		s.signed = append(s.signed, request.Instructions...)
	}
}

// cosign has the buyer write a draft, and the sender sign it.
func (s *sequence) cosign() {
	path := filepath.Join(s.newPath(), "draft")
	if _, ok := s.run(s.transfer() + " --currency USD --amount 0.01 --key " + s.dir + "/2.key --cosigner-ref " + fmt.Sprintf("C-%d", time.Now().UnixNano()) + " --draft " + path); !ok {
		return
	}
	if _, ok := s.run("cosign " + path + s.asSender()); ok {
		s.drafts = append(s.drafts, path)
	}
}

// sendWritten has someone without a key send the oldest thing that was written.
func (s *sequence) sendWritten() {
	switch {
	case len(s.signed) > 0:
		s.note("what was signed only is sent")
		s.chain.Offer(s.signed[0])
		s.signed = s.signed[1:]
	case len(s.drafts) > 0:
		s.run("cosign --submit " + s.drafts[0])
		s.drafts = s.drafts[1:]
	}
}

func (s *sequence) sendMessage() { s.post("7") }

// sendMistake names an account that is not open. The ledger refuses that, which uses the ref.
func (s *sequence) sendMistake() { s.post("NOPE") }

func (s *sequence) post(account string) {
	message := fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.12"><SctiesSttlmTxInstr><TxId>%s</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>FREE</Pmt></SttlmTpAndAddtlParams>
<TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt></TradDtls><FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><FaceAmt>%d</FaceAmt></Qty></SttlmQty><SfkpgAcct><Id>0</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp><SttlmTxCond><Cd>DLWM</Cd></SttlmTxCond></SttlmParams>
<RcvgSttlmPties><Pty1><Id><PrtryId><Id>2</Id><Issr>TDWR</Issr></PrtryId></Id><SfkpgAcct><Id>%s</Id></SfkpgAcct></Pty1></RcvgSttlmPties>
</SctiesSttlmTxInstr></Document>`, s.ref, recentMonday, apitest.Bond, s.quantity, account)
	path := fmt.Sprint(s.inbox.Load(), "/", s.ref, "-", len(s.log))
	must.Do(os.WriteFile(path, []byte(message), 0o600))
	must.Do(os.Rename(path, path+".xml"))
	s.posted = true
	s.note("a message for the account", account, "is put in", path)
}
