package iso20022

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/nearmiss"
)

// memberScheme is the issuer of a proprietary id that is a member's number.
const memberScheme = "TDWR"

// A Party is a member. It may have no BIC.
type Party struct {
	Member uint64
	BIC    string
}

// ErrNoSuchParty is a Directory's answer for a party that is not a member.
var ErrNoSuchParty = errors.New("not a member")

// A Directory looks a member up, and returns it with both its number and its BIC. It looks up the given Party's BIC, or
// its number if the BIC is empty.
type Directory func(Party) (Party, error)

// Founders is the Directory of the members in a genesis file.
func Founders(file *genesis.File) Directory {
	return func(sought Party) (Party, error) {
		index := slices.IndexFunc(file.Members, func(m genesis.Member) bool { return Party{m.ID, m.BIC}.Is(sought) })
		if index < 0 {
			return sought, ErrNoSuchParty
		}
		return Party{file.Members[index].ID, file.Members[index].BIC}, nil
	}
}

// Settings are a desk's standing data: what its messages take for granted.
type Settings struct {
	// TheirAccounts gives a counterparty's account, by its BIC or its number, for messages that name none.
	TheirAccounts map[string]string
	// AgentURLs gives the URL of an agent of outside payments, by its BIC or its number.
	AgentURLs map[string]string
	// CashAccounts gives the account that each of the back office's names for cash stands for, such as an IBAN.
	CashAccounts map[string]string
	// SharedCash gives the account in which a securities account pays and is paid, for a desk that can't ask the ledger.
	SharedCash map[string]string
	// FaceDecimals stands in for the Register, by ISIN, where that has no decimals or can't be asked.
	FaceDecimals map[string]int
	// Headers puts a header on the messages that are not replies to any message, such as allegements.
	// A back office can then route those as it does the others, which is no gain to measure. It is off by default,
	// because a reply has a header only if its message had one, and these have no message to go by. Turn it on if the
	// back office sends headers. journal/iso20022.md is the gateway's entry, though it doesn't weigh this choice.
	Headers bool
}

// A Desk reads and writes one member's messages.
type Desk struct {
	Network *genesis.File
	// Hours, unless it is nil, is the network's calendar with the operators' holidays and cut-offs.
	Hours *genesis.Calendar
	Owner Party
	Find  Directory
	// CashAccountOf, unless it is nil, asks the ledger in which account one of the owner's pays and is paid.
	CashAccountOf func(account string) (string, error)
	// Conceal, unless it is nil, is tried on a copy of each instruction, and fails for names that can have no alias.
	Conceal func(*instruction.Instruction) error
	// Register is asked for an instruction. LastRegister is for replies and requests, and may give an older answer.
	Register, LastRegister Register
	// Unmatched, unless it is nil, has the sides that wait for a match: the owner's, and others' against it.
	Unmatched *nearmiss.Index
	Settings
}

// calendar has the operators' holidays and cut-offs, if they are known.
func (d *Desk) calendar() genesis.Calendar { return *cmp.Or(d.Hours, new(d.Network.Calendar())) }

// Is reports whether this is the party that a Directory is asked for.
func (p Party) Is(sought Party) bool {
	return sought.BIC != "" && p.BIC == sought.BIC || sought.BIC == "" && p.Member == sought.Member
}

func (p Party) number() string { return strconv.FormatUint(p.Member, 10) }

// String is the party's BIC if it has one.
func (p Party) String() string { return cmp.Or(p.BIC, "member "+p.number()) }

// id is the party as a settlement message names it.
func (p Party) id() *element {
	return group("Id", cmp.Or(leaf("AnyBIC", p.BIC), group("PrtryId", leaf("Id", p.number()), leaf("Issr", memberScheme))))
}

func (p Party) inHeader() *element { return group("FIId", p.institution()) }

func (p Party) institution() *element {
	return group("FinInstnId", cmp.Or(leaf("BICFI", p.BIC), leaf("Othr/Id", p.number())))
}

// partyNumbered returns the party that is a member. If the member's BIC can't be found just now, the party has only its
// number, which names it just as truly.
func (d *Desk) partyNumbered(member uint64) Party {
	if party, err := d.Find(Party{Member: member}); err == nil {
		return party
	}
	return Party{Member: member}
}

// bicOf returns the BIC of a party's element, in any version's layout.
func bicOf(party *element) string {
	return instruction.FullBIC(party.textAt("Id/AnyBIC", "Id/BICFI", "Id/BICOrBEI", "AnyBIC"))
}

// identify returns the member that a party's element names. The element may give a BIC, a proprietary id whose text is
// a BIC, or a proprietary id that this depository has issued, which is a member's number.
func (d *Desk) identify(party *element) (Party, error) {
	proprietary := cmp.Or(party.at("Id/PrtryId"), party.at("PrtryId"))
	id, issuer := proprietary.textAt("Id"), proprietary.textAt("Issr")
	number, err := strconv.ParseUint(id, 10, 64)
	switch bic := cmp.Or(bicOf(party), instruction.FullBIC(id)); {
	case len(party.at("Id").parts()) > 1:
		return Party{}, ErrNoSuchParty
	case bic != "" && instruction.CheckBIC(bic) == nil:
		return d.Find(Party{BIC: bic})
	case err == nil && d.isOwnScheme(issuer):
		return d.Find(Party{Member: number})
	}
	return Party{}, ErrNoSuchParty
}

// isOwnScheme reports whether the issuer of a proprietary id is this depository.
func (d *Desk) isOwnScheme(issuer string) bool {
	return issuer == memberScheme || len(issuer) >= 4 && strings.HasPrefix(d.Network.BIC, issuer)
}

// isDepository reports whether a BIC is this network's. Any branch will do.
func (d *Desk) isDepository(bic string) bool { return sameInstitution(bic, d.Network.BIC) }

// sameInstitution reports whether bic is of the same firm as known, whatever the branch. It is false if known is empty.
func sameInstitution(bic, known string) bool {
	const withoutBranch = 8
	return known != "" && strings.HasPrefix(bic, known[:withoutBranch])
}
