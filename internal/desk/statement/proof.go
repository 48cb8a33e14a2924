package statement

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/strictjson"
	"github.com/tidewater-clearing/tidewater/receipt"
)

const fileFormat = "tidewater account statement 2"

// A proof is all that a statement was worked out from.
type proof struct {
	Books struct {
		Finality genesis.Bytes `json:"finality"`
		Proof    genesis.Bytes `json:"proof"`
		Contents genesis.Bytes `json:"contents"`
	} `json:"books"`
	Pages []savedPage `json:"pages"`

	chain genesis.Hash
}

type savedPage struct {
	Finality genesis.Bytes `json:"finality"`
	Page     genesis.Bytes `json:"page"`
}

func (p *proof) setBooks(books *receipt.Books) {
	if books.Head != nil {
		p.Books.Finality, p.Books.Proof, p.Books.Contents = books.Parts()
	}
}

// booksBeforeAdmission serve a member that the genesis file doesn't have, until the chain first takes its books. It began
// with nothing, which needs no proof.
func booksBeforeAdmission(file *genesis.File, member uint64) (_ *receipt.Books, isNewcomer bool) {
	return &receipt.Books{Member: member}, !slices.ContainsFunc(file.Members, func(m genesis.Member) bool { return m.ID == member })
}

func (p *proof) openBooks(verifier *receipt.Verifier, member uint64) (*receipt.Books, error) {
	if empty, isNewcomer := booksBeforeAdmission(verifier.Genesis(), member); isNewcomer && len(p.Books.Proof) == 0 && len(p.Pages) > 0 {
		return empty, nil
	}
	books, err := verifier.VerifyBooks(p.Books.Finality, p.Books.Proof)
	if err == nil {
		err = books.Head.CheckListed()
	}
	if err != nil {
		return nil, err
	}
	return books.Open(p.Books.Contents)
}

func (p *proof) addPage(page *receipt.FeedPage) {
	finality, encoded := page.Parts()
	p.Pages = append(p.Pages, savedPage{finality, encoded})
	p.chain = page.Head.ChainID
}

// MarshalProven returns the statement's file: the statement as JSON, with its proof. Verify reads it back.
func (s *AccountStatement) MarshalProven() ([]byte, error) {
	return json.MarshalIndent(struct {
		Format  string       `json:"format"`
		ChainID genesis.Hash `json:"chain_id"`
		*AccountStatement
		Proof proof `json:"proof"`
	}{fileFormat, s.proof.chain, s, s.proof}, "", " ")
}

// IsProven tells a statement's file from other proofs. It verifies nothing.
func IsProven(data []byte) bool {
	var file struct{ Format string }
	return json.Unmarshal(data, &file) == nil && file.Format == fileFormat
}

// Verify draws a statement up again from the proof in its file, and checks that the file says exactly the same.
func Verify(verifier *receipt.Verifier, data []byte) (*AccountStatement, error) {
	var file struct {
		ChainID genesis.Hash `json:"chain_id"`
		Member  uint64       `json:"member,string"`
		Period  Period
		Proof   proof
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("not a statement: %w", err)
	}
	if chain := verifier.History().First().ID; file.ChainID != chain {
		return nil, fmt.Errorf("chain_id: the statement is from another chain than %v", chain)
	}
	var s *AccountStatement
	for _, asAtFirst := range []bool{false, true} {
		var err error
		s, err = file.Proof.draw(verifier, file.Member, file.Period, asAtFirst)
		if err != nil {
			return nil, file.Period.judge(verifier, err)
		}
		if s.isIn(data) || s.withFewerTerms().isIn(data) {
			s.HasOldFaults = asAtFirst
			return s, nil
		}
		if earlier := s.asInRelease03(); earlier.isIn(data) || earlier.withFewerTerms().isIn(data) {
			earlier.HasOldFaults = true
			return earlier, nil
		}
	}
	return nil, fmt.Errorf("the file says other things than its proof, which is of member %d", s.Member)
}

// judge corrects the verdict on a statement whose proof is given up. If the period had ended by the restart's base, it may be
// only the later block that is lost.
func (p Period) judge(verifier *receipt.Verifier, verdict error) error {
	lost, isGivenUp := errors.AsType[*receipt.GivenUpError](verdict)
	for _, cut := range verifier.History().Cuts() {
		if isGivenUp && cut.Epoch == lost.Epoch && (p.LastHeight != 0 && p.LastHeight <= min(lost.Base, lost.Height-1) || !p.Until.IsZero() && milliseconds(p.Until) <= cut.Base.Time) {
			return &receipt.UnprovenError{Restart: lost.Restart, Height: cmp.Or(p.LastHeight, min(lost.Base, lost.Height))}
		}
	}
	return verdict
}

func (s *AccountStatement) isIn(file []byte) bool {
	proven, err := s.MarshalProven()
	return err == nil && strictjson.Same(file, proven)
}

func (p *proof) draw(verifier *receipt.Verifier, member uint64, period Period, asAtFirst bool) (*AccountStatement, error) {
	if err := period.check(); err != nil {
		return nil, fmt.Errorf("period: %w", err)
	}
	books, err := p.openBooks(verifier, member)
	if err != nil {
		return nil, err
	}
	t := newTally(verifier.Genesis().Calendar(), period, books)
	t.next.Restarts = len(verifier.Restarts()) // The books have just been verified.
	if asAtFirst {
		t.describe = unsettledAsAtFirst
	}
	for _, saved := range p.Pages {
		page, err := verifier.OpenFeed(saved.Finality, saved.Page, t.next, receipt.Outcomes)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(page.CheckWhole(books.Member), page.Head.CheckListed()); err != nil {
			return nil, err
		}
		t.add(page)
	}
	if err := checkKept(verifier.Genesis(), t.bounds, t.heightBefore); err != nil {
		return nil, err
	}
	if !t.isDone() {
		return nil, errors.New("pages: they end before the period does")
	}
	if period.isProvisional() && (t.last != t.complete.Height || t.last < books.Height || t.complete.Clock >= t.until) {
		return nil, errors.New("period: dates have a last height only if the pages end at it, before the dates do")
	}
	return t.finish()
}
