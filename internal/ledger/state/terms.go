package state

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/rowlog"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Terms are what the register knows of a bond beyond its owner. The zero value restricts nothing.
type Terms struct {
	Lot
	Maturity uint32 // a date
	Currency uint16 // its code, or 0 if no terms have been registered
	// FaceDecimals is as in instruction.BondTerms.
	FaceDecimals uint8
	// Fixed says that the terms were registered since the bond was last assigned.
	Fixed, Repaid bool
	// Assigned says that the bond was assigned since its terms were last registered.
	Assigned bool
}

// A Lot says which quantities of a bond may be traded. The zero value allows all.
type Lot struct{ Minimum, Multiple uint64 }

// A TermsTable has the Terms by asset. Every transfer reads it, so it is an array. That is cut into pages, so that a
// block which changes a row copies little. A page without terms is nil.
type TermsTable struct{ pages []*[termsPerPage]Terms }

const termsPerPage = 256

var noTerms Terms

// Of returns an asset's terms, which must not be changed.
func (t *TermsTable) Of(asset uint32) *Terms {
	if page := int(asset / termsPerPage); page < len(t.pages) && t.pages[page] != nil {
		return &t.pages[page][asset%termsPerPage]
	}
	return &noTerms
}

// setTerms leaves the parent block's table as it is. A block copies each part of that once at most.
func (u *Update) setTerms(asset uint32, terms Terms) {
	if !u.ownsTerms {
		u.Terms.pages, u.ownsTerms = slices.Clone(u.Terms.pages), true
	}
	u.Terms.ownPage(asset, &u.parent.Terms)
	u.Terms.Put(asset, terms)
}

// ownPage copies an asset's page, if the table shares it with an earlier one.
func (t *TermsTable) ownPage(asset uint32, earlier *TermsTable) {
	if page := int(asset / termsPerPage); page < len(earlier.pages) && t.pages[page] != nil && t.pages[page] == earlier.pages[page] {
		t.pages[page] = new(*t.pages[page])
	}
}

func (t *TermsTable) pageOf(asset uint32) **[termsPerPage]Terms {
	for len(t.pages) <= int(asset/termsPerPage) {
		t.pages = append(t.pages, nil)
	}
	return &t.pages[asset/termsPerPage]
}

// Put changes the table in place, and so any copy that shares the page.
func (t *TermsTable) Put(asset uint32, terms Terms) {
	page := t.pageOf(asset)
	if *page == nil {
		*page = new([termsPerPage]Terms)
	}
	(*page)[asset%termsPerPage] = terms
}

// In a checkpoint each asset that has terms is a row, under its index. No row is ever removed.

// From yields the rows from an index on.
func (t *TermsTable) From(first uint64) rowlog.Rows { return t.rows(first, new(TermsTable)) }

// Changed yields the rows that differ from an earlier copy's.
func (t *TermsTable) Changed(since *TermsTable) rowlog.Rows { return t.rows(0, since) }

func (t *TermsTable) rows(first uint64, since *TermsTable) rowlog.Rows {
	return func(yield func(uint64, []byte) bool) {
		var out []byte
		for page := first / termsPerPage; page < uint64(len(t.pages)); page++ {
			if t.pages[page] == nil || page < uint64(len(since.pages)) && t.pages[page] == since.pages[page] {
				continue
			}
			for asset := max(first, page*termsPerPage); asset < (page+1)*termsPerPage; asset++ {
				if row := t.Of(uint32(asset)); *row != *since.Of(uint32(asset)) {
					out = wire.AppendUvarints(out[:0], row.Minimum, row.Multiple, uint64(row.Maturity), uint64(row.Currency), codec.PackFlags(row.Fixed, row.Repaid, row.Assigned, row.FaceDecimals > 0))
					if row.FaceDecimals > 0 {
						out = wire.AppendUvarints(out, uint64(row.FaceDecimals))
					}
					if !yield(asset, out) {
						return
					}
				}
			}
		}
	}
}

// Load gives the table an earlier copy's terms, and the rows that read puts.
func (t *TermsTable) Load(read func(rowlog.Put) error, earlier *TermsTable) error {
	t.pages = slices.Clone(earlier.pages)
	return read(func(asset uint64, value []byte) error {
		d := codec.DecoderOf(value)
		row := Terms{Lot: DecodeLot(&d), Maturity: uint32(d.Number()), Currency: uint16(d.Number())}
		var hasDecimals bool
		if d.Flags(&row.Fixed, &row.Repaid, &row.Assigned, &hasDecimals); hasDecimals {
			row.FaceDecimals = uint8(min(d.Number(), instruction.MaxFaceDecimals))
		}
		if asset >= UnknownAsset {
			d.Fail("the terms of no asset")
			return d.Err
		}
		t.ownPage(uint32(asset), earlier)
		t.Put(uint32(asset), row)
		return d.Finish()
	})
}

// DecodeLot reads a minimum and a multiple.
func DecodeLot(d *codec.Decoder) Lot {
	lot := Lot{d.Number(), d.Number()}
	if lot != (Lot{}) && (lot.Multiple == 0 || lot.Minimum < lot.Multiple || lot.Minimum > instruction.MaxQuantity) {
		d.Fail("bad minimum or multiple")
		return Lot{}
	}
	return lot
}

func (l Lot) check(quantity uint64) instruction.Outcome {
	switch {
	case quantity < l.Minimum:
		return instruction.BelowMinimum
	case l.Multiple > 1 && quantity%l.Multiple != 0:
		return instruction.NotAMultiple
	}
	return Unrefused
}

// LeastPart returns the smallest part of what is left of a trade that is at least some quantity.
func (l Lot) LeastPart(least, left uint64) uint64 {
	if least = max(least, l.Minimum); l.Multiple > 1 {
		least += (l.Multiple - least%l.Multiple) % l.Multiple
	}
	if least+l.Minimum > left {
		return left
	}
	return least
}

// GreatestPart returns the most that a holding can deliver of what is left. The holding must be below that, and at least
// the LeastPart.
func (l Lot) GreatestPart(held, left uint64) uint64 {
	most := min(held, left-l.Minimum)
	return most - most%max(l.Multiple, 1)
}

// CheckAssets refuses an instruction whose bond or currency is not in the register, or whose bond has been repaid. It
// returns the bond's Lot.
func (u *Update) CheckAssets(p *Prepared) (Lot, instruction.Outcome) {
	terms := &noTerms
	if p.Bond != 0 {
		bond := u.Assets.Index(p.Bond)
		if terms = u.Terms.Of(bond); bond == UnknownAsset {
			return Lot{}, instruction.UnknownBond
		}
	}
	switch {
	case p.Cash != 0 && u.Assets.Index(p.Cash) == UnknownAsset:
		return Lot{}, instruction.UnknownCurrency
	case terms.Repaid:
		return Lot{}, instruction.Repaid
	}
	return terms.Lot, Unrefused
}

// CheckTrade is CheckAssets for a quantity that must also keep to its bond's terms.
func (u *Update) CheckTrade(p *Prepared) (Lot, instruction.Outcome) {
	lot, refusal := u.CheckAssets(p)
	if refusal == Unrefused && p.Kind != instruction.TakeOver {
		refusal = lot.check(p.Quantity)
	}
	return lot, refusal
}

// Register enters a bond or a currency in the register, or gives a bond its terms. A bond counts as held while an
// issue of it awaits its turn.
func (u *Update) Register(p *Prepared, isBeingIssued bool) instruction.Outcome {
	code, entitled, given := AssetCode(p.Asset), instruction.Issuer, p.BondTerms
	if given == nil {
		entitled = instruction.CashAgent
	}
	asset := u.Assets.Index(code)
	switch terms := u.Terms.Of(asset); {
	case !u.Members.Roles.Has(p.By, entitled) || !u.Assets.mayChange(p.By, code):
		return instruction.NotPermitted
	case u.Members.Find(p.By).Suspended:
		return instruction.MemberSuspended
	case given != nil && u.Protocol < 4 && u.Assets.Index(AssetCode(given.Currency)) == UnknownAsset:
		return instruction.UnknownCurrency
	case terms.Repaid:
		return instruction.Repaid
	case given == nil && asset != UnknownAsset, given != nil && (isBeingIssued || u.SupplyOf(asset) != Supply{}) && !u.mayChangeIssued(terms, given):
		return instruction.AlreadyRegistered
	case given != nil && asset != UnknownAsset && given.FaceDecimals != terms.FaceDecimals && !terms.Assigned: // It says what every holding and open trade means.
		return instruction.AlreadyRegistered
	}
	if asset == UnknownAsset {
		if asset = u.makeAsset(p.By, code); asset == UnknownAsset {
			return instruction.LimitReached
		}
		u.SetSupply(asset, Supply{})
	}
	if given != nil {
		u.noteChange(decimalsFigure|Figure(asset), int64(given.FaceDecimals)-int64(u.Terms.Of(asset).FaceDecimals))
		u.setTerms(asset, Terms{Lot: Lot{given.Minimum, given.Multiple}, Maturity: uint32(given.Maturity), Currency: uint16(AssetCode(given.Currency)),
			FaceDecimals: given.FaceDecimals, Fixed: true})
	}
	return instruction.Settled
}

// FaceDecimalsOf returns a bond's, as of the time of whoever asks.
func (u *Update) FaceDecimalsOf(bond uint32) uint8 {
	return uint8(u.AsOfNow(decimalsFigure|Figure(bond), int(u.Terms.Of(bond).FaceDecimals)))
}

// mayChangeIssued reports whether a bond that somebody holds may get some terms. A minimum could lock its holders in, so
// that takes the operators' consent even if the bond has had no terms.
func (u *Update) mayChangeIssued(terms *Terms, given *instruction.BondTerms) bool {
	return !terms.Fixed && (terms.Assigned || given.Minimum <= 1 || u.Protocol < 3)
}

// UnfixTerms lets a bond's issuer register its terms again.
func (u *Update) UnfixTerms(bond uint32) {
	if terms := *u.Terms.Of(bond); terms.Fixed || u.Protocol >= 3 {
		terms.Fixed, terms.Assigned = false, u.Protocol >= 3
		u.setTerms(bond, terms)
	}
}

// CloseBond notes that a bond has been repaid.
func (u *Update) CloseBond(bond uint32) {
	terms := *u.Terms.Of(bond)
	terms.Repaid = true
	u.setTerms(bond, terms)
}
