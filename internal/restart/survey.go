package restart

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A Survey gathers what is proven about the end of a chain, or of several if it has forked.
type Survey struct {
	origin  *epoch.History
	sources []*source
	// headers and changes are by hash, so they need no trust.
	headers map[chain.Hash]chain.Header
	changes map[chain.Hash]*epoch.Change
	lines   map[chain.Hash]*epoch.History
	// ledgers are the sources from which the last draft's base is reached.
	ledgers []*source
}

// A source is a validator's report, or a desk's receipt with the desk's handovers.
type source struct {
	*Report
	name      string
	isReceipt bool
	// isOutdated is set if an earlier restart has ended its halt, and hasOldKey if its Halt is by a key that is replaced.
	isOutdated, hasOldKey bool
	// history has the source's own handovers, and is nil until the source is checked.
	history *epoch.History
	claims  []claim
	// certificates are those behind its claims. provesFork is set if its Fork has been verified.
	certificates []*chain.Certificate
	provesFork   bool
	// unchecked are the blocks that it shows by a table which no source has. A running change is on disk only in ledgers.
	unchecked []epoch.LostBlock
}

// A claim is a block that a certificate or a proof shows to be ratified.
type claim struct {
	chain.Statement
	// isIrrevocable is set if the block is sealed or final.
	isIrrevocable bool
}

// NewSurvey starts from a history that knows only the genesis.
func NewSurvey(origin *epoch.History) *Survey {
	first := origin.First().Origin
	return &Survey{
		origin: origin, headers: map[chain.Hash]chain.Header{first.Hash(): first.Header},
		changes: map[chain.Hash]*epoch.Change{}, lines: map[chain.Hash]*epoch.History{},
	}
}

// AddReport adds a validator's report. The name is for messages, and for Options.Keep.
func (s *Survey) AddReport(name string, report *Report) {
	s.sources = append(s.sources, &source{Report: report, name: name})
	if change := report.Change; change != nil {
		s.changes[change.Hash()] = change
	}
}

// AddReceipt adds the proof of finality in a desk's receipt. The handovers are those that the desk knows.
func (s *Survey) AddReceipt(name string, proof *chain.Finality, handovers []*epoch.Handover) {
	s.sources = append(s.sources, &source{Report: &Report{Proofs: []*chain.Finality{proof}, Handovers: handovers}, name: name, isReceipt: true})
}

// check verifies every source. One that is false fails the survey, so that a person decides to leave it out.
func (s *Survey) check() error {
	for _, each := range s.sources {
		if err := s.findLine(each); err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
	}
	for _, each := range s.sources {
		if err := s.gather(each); err != nil {
			return fmt.Errorf("%s: %w", each.name, err)
		}
	}
	return nil
}

// findLine gives a source the history of its own chain. A node that has halted for a fork may have the other chain's handovers too.
func (s *Survey) findLine(of *source) (err error) {
	for count := len(of.Handovers); ; count-- {
		if of.history, err = s.lineOf(of.Handovers[:count]); err != nil || of.Fork == nil || count == 0 {
			return err
		}
		network := of.history.First()
		if (of.Tip == nil || !isOutOfTerm(network.VerifyCertificate(of.Tip))) &&
			!slices.ContainsFunc(of.Proofs, func(proof *chain.Finality) bool { return isOutOfTerm(proof.Verify(network)) }) {
			return nil
		}
	}
}

func isOutOfTerm(err error) bool {
	return errors.Is(err, chain.ErrOutOfTerm) && !errors.Is(err, chain.ErrGivenUp)
}

// lineOf checks a list of handovers, unless it has checked the same before, and returns their history.
func (s *Survey) lineOf(handovers []*epoch.Handover) (*epoch.History, error) {
	name := sha256.Sum256(appendList(nil, handovers, func(each *epoch.Handover, out []byte) []byte {
		id := each.Change.Hash()
		return append(out, id[:]...)
	}))
	if known := s.lines[name]; known != nil {
		return known, nil
	}
	history, err := follow(s.origin, handovers)
	if err != nil {
		return nil, err
	}
	for _, change := range s.changes {
		_ = history.Propose(change) // It may be a change to another epoch.
	}
	s.lines[name] = history
	return history, nil
}

func (s *Survey) gather(from *source) error {
	all, _ := s.lineOf(from.Handovers) // findLine has checked them.
	from.claims, from.certificates, from.unchecked = nil, nil, nil
	for _, handover := range all.Handovers(0, math.MaxInt) {
		s.note(handover.Header)
		from.show(handover.Seal)
	}
	for _, proof := range from.Proofs {
		if err := s.verify(from, proof.Verify); err != nil {
			if errors.Is(err, chain.ErrGivenUp) { // An earlier restart has declared that.
				continue
			}
			if header := proof.Header(); errors.Is(err, chain.ErrUnknownElectorate) && !from.isReceipt && header.Hash() != from.ledgerHash() {
				s.note(proof.Headers...)
				from.unchecked = append(from.unchecked, epoch.LostBlock{Height: header.Height, Block: header.Hash()})
				continue
			}
			return fmt.Errorf("its proof of height %d: %w", proof.Header().Height, err)
		}
		s.note(proof.Headers...)
		from.claims = append(from.claims, claim{proof.Header().Statement(chain.Seal), true})
		from.show(proof.Seal, proof.Latest())
	}
	if tip := from.Tip; tip != nil {
		switch err := s.verify(from, func(network *chain.Network) error { return network.VerifyCertificate(tip) }); {
		case errors.Is(err, chain.ErrUnknownElectorate):
			from.unchecked = append(from.unchecked, epoch.LostBlock{Height: tip.Height, Block: tip.Block})
		case err != nil || !tip.Kind.ShowsRatified():
			return errors.Join(fmt.Errorf("its tip, of height %d, is not proven", tip.Height), err)
		default:
			from.show(tip)
		}
	}
	// A node keeps the proof of a fork even if it can no longer check it.
	if fork := from.Fork; fork != nil && (fork.Verify(all.First()) == nil || s.verify(from, fork.Verify) == nil) {
		s.note(fork.Between...)
		from.show(fork.Lower, fork.Higher)
		from.provesFork = true
	}
	for _, block := range from.Blocks {
		s.note(block.Header)
	}
	s.note(from.Ledger...)
	if last := from.ledgerHash(); len(from.Ledger) > 0 && last != s.origin.First().Origin.Hash() &&
		!slices.ContainsFunc(from.Proofs, func(proof *chain.Finality) bool { return proof.Header().Hash() == last }) {
		return errors.New("it has no proof of its ledger's last block")
	}
	return nil
}

// show adds the claims of certificates that have been verified.
func (s *source) show(certificates ...*chain.Certificate) {
	for _, certificate := range certificates {
		s.claims, s.certificates = append(s.claims, claim{certificate.Statement, certificate.Kind == chain.Seal}), append(s.certificates, certificate)
	}
}

func (s *source) ledgerHash() chain.Hash {
	if len(s.Ledger) == 0 {
		return chain.Hash{}
	}
	return s.Ledger[len(s.Ledger)-1].Hash()
}

// verify makes a check with a source's own handovers. If that fails it tries the others', since the source may have lost some.
func (s *Survey) verify(from *source, check func(*chain.Network) error) error {
	err, tried := check(from.history.First()), map[*epoch.History]bool{from.history: true}
	for _, other := range s.sources {
		if err == nil || errors.Is(err, chain.ErrGivenUp) {
			break
		}
		if !tried[other.history] && check(other.history.First()) == nil {
			return nil
		}
		tried[other.history] = true
	}
	return err
}

func (s *Survey) note(headers ...chain.Header) {
	for _, header := range headers {
		s.headers[header.Hash()] = header
	}
}

// ancestry returns a block's header and those of its ancestors, highest first, as far as they are known.
func (s *Survey) ancestry(block chain.Hash) (headers []chain.Header) {
	for header, known := s.headers[block]; known; header, known = s.headers[header.Parent] {
		headers = append(headers, header)
	}
	return headers
}
