package gateway

import (
	"bytes"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/iso20022/messagetest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// An office is member 1's back office, with its gateway. Nothing in it happens by itself.
type office struct {
	*testing.T
	*network
	fs         disk.FS
	root       string
	gateway    *Gateway
	replayFrom instruction.Date
	agentURLs  map[string]string
	// received are the files taken from the outbox, and repeats counts those that came again.
	received []file
	repeats  int
	// cash are the camt messages among them, which are kept apart.
	cash []file
	// turn is how the office has the gateway take one.
	turn func()
}

type file struct {
	name string
	data []byte
}

func newOffice(t *testing.T, fs disk.FS, root string, tolerances ...genesis.Tolerance) *office {
	o := &office{T: t, network: newNetwork(tolerances...), fs: fs, root: root}
	o.turn = func() { o.gateway.noteCondition(must.Get(o.gateway.turn(t.Context()))) }
	must.Do(o.start())
	o.turn()
	return o
}

func (o *office) start() (err error) {
	options := Options{Directory: o.root, Genesis: o.network.file, Signer: ledgertest.Signer(1, 0), Network: o.network, Log: slog.New(slog.DiscardHandler)}
	options.ReplayFrom, options.Settings.AgentURLs = o.replayFrom, o.agentURLs
	o.gateway, err = open(options, o.fs, func() time.Time { return o.now })
	if err == nil {
		o.gateway.start = func(work func()) { work() }
	}
	return err
}

func (o *office) restart() {
	must.Do(o.gateway.Close())
	must.Do(o.start())
}

// loseState starts a new gateway, in a new directory.
func (o *office) loseState() {
	o.root, o.received, o.cash = o.root+"-afresh", nil, nil
	o.restart()
}

func (o *office) send(name string, message []byte) {
	must.Do(disk.WriteFile(o.fs, o.root+"/inbox/"+name+".xml", message))
}

// collect empties the outbox. A file that comes again must be the very same.
func (o *office) collect() {
	for _, name := range must.Get(o.fs.List(o.root + "/outbox")) {
		got := file{name, must.Get(disk.ReadFile(o.fs, o.root+"/outbox/"+name))}
		must.Do(o.fs.Remove(o.root + "/outbox/" + name))
		must.Do(o.fs.SyncDirectory(o.root + "/outbox"))
		number, label := splitName(name)
		isNext := number == uint64(len(o.received)+len(o.cash)+1)
		switch {
		case isNext && strings.HasPrefix(label, "camt."):
			o.cash = append(o.cash, got)
		case isNext:
			o.received = append(o.received, got)
		case slices.ContainsFunc(slices.Concat(o.received, o.cash), func(old file) bool { return old.name == name && bytes.Equal(old.data, got.data) }):
			o.repeats++
		default:
			o.Fatalf("%s follows\n%s", name, o.summary())
		}
	}
}

// settle runs until the gateway and the network have nothing more to do.
func (o *office) settle() {
	for turns := 0; turns < 2 || !o.idle(); turns++ {
		if turns == 100 {
			o.Fatal("the gateway never finishes")
		}
		o.step()
		o.turn()
		o.collect()
	}
}

func (o *office) idle() bool {
	waiting := must.Get(o.fs.List(o.root + "/inbox"))
	return len(o.pool)+len(waiting)+len(o.gateway.unanswered)+len(o.gateway.Queries.rows) == 0 && o.gateway.Progress.Cursor.Height > uint64(len(o.blocks))
}

var essentials = regexp.MustCompile(`<(Cmpltd|Dnd|Mtchd|CxlReqd)>|<Cd>\s*<Cd>(\w+)<|<(?:SttldQty|AggtBal|Frst|PstngQty|Fnl)>[^0-9]*([0-9]+)`)

// summary has a line for each reply: its kind, its label, its statuses and its quantities.
func (o *office) summary() string {
	var lines []string
	for _, reply := range o.received {
		_, line := splitName(reply.name)
		for _, match := range essentials.FindAllSubmatch(reply.data, -1) {
			line += " " + string(bytes.Join(match[1:], nil))
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

func (o *office) expect(want string) {
	o.Helper()
	if got, want := o.summary(), strings.ReplaceAll(strings.TrimSpace(want), "\t", ""); got != want {
		o.Fatalf("got\n%s\nwant\n%s", got, want)
	}
}

// sale is the documented one, of 500 to member 2.
func (o *office) sale(ref string, changes ...string) []byte {
	return messagetest.Example(o, "deliver.sese.023.xml", append([]string{"SALE-1", ref}, changes...)...)
}

func (o *office) request(example, ref string, changes ...string) []byte {
	return messagetest.Example(o, example, append([]string{"SALE-1", ref, "<SfkpgAcct>.*</SfkpgAcct>", ""}, changes...)...)
}

// purchase is member 2's side of a sale.
func (o *office) purchase(ref string, quantity uint64) instruction.Instruction {
	traded := must.Get(instruction.ParseDate("2026-12-30"))
	return instruction.Instruction{Kind: instruction.Receive, Ref: ref, ISIN: bond, Quantity: quantity, Currency: "USD", Amount: 50125,
		From: instruction.Account{Member: 1, ID: "1"}, To: instruction.Account{Member: 2, ID: "1"},
		Schedule: instruction.Schedule{Traded: traded, Due: o.network.file.Calendar().Start(traded + 1), Wait: true, Partial: true}}
}

// colleaguesSide is the receipt of ownTrade, as a command would send it.
func (o *office) colleaguesSide(ref string, quantity uint64) instruction.Instruction {
	in := o.purchase(ref, quantity)
	in.Kind, in.Currency, in.Amount, in.To = instruction.ReceiveFree, "", 0, instruction.Account{Member: 1, ID: "B"}
	return in
}

func (o *office) gift(ref string, quantity uint64) instruction.Instruction {
	return instruction.Instruction{Kind: instruction.FOP, Ref: ref, ISIN: bond, Quantity: quantity,
		From: instruction.Account{Member: 2, ID: "1"}, To: instruction.Account{Member: 1, ID: "1"}}
}

var cashEssentials = regexp.MustCompile(`(?s)<(?:Bal|Ntry)>.*?<Amt Ccy="(\w+)">([0-9.]+)</Amt>\s*<CdtDbtInd>(\w)|<SubFmlyCd>(\w+)`)

// expectCash is like expect for the camt messages. A line has the balances, and then each entry with its kind.
func (o *office) expectCash(want string) {
	o.Helper()
	var lines []string
	for _, reply := range o.cash {
		_, line := splitName(reply.name)
		for _, match := range cashEssentials.FindAllSubmatch(reply.data, -1) {
			line += " " + string(bytes.Join(match[2:], nil))
		}
		lines = append(lines, line)
	}
	if got, want := strings.Join(lines, "\n"), strings.ReplaceAll(strings.TrimSpace(want), "\t", ""); got != want {
		o.Fatalf("got\n%s\nwant\n%s", got, want)
	}
}

// validate checks all that the office has received against the schemas.
func (o *office) validate() {
	var replies [][]byte
	for _, reply := range slices.Concat(o.received, o.cash) {
		replies = append(replies, reply.data)
	}
	messagetest.Validate(o.T, replies...)
}
