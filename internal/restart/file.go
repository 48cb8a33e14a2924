package restart

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/rule"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// A File is a restart as it goes from operator to operator, and then to the nodes.
type File struct {
	// Handovers lead from the genesis to the restart, which is the last.
	Handovers []*epoch.Handover
	Ancestry  *Ancestry
	// SignAfter is when the desks' time to show receipts ends.
	SignAfter time.Time
	// Barred is the drafter's word, so each node that has a ledger checks it again.
	Barred epoch.BarredOperators
}

const fileFormat = "tidewater restart 1"

type restartFile struct {
	Format    string          `json:"format"`
	ChainID   genesis.Hash    `json:"chain_id"`
	SignAfter int64           `json:"sign_after_ms"`
	Handovers []genesis.Bytes `json:"handovers"`
	Ancestry  genesis.Bytes   `json:"ancestry"`
	Barred    genesis.Bytes   `json:"barred,omitempty"`
}

// Restart returns the last handover.
func (f *File) Restart() *epoch.Handover { return f.Handovers[len(f.Handovers)-1] }

// Marshal returns the file's text.
func (f *File) Marshal(chainID chain.Hash) []byte {
	file := restartFile{Format: fileFormat, ChainID: chainID, SignAfter: f.SignAfter.UnixMilli(), Ancestry: f.Ancestry.append(nil)}
	for _, handover := range f.Handovers {
		file.Handovers = append(file.Handovers, handover.Append(nil))
	}
	if len(f.Barred) > 0 {
		file.Barred = f.Barred.Append(nil)
	}
	return marshal(file)
}

// ParseFile reads what Marshal wrote. It checks no signature.
func ParseFile(text []byte, chainID chain.Hash) (*File, error) {
	var file restartFile
	if err := strictjson.Unmarshal(text, &file); err != nil || file.Format != fileFormat {
		return nil, errors.Join(errors.New(`not a file that "tidewater restart draft" has written`), err)
	}
	if file.ChainID != chainID {
		return nil, fmt.Errorf("it is of another chain than %v", chainID)
	}
	ancestry, err := decodeAncestry(file.Ancestry)
	if err != nil {
		return nil, fmt.Errorf("ancestry: %w", err)
	}
	parsed := &File{Ancestry: ancestry, SignAfter: time.UnixMilli(file.SignAfter)}
	if r := wire.NewReader(file.Barred); r.Remaining() > 0 {
		if parsed.Barred = epoch.ReadBarredOperators(r); r.Finish() != nil {
			return nil, fmt.Errorf("barred: %w", r.Finish())
		}
	}
	for i, encoded := range file.Handovers {
		handover, err := epoch.DecodeHandover(encoded)
		if err != nil {
			return nil, fmt.Errorf("handovers[%d]: %w", i, err)
		}
		parsed.Handovers = append(parsed.Handovers, handover)
	}
	if len(parsed.Handovers) == 0 || parsed.Restart().Change.Restart == nil {
		return nil, errors.New("its last handover is no restart")
	}
	return parsed, nil
}

// Check verifies all of the file but the operators' signatures. It returns the epoch that the restart replaces, and the one
// that it makes. origin must know only the genesis, and stays so.
func (f *File) Check(origin *epoch.History) (from, next *epoch.Epoch, err error) {
	history, err := follow(origin, f.Handovers[:len(f.Handovers)-1])
	if err != nil {
		return nil, nil, err
	}
	from = history.Latest()
	if next, _, err = from.Restart(history.Scheme(), f.Restart().Change); err != nil {
		return nil, nil, err
	}
	if err := f.Ancestry.verify(f.Restart().Change.Restart, history); err != nil {
		return nil, nil, fmt.Errorf("its base is not proven: %w", err)
	}
	return from, next, history.VerifyUnsigned(f.Restart())
}

// follow returns a history that has gone from the origin through a list of handovers.
func follow(origin *epoch.History, handovers []*epoch.Handover) (*epoch.History, error) {
	history := origin.Fork()
	for _, handover := range handovers {
		if err := history.Take(handover); err != nil {
			return nil, err
		}
	}
	return history, nil
}

// Describe says all that a restart does, a line for each thing. It is what operators read before they sign.
func Describe(restart *epoch.Handover, from, next *epoch.Epoch) (lines []string) {
	say := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	terms, base := restart.Change.Restart, &restart.Header
	say("Restart %v replaces epoch %d with epoch %d.", next.ID, from.Number, next.Number)
	say("It goes on from block %v of height %d, dated %s.", base.Hash(), base.Height, time.UnixMilli(int64(base.Time)).UTC().Format(time.RFC3339))
	if base.Parent == from.Chain {
		say("That is the chain's start, so it keeps no block at all. No file shows that there has been a receipt.")
	}
	if len(terms.Kept) > 0 {
		say("It gives up any other chain that has parted from this one after height %d.", terms.Common())
	}
	if !terms.IsTraced() && terms.Common() > 0 {
		say("It can't tell the chains apart up to height %d, so no verifier will pass a receipt from there until its party has asked for it again.", terms.Common())
	}
	for _, lost := range terms.Lost {
		if lost.Block != (chain.Hash{}) {
			say("It declares block %v of height %d lost, with its receipts.", lost.Block, lost.Height)
		}
	}
	if from.TrustIn(terms).OperatorsAlone && rule.ALossHoldsBackDueTimes.HoldsIn(from.Version) {
		say("Open trades, payouts and notices are put off until %.0f minutes after the chain moves. Any that gives up before then lapses, and sweeps skip their cut-offs.", epoch.RenewalTime.Minutes())
	}
	last, _ := from.LastBefore(terms) // next was made from it.
	if last != from {
		say("It keeps the validators of epoch %d, with their keys, stakes and addresses, and its approved relays and builds. The operators of that epoch sign it.", last.Number)
	}
	if last != from && !haveSameRules(next, last) {
		say("It undoes an upgrade: the chain goes back from protocol version %d and the parameters of epoch %d, to version %d and those of its base. Upgrade again before desks send.", last.Version, last.Number, next.Version)
	}
	if from.TrustIn(terms).OperatorsAlone && rule.ALossHoldsBackDueTimes.HoldsIn(last.Version) && !rule.ALossHoldsBackDueTimes.HoldsIn(from.Version) {
		say("In that version nothing is put off: trades settle as soon as they are due, though their holds may be lost. Tell the members so.")
	}
	if base.Next.Epoch() < from.Restarted {
		say("Its base is older than the last restart. If the operators have changed since, see that enough of them were not suspended then, and still have their keys of that time. Otherwise nobody can govern afterwards.")
	}
	if !haveSameOperators(from, last) {
		say("The members %v will be the operators again, with their keys of epoch %d.", next.OperatorMembers(), from.Number)
	}
	for _, step := range restart.Change.Steps() {
		for _, line := range step.Describe(last) {
			say("It will %s.", line)
		}
	}
	if len(terms.Stakes) > 0 && rule.RestartsOverruleStakes.HoldsIn(next.Version) {
		say("It withdraws the whole of any waiting set-stake that names one of those validators.")
	} else if len(terms.Stakes) > 0 {
		say("In protocol version %d, a set-stake that is still waiting is made after the restart, over these stakes.", next.Version)
	}
	if ousted := from.OustedBy(next); len(ousted) > 0 {
		say("The validators %v stop being canaries. They must run an approved build, or the chain may stay stalled.", ousted)
	}
	if count := len(terms.Nonces); count > 0 {
		say("Validators that have lost their signing records, and will vote again: %d.", count)
	}
	return append(lines, from.TrustIn(terms).String())
}
