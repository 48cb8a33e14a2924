package restart

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

// Options are the operators' choices.
type Options struct {
	// Keep names the report whose chain is to be kept. It is needed only after a fork.
	Keep string
	// DeclareLoss lets the restart give up blocks that may have receipts.
	DeclareLoss bool
	// Stakes are new stakes, by validators' names or numbers. RetireAbsent takes the stake of any other that has given no report.
	Stakes       map[string]uint64
	RetireAbsent bool
	Now          time.Time
}

// Why there is no draft. The error says more.
var (
	ErrForked   = errors.New("the chain has forked")
	ErrTooShort = errors.New("the reports don't reach back to the fork")
	ErrLoss     = errors.New("receipts would be lost")
	ErrNoQuorum = errors.New("the new table could not go on")
)

// Draft returns the handovers up to a restart that no operator has signed yet, and what that gives up.
func (s *Survey) Draft(options Options) (handovers []*epoch.Handover, losses []Loss, err error) {
	if err := s.check(); err != nil {
		return nil, nil, err
	}
	history, keep, err := s.chooseHistory(options.Keep)
	if err != nil {
		return nil, nil, err
	}
	s.markOutdated(history)
	base, ledgers, err := s.chooseBase(history.First(), keep)
	if err != nil {
		return nil, nil, err
	}
	terms := &epoch.Restart{Time: uint64(options.Now.UnixMilli()), Base: *base}
	if losses, err = s.declare(terms, history.First(), options); err != nil {
		return nil, losses, err
	}
	if handovers, terms.Started, err = s.handoversTo(base, history); err != nil {
		return nil, nil, err
	}
	whole := history
	if history, err = follow(s.origin, handovers); err != nil {
		return nil, nil, err
	}
	from := history.Latest()
	if later := whole.Handovers(from.Number, math.MaxInt); trustsOthers(from, whole.Latest()) || !haveSameRules(from, whole.Latest()) || mayBeUndoneAgain(later, len(options.Stakes) > 0 || options.RetireAbsent) {
		terms.Dropped = later
	}
	s.ledgers = ledgers
	restart := epoch.NewRestart(s.nextNumber(base), history.Latest().ID, terms)
	s.addHalts(terms, history)
	if err := s.setStakes(restart.Change, history.Latest(), options); err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(history.VerifyUnsigned(restart), history.Recall(restart)); err != nil {
		return nil, nil, err
	}
	if _, err := epoch.DecodeHandover(restart.Append(nil)); err != nil {
		return nil, nil, fmt.Errorf("with %d kept blocks and %d later handovers it is too large: find a newer ledger, or halt with fewer --heights: %w", len(terms.Kept), len(terms.Dropped), err)
	}
	return append(handovers, restart), losses, s.checkTable(history, ledgers)
}

// Barred returns the operators who are barred by the ledgers from which the last draft goes on.
func (s *Survey) Barred() (barred epoch.BarredOperators) {
	for _, ledger := range s.ledgers {
		barred = append(barred, slices.DeleteFunc(slices.Clone(ledger.Barred), func(each epoch.BarredOperator) bool { return slices.Contains(barred, each) })...)
	}
	return barred
}

// trustsOthers reports whether a later epoch has other operators, builds or approved relays, or validators that differ in more
// than the size of their stakes.
func trustsOthers(from, later *epoch.Epoch) bool {
	isSame := func(a, b epoch.Validator) bool {
		return a.VoteKey == b.VoteKey && a.NetworkKey == b.NetworkKey && a.Addresses == b.Addresses && a.Convicted == b.Convicted && (a.Stake == 0) == (b.Stake == 0)
	}
	return !haveSameOperators(from, later) || from.Builds.Serial != later.Builds.Serial || !slices.Equal(from.ApprovedRelays, later.ApprovedRelays) ||
		!slices.EqualFunc(from.Validators, later.Validators, isSame)
}

// mayBeUndoneAgain reports whether some handovers set the relays, or set stakes that they or the restart itself set again. The first
// such amendment may still wait at the base, and must not be made again over a later word, even if the two ends are alike.
func mayBeUndoneAgain(later []*epoch.Handover, restartSetsStakes bool) bool {
	hasSetStakes := restartSetsStakes
	for _, handover := range later {
		for _, amendment := range handover.Change.Amendments {
			_, setsRelays := amendment.Terms.(*epoch.SetRelays)
			_, setsStakes := amendment.Terms.(*epoch.SetStakes)
			if setsRelays || setsStakes && hasSetStakes {
				return true
			}
			hasSetStakes = hasSetStakes || setsStakes
		}
	}
	return false
}

// markOutdated finds the reports that don't show their validators to be waiting for this restart.
func (s *Survey) markOutdated(history *epoch.History) {
	latest := history.Latest()
	for _, each := range s.sources {
		each.isOutdated = each.Halt != nil && each.Halt.Epoch < latest.Restarted || slices.ContainsFunc(history.Restarts(), func(earlier *epoch.Handover) bool {
			return each.Nonce != chain.Nonce{} && slices.Contains(earlier.Change.Restart.Nonces, each.Nonce)
		})
		row, found := rowOf(latest, each.Key)
		each.hasOldKey = found && each.Halt != nil && latest.Validators[row].VoteKey != each.Key
	}
}

// Doubts says, a line for each, which reports of the last draft may be of validators that have since been lost.
func (s *Survey) Doubts() (lines []string) {
	for _, each := range s.sources {
		if each.isOutdated {
			lines = append(lines, each.name+" is from before the last restart, so its validator counts as absent. If that survives, let it learn of that restart, and halt it again.")
		} else if each.hasOldKey {
			lines = append(lines, each.name+" is from before its validator replaced its keys. Leave it out, unless you know that validator to be running.")
		}
	}
	return lines
}

// haveSameRules is false across an upgrade. A restart can't keep one, but carries it, so that its signers are told.
func haveSameRules(a, b *epoch.Epoch) bool {
	return a.Version == b.Version && a.Parameters == b.Parameters
}

func haveSameOperators(a, b *epoch.Epoch) bool {
	return a.Threshold == b.Threshold && slices.Equal(a.Operators, b.Operators)
}

// chooseHistory returns the handovers of the chain to keep. Those of all sources must lie on one line, unless a report is named.
func (s *Survey) chooseHistory(name string) (history *epoch.History, keep *source, err error) {
	sources := slices.SortedStableFunc(slices.Values(s.sources), func(a, b *source) int { return cmp.Compare(b.history.Latest().Number, a.history.Latest().Number) })
	if len(sources) == 0 {
		return nil, nil, errors.New("there is no report")
	}
	if name != "" {
		place := slices.IndexFunc(sources, func(each *source) bool { return each.name == name && len(each.Ledger) > 0 })
		if place < 0 {
			return nil, nil, fmt.Errorf("%s is not among the reports, or has no ledger", name)
		}
		keep = sources[place]
		for _, each := range slices.Concat([]*source{keep}, sources) { // It may have lost its own handovers.
			if len(keep.Proofs) == 0 || keep.Proofs[len(keep.Proofs)-1].Verify(each.history.First()) == nil {
				return each.history, keep, nil
			}
		}
	}
	history = sources[0].history
	for _, other := range sources {
		if latest := other.history.Latest(); !history.Knows(latest.ID) && latest.Number > history.Latest().Restarted {
			return nil, nil, fmt.Errorf("%w: %s and %s have rival handovers", ErrForked, sources[0].name, other.name)
		}
	}
	return history, nil, nil
}

// declare names in a restart what its base gives up, and the blocks that tell its chain from that.
func (s *Survey) declare(terms *epoch.Restart, network *chain.Network, options Options) ([]Loss, error) {
	kept := line(s.ancestry(terms.Base.Hash()))
	losses, common := s.losses(network, kept)
	if rival := slices.IndexFunc(losses, func(loss Loss) bool { return loss.IsRival }); rival >= 0 && options.Keep == "" {
		return losses, fmt.Errorf("%w: %v, conflicts with block %v of height %d", ErrForked, losses[rival], terms.Base.Hash(), terms.Base.Height)
	}
	if slices.ContainsFunc(losses, func(loss Loss) bool { return loss.IsRival }) && !s.singlesOut(options.Keep, kept, common) {
		return losses, fmt.Errorf("%w: the ledger of %s ends before the chains parted, after height %d", ErrForked, options.Keep, common)
	}
	if len(losses) > 0 && !options.DeclareLoss {
		return losses, fmt.Errorf("%w: the best block that the survivors can go on from is of height %d", ErrLoss, terms.Base.Height)
	}
	if lowest := kept[len(kept)-1].Height; lowest > network.Origin.Height+1 &&
		(options.Keep != "" && common < lowest && s.partsBelow(network, kept) || s.forksBelow(network, lowest) || s.mayReachFurther(kept, losses)) {
		return losses, fmt.Errorf("%w: the chains may have parted below height %d", ErrTooShort, lowest)
	}
	if terms.Base.Height > common+1+epoch.MaxKept {
		return losses, fmt.Errorf("the chains parted over %d heights before the base", epoch.MaxKept)
	}
	for height := common + 1; height < terms.Base.Height; height++ {
		hash, _ := kept.at(height)
		terms.Kept = append(terms.Kept, hash)
	}
	if len(losses) > 0 && (common <= network.Origin.Height || !slices.ContainsFunc(losses, func(loss Loss) bool { return !loss.isTraced })) {
		terms.Lost = append(terms.Lost, terms.TracedMark())
	}
	for _, loss := range losses[:min(len(losses), epoch.MaxLost-len(terms.Lost))] {
		terms.Lost = append(terms.Lost, loss.LostBlock)
	}
	return losses, nil
}

// singlesOut reports whether a source shows a block that only the kept chain has.
func (s *Survey) singlesOut(name string, kept line, common uint64) bool {
	return slices.ContainsFunc(s.sources, func(each *source) bool {
		return each.name == name && slices.ContainsFunc(each.claims, func(c claim) bool {
			meeting, isKnown, differs := s.meets(kept, c.Height, c.Block)
			return isKnown && !differs && meeting > common
		})
	})
}

// partsBelow reports whether some ledger's chain is not known to meet the line, though it reaches as low as that does.
func (s *Survey) partsBelow(network *chain.Network, kept line) bool {
	return slices.ContainsFunc(s.sources, func(each *source) bool {
		if len(each.Ledger) == 0 || !network.Keeps(&each.Ledger[len(each.Ledger)-1]) {
			return false
		}
		_, isKnown, differs := s.meets(kept, each.Ledger[len(each.Ledger)-1].Height, each.ledgerHash())
		return differs && !isKnown
	})
}

// forksBelow reports whether a source proves a fork below a height, which no restart has ended.
func (s *Survey) forksBelow(network *chain.Network, height uint64) bool {
	return slices.ContainsFunc(s.sources, func(each *source) bool {
		return each.provesFork && each.Fork.Lower.Height < height && !each.Fork.IsResolved(network)
	})
}

// mayReachFurther reports whether the line could be longer, and has to be, since nothing shows where a rival has left it.
func (s *Survey) mayReachFurther(kept line, losses []Loss) bool {
	isRival := func(loss Loss) bool { return loss.IsRival }
	if !slices.ContainsFunc(losses, isRival) || len(kept) >= epoch.MaxKept ||
		slices.ContainsFunc(losses, func(loss Loss) bool { return loss.IsRival && loss.isTraced }) {
		return false
	}
	for _, header := range slices.Backward(kept) { // The ledger that is listed furthest back decides.
		if longest := slices.IndexFunc(s.sources, func(each *source) bool { return len(each.Ledger) > 0 && each.Ledger[0] == header }); longest >= 0 {
			return s.sources[longest].MayHaveOlder
		}
	}
	return false
}

// handoversTo returns the handovers of the base's chain, and the change that is running at the base without one.
func (s *Survey) handoversTo(base *chain.Header, history *epoch.History) (handovers []*epoch.Handover, started *epoch.Change, _ error) {
	handovers = history.Handovers(0, math.MaxInt)
	for len(handovers) > 0 {
		last := handovers[len(handovers)-1]
		if last.Change.Restart != nil || last.Header.Electorate <= base.Next && last.Header.Height <= base.Height+1 {
			break
		}
		handovers, s.changes[last.Change.Hash()] = handovers[:len(handovers)-1], last.Change
	}
	if !base.Next.IsJoint() || len(handovers) > 0 && handovers[len(handovers)-1].Change.Number >= base.Next.Epoch() {
		return handovers, nil, nil
	}
	if started = s.changes[base.Results.Change]; started == nil {
		return nil, nil, fmt.Errorf("change %d is running at the base, and no report has it", base.Next.Epoch())
	}
	return handovers, started, nil
}

// Margin is the least by which the number of a drafted restart is above those of all known epochs.
const Margin = 100

// nextNumber returns the number of the restart's epoch. It is well above any that a lost part of the chain is likely to have
// used, so that no electorate has two meanings.
func (s *Survey) nextNumber(base *chain.Header) uint32 {
	const step = 1000
	var highest uint32
	for _, each := range s.sources {
		highest = max(highest, each.history.Latest().Number)
	}
	if proposed := s.changes[base.Results.Change]; proposed != nil {
		highest = max(highest, proposed.Number)
	}
	return ((highest+Margin)/step + 1) * step
}

// addHalts adds the Halts that count, and the nonces. The history ends with the epoch that the restart replaces.
func (s *Survey) addHalts(terms *epoch.Restart, history *epoch.History) {
	from, keys := history.Latest(), history.Current().Keys
	var counted stake.Set
	var order []epoch.Halt
	signers, signatures := map[epoch.Halt]stake.Set{}, map[epoch.Halt][]bls.Signature{}
	for _, each := range s.sources {
		if each.Nonce != (chain.Nonce{}) && !each.isOutdated && !slices.Contains(terms.Nonces, each.Nonce) {
			terms.Nonces = append(terms.Nonces, each.Nonce)
		}
		signer, found := rowOf(from, each.Key)
		if !found || each.Halt == nil || counted.Has(signer) || !each.Halt.Counts(from, &terms.Base) ||
			!keys.VerifyEach([]uint32{uint32(signer)}, each.Halt.Message(from.Chain), []bls.Signature{each.Signature}) {
			continue
		}
		group := signers[*each.Halt]
		if group == nil {
			order = append(order, *each.Halt)
		}
		counted.Add(signer)
		group.Add(signer)
		signers[*each.Halt], signatures[*each.Halt] = group, append(signatures[*each.Halt], each.Signature)
	}
	for _, halt := range order {
		sum, _ := keys.Add(signatures[halt]) // Each has been verified.
		terms.Halts = append(terms.Halts, epoch.Halts{Halt: halt, Signers: signers[halt], Sum: sum})
	}
}

func rowOf(table *epoch.Epoch, key bls.PublicKey) (stake.Index, bool) {
	index := slices.IndexFunc(table.Validators, func(row epoch.Validator) bool { return row.VoteKey == key || row.Had(key) })
	return stake.Index(index), index >= 0
}

// reporters returns the validators of a table that are among some sources.
func reporters(table *epoch.Epoch, sources []*source) (present stake.Set) {
	for _, each := range sources {
		if index, found := rowOf(table, each.Key); found && !each.isReceipt && !each.isOutdated {
			present.Add(index)
		}
	}
	return present
}

func (s *Survey) setStakes(change *epoch.Change, from *epoch.Epoch, options Options) error {
	table, _, err := from.Restart(nil, change)
	if err != nil {
		return err
	}
	present, named := reporters(table, s.sources), map[int]uint64{}
	for _, name := range slices.Sorted(maps.Keys(options.Stakes)) {
		index, err := rowCalled(table, name)
		if _, isRepeated := named[index]; err != nil || isRepeated {
			return cmp.Or(err, fmt.Errorf("validator %d is named twice", index))
		}
		named[index] = options.Stakes[name]
	}
	for index, row := range table.Validators {
		amount, isNamed := named[index]
		if !isNamed && (!options.RetireAbsent || present.Has(stake.Index(index))) {
			amount = row.Stake
		}
		if amount != row.Stake || isNamed { // One that is named stands against a waiting amendment.
			change.Restart.Stakes = append(change.Restart.Stakes, epoch.Stake{Validator: stake.Index(index), Amount: amount})
		}
	}
	return nil
}

// rowCalled finds a validator by its name, or else by its number. One that was retired and added again has two rows of one name.
func rowCalled(table *epoch.Epoch, name string) (int, error) {
	var rows []int
	for index, row := range table.Validators {
		if row.Name == name {
			rows = append(rows, index)
		}
	}
	if len(rows) == 1 {
		return rows[0], nil
	} else if len(rows) > 1 {
		return 0, fmt.Errorf("the validators %v are all called %s: give the number of the one that you mean", rows, name)
	}
	if number, err := strconv.Atoi(name); err == nil && number >= 0 && number < len(table.Validators) {
		return number, nil
	}
	return 0, fmt.Errorf("no validator is called %s", name)
}

// checkTable makes sure that those who have reported can go on by themselves. The history has the restart.
func (s *Survey) checkTable(history *epoch.History, ledgers []*source) error {
	table, network := history.Latest(), history.Current()
	present := reporters(table, s.sources)
	var relays stake.Set
	for relay := range present.Shared(stake.SetOf(network.Relays()...)) {
		relays.Add(relay)
	}
	share := func(of stake.Set) float64 {
		return 100 * float64(stake.Weigh(network.Table, of).New) / float64(network.Table.Total())
	}
	switch {
	case !network.Certifies(chain.Statement{Kind: chain.Seal, Electorate: network.Electorate}, present):
		return fmt.Errorf("%w: those who have reported would hold %.1f%% of its stake, and need over two-thirds", ErrNoQuorum, share(present))
	case !network.Certifies(chain.Statement{Kind: chain.Check, Electorate: network.Electorate}, relays):
		return fmt.Errorf("%w: the relays that have reported would hold %.1f%% of its stake, which is too little to vouch for a block", ErrNoQuorum, share(relays))
	case !slices.ContainsFunc(slices.Collect(reporters(table, ledgers).All()), network.IsRelay):
		return fmt.Errorf("%w: %s has the best ledger, and would not be a relay: give it more stake, or copy its ledger to a relay", ErrNoQuorum, ledgers[0].name)
	}
	return nil
}
