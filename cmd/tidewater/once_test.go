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
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

var sequences = flag.Int("sequences", refsInAWorld, "how many random sequences of sending one ref to play; -parallel says how many networks run at once")

// Besides its refsInAWorld, a world has reusedRefs that the desk also uses for other terms.
const refsInAWorld, reusedRefs, stepsInASequence = 25, 4, 5

// The real commands and the real gateway send each ref again and again, in random ways, to real nodes that forget refs
// after a second. Whatever the desk says is true, and so no ref may move assets twice. That holds however the steps
// happen to be timed, so a busy machine can't fail the test, and a seed repeats the choices but not the timing.
// Nor may a command deny a transfer that had settled before the command began.
// The first world stalls, the second begins before its --new-since, and the third is steady: -sequences 75 plays all three.
func TestARefMovesAssetsAtMostOnceHoweverItIsSent(t *testing.T) {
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
				if first.Height <= s.deniedAt && first.Instruction.TermsButStamp() == s.terms().TermsButStamp() {
					t.Errorf("what settled at height %d was denied after height %d, in\n%s", first.Height, s.deniedAt, strings.Join(s.log, ""))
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
	// newSince is a time before which no ref was signed.
	newSince time.Time
	// inbox is that of the gateway that now runs, and stopGateway stops that gateway.
	inbox       atomic.Value
	stopGateway func()
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, seed: seed, dir: t.TempDir(), stopGateway: func() {}}
	w.chain = apitest.StartWithArchives(t, 4, 2+int(seed%3/2), forgetful)
	writeDeskFiles(t, w.chain, w.dir)
	cash := instruction.Instruction{Kind: instruction.Fund, Ref: "cash", By: 2, To: instruction.Account{Member: 2, ID: "7"}, Currency: "USD", Amount: 1_000_000}
	cash.Stamp, cash.Expiry = time.Now().Add(time.Hour).UnixMilli(), time.Now().Add(time.Hour).UnixMilli()
	cash.Sign(w.chain.ID, ledgertest.Signer(2, 0))
	w.chain.Offer(cash.Encode())
	w.chain.Nodes[3].Fail(apitest.Denying)
	return w
}

// steady reports whether the chain never stalls. Only then do several commands in a row get their signing times.
func (w *world) steady() bool { return w.seed%4 == 2 }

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
	for number := uint64(1); number <= refsInAWorld+reusedRefs; number++ {
		played = append(played, &sequence{world: w, random: rand.New(rand.NewPCG(w.seed, number)), ref: fmt.Sprint("R", number), quantity: number})
	}
	if w.seed%2 == 1 {
		w.beginEarly(random, played[:2])
	} else {
		w.newSince = time.Now().Add(time.Second)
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

// beginEarly has the back office send some refs to one gateway after another, whose --new-since has yet to come.
func (w *world) beginEarly(random *rand.Rand, early []*sequence) {
	w.newSince = time.Now().Add(6 * time.Second)
	for range 2 {
		w.startGateway(w.nodes(len(setUps)-1-random.IntN(2)) + " --new-since " + w.newSince.Format(time.RFC3339Nano))
		for _, s := range early {
			s.sendMessage()
		}
		w.makeBlocks(3 * time.Second)
	}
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
	if w.steady() {
		return
	}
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
func (w *world) replaceGateway(random *rand.Rand) {
	// The first set-ups are the likeliest. With the others, one message that must wait holds up all the rest.
	flags := w.nodes(random.IntN(1 + random.IntN(len(setUps))))
	if random.IntN(2) == 0 {
		flags += " --new-since " + w.newSince.Format(time.RFC3339Nano)
	}
	w.startGateway(flags)
}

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

// movements returns the receipts by which each quantity of the bond has moved. A ref is known by its quantity, since a
// gateway may send it under another name.
func (w *world) movements() map[uint64][]*receipt.Receipt {
	node := client.Node{Address: w.chain.Nodes[0].Address, Name: w.chain.Genesis.Validators[0].Name, Own: true}
	c := must.Get(client.New(client.Options{Genesis: w.chain.Genesis, Nodes: []client.Node{node}, OnlyNodes: true}))
	defer c.Close()
	receipts, last := map[uint64][]*receipt.Receipt{}, must.Get(c.Final(w.Context())).Height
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
	// began is before the ref was first signed.
	began time.Time
	// books are the directories of the machines' books of stamps.
	books [2]string
	// exclusive means that the desk postdates, and keeps its word by using one book alone.
	exclusive bool
	// withArchive means that the desk always asks an archive that keeps up.
	withArchive bool
	// drafts and signed are what has been written to be sent later.
	drafts []string
	signed [][]byte
	// posted means that a gateway has been given the ref.
	posted bool
	// deniedAt is the height that was final when the last command began which said that the transfer had moved nothing.
	deniedAt uint64
	log      []string
}

func (s *sequence) play() {
	s.pause()
	s.began, s.exclusive = time.Now(), s.random.IntN(8) == 0 && !s.posted
	if s.posted {
		s.began = s.newSince
	}
	s.books = [2]string{s.newPath(), s.newPath()}
	ways := []func(){s.sendPlainly, s.sendFile, s.draft, s.signOnly, s.cosign, s.sendWritten}
	switch {
	case s.quantity > refsInAWorld:
		s.exclusive = false
		s.reuseASettledRef()
		ways = []func(){s.sendPlainly, s.sendFile, s.reuse}
	case s.steady() && s.random.IntN(3) == 0:
		s.exclusive = true
		s.postdateASecondCopy()
	case s.exclusive:
	case s.steady() && s.random.IntN(3) == 0:
		s.letAPostdatedDraftLapse()
		ways = []func(){s.sendPlainly, s.cosign}
	case s.random.IntN(4) == 0:
		s.sendMistake()
		s.pause()
		ways = []func(){s.sendMessage}
	default:
		ways = someOf(s.random, append(ways, s.sendMessage, s.sendMistake)...)
	}
	for range stepsInASequence {
		if !s.exclusive && s.random.IntN(2) == 0 {
			s.books[s.random.IntN(2)] = s.newPath()
		}
		ways[s.random.IntN(len(ways))]()
		s.pause()
	}
	for len(s.drafts)+len(s.signed) > 0 {
		s.sendWritten()
	}
}

// postdateASecondCopy tries to, while the first is not yet too old, and then sends the first.
func (s *sequence) postdateASecondCopy() {
	s.withArchive = true
	s.signOnlyAs(s.onFirstMachine())
	s.signOnlyAs(s.onFirstMachine() + " --postdate")
	s.sendWritten()
	s.pause()
}

// letAPostdatedDraftLapse gives the desk's word for a moment, and then asks it to renew the ref for the buyer's draft.
func (s *sequence) letAPostdatedDraftLapse() {
	s.withArchive = true
	s.run(s.transfer() + s.onFirstMachine() + " --postdate --expires-in 2s --sign-only")
	time.Sleep(2 * time.Second)
	s.cosignAs(s.newPath()+" --postdate", s.onFirstMachine()+" --renew")
}

// reuseASettledRef has the first machine note a signing time, a standby send the transfer, and other terms use its ref.
func (s *sequence) reuseASettledRef() {
	s.withArchive = true
	s.run(s.transfer() + s.onFirstMachine() + " --sign-only")
	for range stepsInASequence {
		if _, ok := s.run(s.transfer() + " --key " + s.dir + "/1.key --stamps " + s.newPath()); ok {
			break
		}
	}
	s.awaitForgetting()
	s.reuse()
}

// reuse sends a payment under the ref, with a signing time of the desk's own.
func (s *sequence) reuse() {
	stamp := time.Now().Add(time.Duration(s.random.IntN(2)) * time.Hour).Format(time.RFC3339Nano)
	s.run("pay --from 1/0 --to 2/7 --currency USD --amount 1 --ref " + s.ref + " --stamp " + stamp + " --key " + s.dir + "/1.key --stamps " + s.newPath())
}

func (s *sequence) onFirstMachine() string {
	return " --key " + s.dir + "/1.key --stamps " + s.books[0]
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
	if strings.Contains(line, "--new-since") && s.random.IntN(2) == 0 {
		setUp = len(setUps) - 1 // That is what a desk without an archive says.
	}
	if s.withArchive {
		setUp = len(setUps) - 2
	}
	line += s.nodes(setUp) + " --timeout 2s"
	output, err := runLine(s.Context(), line)
	s.note(line, "->", err)
	return output, err == nil
}

// asSender returns the flags of the sender on one of its machines.
func (s *sequence) asSender() string {
	flags, book := " --key "+s.dir+"/1.key", s.books[0]
	if !s.exclusive {
		book = s.books[s.random.IntN(2)]
	}
	if s.random.IntN(3) > 0 {
		flags += " --new-since " + s.began.Format(time.RFC3339Nano)
	}
	if s.random.IntN(4) == 0 {
		flags += " --renew"
	}
	return flags + " --stamps " + book
}

func (s *sequence) transfer() string {
	return fmt.Sprintf("transfer --ref %s --from 1/0 --to 2/7 --isin %s --quantity %d", s.ref, apitest.Bond, s.quantity)
}

// asWriter is asSender for what is sent later, which an exclusive desk mostly postdates. With --renew as well, it would
// be saying that no earlier copy can get in, which it knows only at first.
func (s *sequence) asWriter() string {
	flags := s.asSender()
	switch {
	case s.exclusive && len(s.log) == 0:
		return flags + " --postdate"
	case s.exclusive && len(s.log) > 0 && s.random.IntN(3) > 0:
		return strings.Replace(flags, " --renew", "", 1) + " --postdate"
	}
	return flags
}

// terms are those of the command that transfer returns.
func (s *sequence) terms() *instruction.Instruction {
	from, to := instruction.Account{Member: 1, ID: "0"}, instruction.Account{Member: 2, ID: "7"}
	return &instruction.Instruction{Kind: instruction.FOP, Ref: s.ref, From: from, To: to, ISIN: apitest.Bond, Quantity: s.quantity}
}

var denial = regexp.MustCompile(`refused: |rejected: |1 refused|1 rejected`)

// send runs a command that sends the transfer, and notes whether the answer is that it has moved nothing.
func (s *sequence) send(line string) {
	height := s.chain.Nodes[0].Ledger().Final().Height
	if output, _ := s.run(line); denial.MatchString(output + s.log[len(s.log)-1]) {
		s.deniedAt = height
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
	if _, ok := s.run(s.transfer() + s.asWriter() + " --draft " + path); ok {
		s.drafts = append(s.drafts, path)
	}
}

func (s *sequence) signOnly() { s.signOnlyAs(s.asWriter()) }

func (s *sequence) signOnlyAs(sender string) {
	if output, ok := s.run(s.transfer() + sender + " --sign-only"); ok {
		var request struct{ Instructions [][]byte }
		must.Do(json.Unmarshal([]byte(output), &request))
		s.signed = append(s.signed, request.Instructions...)
	}
}

// cosign has the buyer write a draft, and the sender sign it. The buyer may share the sender's book, or try to postdate.
func (s *sequence) cosign() {
	s.cosignAs([]string{s.newPath(), s.newPath() + " --postdate", s.books[0]}[s.random.IntN(3)], s.asWriter())
}

func (s *sequence) cosignAs(buyer, sender string) {
	path := filepath.Join(s.newPath(), "draft")
	if _, ok := s.run(s.transfer() + " --currency USD --amount 0.01 --key " + s.dir + "/2.key --draft " + path + " --stamps " + buyer); !ok {
		return
	}
	if _, ok := s.run("cosign " + path + sender); ok {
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

// sendMistake names an account that is not open. The ledger refuses that, and the gateway then takes a correction.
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
