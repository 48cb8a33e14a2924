package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
)

// No row of a workload is a lock, or an instruction of a default. Those are judged by members' feeds, whoever has sent them.
// Feeds don't say in which order two members' outcomes of one time came. So a fact that changes at some time, such as a
// suspension, may or may not hold for the other outcomes of that time, and either answer passes.

var feedPromises = []struct {
	name, text string
	check      func(*feeds, *Tally)
}{
	{"lock-requests", "A request about a lock gets the outcome that the rules give.", (*feeds).checkLockRequests},
	{"lock-endings", "A lock moves on only by a request that has settled, and each of those moves it on.", (*feeds).checkLockSteps},
	{"orders", "Only a supervisor whose notice has run handles a default, and only of a suspended member.", (*feeds).checkOrders},
	{"freezes", "Nothing that is frozen moves but proceeds and a lock's ending, and nothing else is refused as frozen.", (*feeds).checkFreezes},
	{"close-outs", "A close-out ends all that its member had agreed to but locks, and nothing else.", (*feeds).checkCloseOuts},
	{"take-overs", "Only an account's successor takes it over, until its owner is reinstated.", (*feeds).checkTakeOvers},
}

// An outcome has the fields of a receipt's file, and block_ms.
type outcome map[string]any

func (o outcome) text(name string) string {
	text, _ := o[name].(string)
	return text
}

func (o outcome) is(name string, values ...string) bool { return slices.Contains(values, o.text(name)) }
func (o outcome) said() string                          { return cmp.Or(o.text("outcome"), o.text("step")) }
func (o outcome) name() string                          { return o.text("sender") + " " + o.text("ref") }

func (o outcome) account(side string) string {
	return o.text(side+"_member") + "/" + o.text(side+"_account")
}

// at is the time as of which the outcome counts.
func (o outcome) at() int64 {
	block, _ := o["block_ms"].(float64)
	return cmp.Or(o.time("as_of"), int64(block))
}

func (o outcome) time(name string) int64 {
	if at, err := time.Parse(time.RFC3339, o.text(name)); err == nil {
		return at.UnixMilli()
	}
	return 0
}

// isUntried reports whether an outcome comes before the rules of its kind.
func (o outcome) isUntried() bool {
	lacksRoom := o.said() == "too many open instructions" && o.is("kind", "RELEASE", "MODIFY", "CANCEL", "START_PAYMENT", "UNLOCK") // A hold needs none.
	return lacksRoom || slices.Contains([]string{"awaiting its turn", "awaiting approval", expired}, o.said())
}

func (o outcome) String() string {
	return fmt.Sprintf("%s %q of member %s was %s at height %v", o.text("kind"), o.text("ref"), o.text("sender"), o.said(), o["height"])
}

// A fact is a property of something, such as {"suspended", "2"} or {"frozen", "2/HOUSE"}.
type fact struct{ property, of string }

type turn struct {
	at    int64
	holds bool
}

type feeds struct {
	roles genesis.Roles
	// beganWithNewDefaults says that the chain has always had protocol version 5's freezes and close-outs. The feeds don't show
	// an upgrade, so otherwise either rule may hold.
	beganWithNewDefaults bool
	// outcomes has each once, in order of time, and byName those of each instruction.
	outcomes []outcome
	byName   map[string][]outcome
	changes  map[fact][]turn
	locks    []*lock
}

// CheckFeeds judges locks and defaults. The input has a JSON object for each member, with its whole feed as "outcomes". It
// must have every supervisor, every issuer that repays, and every member that a lock or a default concerns.
func CheckFeeds(file *genesis.File, input io.Reader) (*Findings, error) {
	f := &feeds{roles: file.Roles, beganWithNewDefaults: file.Version.Number() >= genesis.Version5, byName: map[string][]outcome{}, changes: map[fact][]turn{}}
	if err := f.read(input); err != nil {
		return nil, err
	}
	for _, member := range file.Roles.Supervisors {
		f.set(fact{"named", strconv.FormatUint(member, 10)}, 0, true)
	}
	for _, o := range f.outcomes {
		f.byName[o.name()] = append(f.byName[o.name()], o)
		f.noteOrder(o)
	}
	f.findLocks()
	findings := &Findings{}
	for _, promise := range feedPromises {
		var tally Tally
		promise.check(f, &tally)
		findings.Verdicts = append(findings.Verdicts, Verdict{promise.name, Safety, promise.text, tally.result(), tally})
	}
	return findings, nil
}

// read takes an outcome that several parties have only from the first. One feed may have the same outcome twice.
func (f *feeds) read(input io.Reader) error {
	taken := map[string]int{}
	for decoder := json.NewDecoder(input); ; {
		var feed struct{ Outcomes []outcome }
		if err := decoder.Decode(&feed); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		seen := map[string]int{}
		for _, o := range feed.Outcomes {
			delete(o, "number")
			key := fmt.Sprint(map[string]any(o))
			if seen[key]++; seen[key] > taken[key] {
				f.outcomes, taken[key] = append(f.outcomes, o), seen[key]
			}
		}
	}
	slices.SortStableFunc(f.outcomes, func(a, b outcome) int { return cmp.Compare(a.at(), b.at()) })
	return nil
}

// set is called in order of time for each fact.
func (f *feeds) set(which fact, at int64, holds bool) {
	f.changes[which] = append(f.changes[which], turn{at, holds})
}

// knows returns whether a fact held just before a time, and whether it may have been otherwise at that time.
func (f *feeds) knows(which fact, at int64) (held, isInDoubt bool) {
	for _, c := range f.changes[which] {
		if c.at < at {
			held = c.holds
		} else if c.at == at && c.holds != held {
			return held, true
		}
	}
	return held, false
}

// A rule gives an outcome. It asks whether each fact holds that it goes by.
type rule func(is func(property, of string) bool) string

// possible returns what a rule gives at some time, for each way that the facts may have been.
func (f *feeds) possible(at int64, gives rule) (outcomes []string) {
	var doubts []fact
	for guesses := 0; guesses < 1<<len(doubts); guesses++ {
		outcomes = append(outcomes, gives(func(property, of string) bool {
			which := fact{property, of}
			held, isInDoubt := f.knows(which, at)
			if isInDoubt && !slices.Contains(doubts, which) {
				doubts = append(doubts, which)
			}
			return held != (isInDoubt && guesses>>slices.Index(doubts, which)&1 == 1)
		}))
	}
	slices.Sort(outcomes)
	return slices.Compact(outcomes)
}

// judge holds an outcome against a rule. given is what it says, in the rule's words.
func (f *feeds) judge(t *Tally, o outcome, given string, gives rule) {
	if allowed := f.possible(o.at(), gives); t.fails(!slices.Contains(allowed, given)) {
		t.example("%v, but the rules give %q", o, allowed)
	}
}

func when(holds bool, outcome string) string {
	if holds {
		return outcome
	}
	return ""
}
