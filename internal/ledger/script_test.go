package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// TestScripts plays the cases in testdata/scripts. testdata/README.md explains their language.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := &script{T: t}
		datadriven.RunTest(t, path, s.run)
		s.replayAtOtherBudgets()
	})
}

// A script is the case that the last "ledger" command began.
type script struct {
	*testing.T
	// found returns the ledger as that command describes it.
	found func() *depository
	play  *play
	// blocks are all so far. place is where the case begins in its file.
	blocks []Block
	place  string
	// sent has the instructions so far, by their refs.
	sent map[string]sent
}

func (s *script) run(t *testing.T, command *datadriven.TestData) string {
	switch command.Cmd {
	case "ledger":
		s.replayAtOtherBudgets()
		s.found, s.blocks, s.place = foundingOf(t, *command), nil, command.Pos
		s.play, s.sent = newPlay(s.found()), map[string]sent{}
		return ""
	case "block":
		var at string
		command.ScanArgs(t, "at", &at)
		block := Block{Time: parseTime(at)}
		for _, words := range linesOf(command.Input) {
			block.Bodies = append(block.Bodies, ledgertest.SignedTogether(s.parseInstruction(words, block.Time), block.Time))
		}
		if command.HasArg("undone") {
			s.play.Apply(block)
			s.play.Undo()
			return ""
		}
		s.blocks = append(s.blocks, block)
		return s.play.describe(s.play.apply(block))
	case "upgrade":
		now := s.play.now
		var lines []string
		for _, block := range []Block{{Time: now, Bodies: [][]byte{ledgertest.Upgrade(s.play.file, now)}}, {Time: now, Starts: 1}, {Time: now, Retires: true}} {
			s.blocks, lines = append(s.blocks, block), append(lines, s.play.apply(block)...)
		}
		return s.play.describe(lines)
	case "positions":
		return s.play.describePositions(command)
	case "catch-up":
		return s.play.describe(s.play.catchUp())
	}
	return "unknown command"
}

func foundingOf(t *testing.T, command datadriven.TestData) func() *depository {
	return func() *depository {
		holdings, accounts := parseOpening(command.Input)
		d := foundDepository(t, holdings, accounts, func(file *genesis.File) {
			for name, cutOff := range map[string]*genesis.TimeOfDay{"dvp": &file.Settlement.DvPCutOff, "fop": &file.Settlement.FoPCutOff} {
				if arg, given := command.Arg(name); given {
					must.Do(cutOff.UnmarshalText([]byte(arg.Vals[0])))
				}
			}
			if command.HasArg("old-rules") {
				file.Version = genesis.OldestVersion
			}
			if command.HasArg("version-3") {
				file.Version = genesis.Version3
			}
			if command.HasArg("version-4") {
				file.Version = genesis.Version4
			}
			if command.HasArg("forgetful") {
				file.Parameters.RefsKept = 64
			}
		})
		l := &d.Limits
		l.Budget = math.MaxInt
		for name, limit := range map[string]*int{"budget": &l.Budget, "window": &l.Window, "work": &l.Work, "misses": &l.Misses, "places": &l.Places,
			"owed": &l.Owed, "positions": &l.Positions, "open": &l.Open, "spare": &l.SpareOpen, "borrowed": &l.Borrowed, "aside": &l.Aside} {
			command.MaybeScanArgs(t, name, limit)
		}
		return d
	}
}

// replayAtOtherBudgets checks that a case which sets no budget ends the same at any, though blocks are undone and the
// ledger is restored on the way.
func (s *script) replayAtOtherBudgets() {
	if s.play == nil || s.play.Limits.Budget != math.MaxInt {
		return
	}
	for _, budget := range []int{1, 20_000, 300_000, state.StandardLimits.Budget} {
		if s.play.Limits.Owed == 0 {
			s.replayWithFundedTrades(budget)
		}
		p := newPlay(s.found())
		p.Limits.Budget = budget
		for i, block := range s.blocks {
			p.upset(i%2 == 0)
			p.Apply(block)
			p.Undo()
			p.apply(block)
			p.checkPages()
		}
		p.catchUp()
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(s.play.fates)), slices.Sorted(maps.Keys(p.fates))) {
			if p.fates[name] != s.play.fates[name] {
				s.Fatalf("%s: at the budget %d, %s has had %q, and not %q", s.place, budget, name, p.fates[name], s.play.fates[name])
			}
		}
	}
}

// replayWithFundedTrades checks that a case in which no trade counts as funded ends the same under the usual limit, but for the times.
func (s *script) replayWithFundedTrades(budget int) {
	p, times := newPlay(s.found()), regexp.MustCompile(` at [^ ]+; `)
	p.Limits.Budget, p.Limits.Owed = budget, state.StandardLimits.Owed
	for _, block := range s.blocks {
		p.apply(block)
	}
	p.catchUp()
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(s.play.fates)), slices.Sorted(maps.Keys(p.fates))) {
		if !slices.Equal(times.Split(p.fates[name], -1), times.Split(s.play.fates[name], -1)) {
			s.Fatalf("%s: with funded trades, at the budget %d, %s has had %q, and not %q", s.place, budget, name, p.fates[name], s.play.fates[name])
		}
	}
}

// A play is one ledger's way through a case.
type play struct {
	*depository
	last Effects
	// fates has each instruction's outcomes that have moved something or ended it, with the times as of which they count.
	fates map[string]string
}

func newPlay(d *depository) *play { return &play{depository: d, fates: map[string]string{}} }

func (p *play) apply(block Block) (lines []string) {
	p.now, p.last = block.Time, p.Apply(block)
	p.Commit()
	for _, leaf := range p.last.Leaves {
		name, text := describeLeaf(leaf)
		if said := leaf.Said(); leaf.Outcome.Ended() || said.Moved != (instruction.Movement{}) {
			p.fates[name] += fmt.Sprintf("%s at %v; ", text, sinceStart(said.AsOf(block.Time)))
		}
		if asOf := leaf.Said().AsOf(block.Time); asOf != block.Time {
			text += fmt.Sprint(", as of ", sinceStart(asOf))
		}
		lines = append(lines, name+" "+text)
	}
	return lines
}

// catchUp plays empty blocks of the last block's time, until the clock is no longer behind.
func (p *play) catchUp() (lines []string) {
	for blocks := 0; p.last.Behind; blocks++ {
		if blocks%4 == 3 {
			p.upset(blocks%8 == 3)
			p.Limits.Budget *= 8
		}
		lines = append(lines, p.apply(Block{Time: p.now})...)
	}
	return lines
}

// upset restores the ledger from a snapshot, or else has it execute and undo a block.
func (p *play) upset(restores bool) {
	if limits := p.Limits; restores {
		snapshot := encode(p.Snapshot())
		p.Ledger = must.Get(restore(p.file, p.tip().Height, snapshot))
		if p.Limits = limits; !bytes.Equal(encode(p.Snapshot()), snapshot) {
			p.Fatal("a restored ledger writes another snapshot")
		}
	} else {
		p.Apply(Block{Time: p.now + 5000})
		p.Undo()
	}
}

func describeLeaf(leaf Leaf) (name, text string) {
	in := must.Get(instruction.DecodeBody(leaf.Body))
	if in.Kind.IsProceeds() {
		return fmt.Sprintf("%s to %d/%s", in.Ref, in.To.Member, in.To.ID), fmt.Sprintf("pays %d for %d", in.Amount, in.Quantity) + describeLeg(leaf.Said())
	}
	text = leaf.Outcome.String() + describeLeg(leaf.Said())
	if moved := leaf.Said().Moved; moved != (instruction.Movement{}) && moved != (instruction.Movement{Quantity: in.Quantity, Amount: in.Amount}) {
		text += fmt.Sprintf(" %d for %d", moved.Quantity, moved.Amount)
	}
	if total := leaf.Said().Total; in.Kind == instruction.Total {
		text += fmt.Sprint(" ", total.Quantity+total.Amount)
	}
	if in.Kind == instruction.Claim {
		return fmt.Sprintf("claim %v>%v on %s", in.From, in.To, in.Target), text
	}
	if in.Kind == instruction.Approve {
		return "approval of " + in.Target, text
	}
	return in.Ref, text
}

func describeLeg(said instruction.Progress) (text string) {
	if said.Closing {
		text = " (closing)"
	}
	if said.FromCash+said.ToCash != "" {
		text += fmt.Sprintf(" (cash in %s>%s)", said.FromCash, said.ToCash)
	}
	return text
}

var repeatedRef = regexp.MustCompile(`#\d+`)

// describe lists outcomes, and counts those of a repeated line together.
func (p *play) describe(lines []string) string {
	var distinct []string
	counts := map[string]int{}
	for _, line := range lines {
		folded := repeatedRef.ReplaceAllString(line, "#")
		if counts[folded]++; counts[folded] == 1 || folded == line {
			distinct = append(distinct, folded)
		}
	}
	for i, line := range distinct {
		if strings.Contains(line, "#") {
			distinct[i] = fmt.Sprintf("%dx %s", counts[line], line)
		}
	}
	if p.last.Behind {
		distinct = append(distinct, fmt.Sprint("the clock is behind, at ", sinceStart(p.last.Clock)))
	}
	return strings.Join(distinct, "\n")
}

// describePositions lists what a member holds, or with "pledged" what is pledged to it.
func (p *play) describePositions(command *datadriven.TestData) (text string) {
	list, listing := p.ListPositions, Listing{Member: parseNumber(command.CmdArgs[0].Key), Limit: 1}
	if command.HasArg("pledged") {
		list = p.ListPledged
	}
	for more := true; more; {
		page := must.Get(list(listing))
		for _, held := range page.Items {
			text += fmt.Sprintln(held.Account, strings.Replace(held.Asset, bond, "bond", 1), held.Quantity)
		}
		listing.Token, more = page.Next, page.Next != nil
	}
	return text
}
