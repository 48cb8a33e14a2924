package overlay

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// TestStories plays the scripts in testdata, whose README explains the steps.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		t.Parallel()
		var c *cluster
		datadriven.RunTest(t, path, func(t *testing.T, scene *datadriven.TestData) string {
			if scene.Cmd == "begin" {
				c = newCluster(t, func(file *genesis.File) {
					file.Parameters.RollCall = !scene.HasArg("no-roll-call")
					if scene.HasArg("one-collector") {
						file.Parameters.Collectors = 1
					}
					if scene.HasArg("short") {
						file.Parameters.BlockInterval, file.Parameters.SequentialIterations = 500, 1
					}
					if larger, uneven := scene.Arg("larger"); uneven {
						favour(file, larger.Vals[0])
					}
				})
				c.mustPlay(scene.Pos, "await all attested 4.* within=20s")
				c.diary = diary{}
			}
			c.TB = t
			c.mustPlay(scene.Pos, scene.Input)
			return c.transcript(hiddenFacts(scene))
		})
	})
}

// favour leaves two relays with 20% each, and gives the other two 16% and the leaves 14%. A Check then needs 39%, which
// the larger two have by themselves.
func favour(file *genesis.File, larger string) {
	file.Parameters.RelayStakePercent = 72
	for index, held := range []uint64{16, 16, 16, 16, 14, 14} {
		if !strings.ContainsRune(larger, 'a'+rune(index)) {
			file.Validators[index].Stake = held
		}
	}
}

func hiddenFacts(scene *datadriven.TestData) [][]string {
	switch {
	case scene.HasArg("quietly"):
		return [][]string{{}}
	case scene.HasArg("changes"):
		return [][]string{{"signs"}, {"attested"}, {"final"}}
	case scene.HasArg("votes"):
		return [][]string{{"signs", "validate"}, {"signs", "check"}, {"signs", "execute"}}
	}
	return [][]string{{"signs"}}
}

// A step is one line of a script: a verb, words, and options like from=ab.
type step struct {
	verb    string
	words   []string
	options map[string]string
}

func parseStep(line string) step {
	fields := strings.Fields(line)
	s := step{verb: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if key, value, isOption := strings.Cut(field, "="); isOption {
			s.options[key] = value
		} else {
			s.words = append(s.words, field)
		}
	}
	return s
}

func (c *cluster) mustPlay(where, script string) {
	c.Helper()
	for line := range strings.Lines(script) {
		if problem := c.play(parseStep(line)); problem != "" {
			c.Fatalf("%s: %s: %s\n%s", where, strings.TrimSpace(line), problem, c.transcript(nil))
		}
	}
}

// play carries out a step, and says what went wrong.
func (c *cluster) play(s step) (problem string) {
	switch s.verb {
	case "await", "expect", "refute":
		return c.check(s)
	case "run":
		c.runUntil(c.now.Add(c.duration(s.words[0])), func() bool { return false })
	case "delay":
		c.delay = c.duration(s.words[0])
	case "lag":
		c.lag = c.duration(s.words[0])
	case "drop", "hold":
		c.filters = append(c.filters, filter{s.verb == "hold", s.words, c.group(s.options["from"]), c.group(s.options["to"])})
	case "heal":
		c.heal(s.words, c.group(s.options["to"]))
	case "transfer":
		c.transfer = c.newBatch()
	case "change":
		c.proposeChange(s)
	case "withdraw":
		c.batches = append(c.batches, withdrawal)
	case "forge":
		c.forge(s)
	default:
		for self := range c.group(s.words[0]).All() {
			c.validators[self].operate(s)
		}
	}
	return ""
}

func (c *cluster) check(s step) (problem string) {
	want, fact := c.group(s.words[0]), s.words[1:]
	those := func() (those stake.Set) {
		for validator := range c.who(fact).All() {
			if want.Has(validator) {
				those.Add(validator)
			}
		}
		return those
	}
	holds := func() bool { return slices.Equal(those(), want) }
	if s.verb == "await" {
		c.runUntil(c.now.Add(c.duration(cmp.Or(s.options["within"], "10s"))), holds)
	}
	if s.verb == "refute" && len(those()) > 0 || s.verb != "refute" && !holds() {
		return fmt.Sprintf("true of [%s]", namesOf(those()))
	}
	return ""
}

func (v *validator) operate(s step) {
	switch s.verb {
	case "stop":
		v.router = nil
	case "start":
		v.boot()
	case "back-up":
		v.backup = disk{v.disk.final, slices.Clip(v.disk.records)}
	case "roll-back":
		v.disk = v.backup
	case "wipe":
		v.disk = disk{final: v.Origin}
	case "freeze":
		v.busy.Add(v.self)
	case "thaw":
		v.resumeAllBut(nil)
	case "slow":
		v.cannotCatchUp = true
	case "quick":
		v.cannotCatchUp = false
		v.carryOut(v.router.Tick(v.now))
	case "upgrade":
		v.upgraded.Add(v.self)
	case "downgrade":
		v.upgraded = stake.SetOf(slices.DeleteFunc(slices.Collect(v.upgraded.All()), func(other stake.Index) bool { return other == v.self })...)
	case "override":
		v.disk.records = append(v.disk.records, consensus.OverrideRecord())
	default:
		v.Fatalf("no such step: %s", s.verb)
	}
}

func (c *cluster) duration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		c.Fatal(err)
	}
	return duration
}

// group reads names like "abe". No names, or "all", means everyone.
func (c *cluster) group(names string) (group stake.Set) {
	if names == "" || names == "all" {
		return stake.SetOf(c.Table.Largest()...)
	}
	for _, name := range names {
		if validator := stake.Index(name - 'a'); c.Table.Has(validator) {
			group.Add(validator)
		} else {
			c.Fatalf("no such validators: %s", names)
		}
	}
	return group
}

// A filter loses or holds back the messages that carry a kind of statement.
type filter struct {
	holds    bool
	words    []string
	from, to stake.Set
}

func (f filter) catches(p packet) bool {
	matches := func(statement chain.Statement) bool { return startsWith(statementName(statement), f.words) }
	return f.from.Has(p.from) && f.to.Has(p.to) && (len(f.words) == 0 || slices.ContainsFunc(statementsIn(p.message), matches))
}

func statementsIn(message Message) []chain.Statement {
	switch message := message.(type) {
	case *Candidate:
		if message.Parent != nil {
			return []chain.Statement{message.Block.Statement(chain.Propose), message.Parent.Statement}
		}
		return []chain.Statement{message.Block.Statement(chain.Propose)}
	case *Validated:
		return []chain.Statement{message.Block.Validation.Statement}
	case *Certified:
		return []chain.Statement{message.Certificate.Statement}
	case *Combined:
		var statements []chain.Statement
		for _, part := range message.Parts() {
			statements = append(statements, statementsIn(part)...)
		}
		return statements
	case *Votes:
		return []chain.Statement{message.Statement}
	}
	return nil
}

// heal lifts the filters with these words and receivers, or all, and sends on what they held.
func (c *cluster) heal(words []string, to stake.Set) {
	c.filters = slices.DeleteFunc(c.filters, func(f filter) bool {
		return len(words) == 0 || slices.Equal(f.words, words) && slices.Equal(f.to, to)
	})
	held := c.held
	c.held = nil
	for _, p := range held {
		c.post(p)
	}
}

// forge has a faulty validator send a message that its core never would.
func (c *cluster) forge(s step) {
	from := slices.Collect(c.group(s.options["from"]).All())[0]
	c.faulty.Add(from)
	var message Message
	if s.words[0] == "block" {
		message = &Validated{c.forgeBlock(s.words[1:])}
	} else {
		message = c.forgeVote(s, from)
	}
	for to := range c.group(s.options["to"]).All() {
		c.post(packet{from: from, to: to, message: message})
	}
}

// forgeBlock makes up "3.0 on 2.1", with the certificate of a committee that is wholly corrupt.
func (c *cluster) forgeBlock(name []string) *chain.Block {
	parent := c.blockNamed(name[2])
	block := c.Child(parent, resultsOf(parent.Hash()), chain.Hash{0xff})
	if _, err := fmt.Sscanf(name[0], "%d.%d", &block.Height, &block.Iteration); err != nil {
		c.Fatal(err)
	}
	block.Time = parent.Time
	if chain.IsClosing(block.Height) {
		block = &chain.Block{Header: parent.Closing(resultsOf(parent.Hash()))}
	}
	c.validate(block)
	c.blocks[blockName(block.Statement(chain.Propose))] = block
	return block
}

// validate gives a block the certificates of a committee and of ledger nodes that are wholly corrupt.
func (c *cluster) validate(block *chain.Block) {
	block.Validation, block.Check = c.Certify(c.ValidationFor(&block.Header)), nil
	if !chain.IsClosing(block.Height) {
		block.Check = c.Certify(block.Statement(chain.Check))
	}
}

// forgeVote signs "ratify 2.0" with the sender's key, whoever it names as the signer.
func (c *cluster) forgeVote(s step, from stake.Index) *Votes {
	words, rival := s.words, s.words[0] == "rival"
	if rival {
		words = words[1:]
	}
	kind := map[string]chain.Kind{"ratify": chain.Ratify, "attest": chain.Attest, "seal": chain.Seal}[words[0]]
	votes := &Votes{Statement: c.blockNamed(strings.Join(words[1:], " ")).Statement(kind)}
	if rival {
		votes.Statement.Block[0]++
	}
	for signer := range c.group(cmp.Or(s.options["as"], nameOf(from))).All() {
		votes.Ballots = append(votes.Ballots, Ballot{Signer: signer, Signature: c.Vote(votes.Statement, from).Signature})
	}
	return votes
}

func (c *cluster) blockNamed(name string) *chain.Block {
	if c.blocks[name] == nil {
		c.Fatalf("nobody has proposed %s", name)
	}
	return c.blocks[name]
}
