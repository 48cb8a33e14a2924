// Package instruction defines what a member can ask of the ledger, how that is encoded and signed, and the outcomes it
// can have. docs/specification/encoding.md specifies the same bytes for other languages.
//
// An instruction's name is its sender and its ref. Its terms are everything but Checked, its expiry and its signatures: a
// later instruction with the same name and terms is a retry, and is answered with the first one's outcome.
package instruction

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// Kind says what an instruction asks for, and so which fields it uses.
type Kind uint8

const (
	// FOP moves Quantity of ISIN from From to To, free of payment.
	FOP Kind = iota + 1
	// DVP is FOP while To pays Amount of Currency to From. Both members sign.
	DVP
	// Deliver is From's side of a DVP. It waits for a Receive with equal terms.
	Deliver
	// Receive is To's side of a DVP. It waits for a Deliver with equal terms.
	Receive
	// Cancel withdraws By's consent to the open instruction Target. A trade that both sides have agreed to is cancelled
	// only once both have sent a Cancel.
	Cancel
	// Issue creates Quantity of ISIN in To. By is the bond's issuer.
	Issue
	// Redeem destroys Quantity of ISIN in From. The issuer By and the holder sign.
	Redeem
	// Fund creates Amount of Currency in To. By is the currency's cash agent.
	Fund
	// Withdraw destroys Amount of Currency in From. The cash agent By and the holder sign.
	Withdraw
	// Admit makes Subject a member with Key, and with BIC if it has one. Enough operators sign, By first.
	Admit
	// Suspend stops Subject from sending or receiving. Enough operators sign, By first.
	Suspend
	// Reinstate ends Subject's suspension. Enough operators sign, By first.
	Reinstate
	// ReplaceKey makes Key the next version of By's key.
	ReplaceKey
	// DeliverFree and ReceiveFree are the two sides of a FOP, and are matched as Deliver and Receive are.
	DeliverFree
	ReceiveFree
	// Hold keeps the open instruction Target from settling, until By sends Release.
	Hold
	Release
	// Void uses its ref, so its receipt proves that nothing under that ref will ever settle. From protocol version 5 it also stops
	// what By signs together with another sender of that ref, and ends as NotPermitted if such an instruction may have entered.
	Void
	// Reserve lets a copy of the instruction Target that could be carried out now still be carried out at any time up to
	// Until, however many refs the ledger forgets meanwhile.
	Reserve
)

// Key is a member's Ed25519 public key.
type Key [ed25519.PublicKeySize]byte

// Signature is one member's consent to an instruction.
type Signature struct {
	Member uint64
	// KeyVersion is 0 until the member first replaces its key. For a user it is the user's number.
	KeyVersion uint64
	// SignedAt is the time by the signer's own clock, in Unix milliseconds, or 0 if the signer gave none. It keeps a block
	// that is dated long before from carrying the instruction out.
	SignedAt int64
	// Ref is a cosigner's own ref, if it has signed under one, and Checked its claim about that: see Signer.Under.
	Ref     string
	Checked uint64
	Bytes   [ed25519.SignatureSize]byte
	// Path is empty, unless the instruction was taken out of an envelope: see Envelope.Extract.
	Path Path
}

// Instruction is a request to the ledger. Fields that its Kind does not use
// must be zero.
type Instruction struct {
	Kind Kind
	// Ref is the sender's own name for the instruction.
	Ref string
	// Checked is a height, as CheckedAt gives it. It claims that no block up to that height has used the ref, and 0 claims nothing. The ledger
	// asks for the claim if it may have forgotten a use of the ref. A false one can make its signer pay twice.
	Checked uint64
	// Expiry is the last block time, in Unix milliseconds, at which it may settle.
	Expiry int64

	From, To Account
	ISIN     string
	Quantity uint64
	Currency string
	Amount   uint64
	// Schedule is for trades: see Kind.IsTrade.
	Schedule Schedule

	// By is the sender of the kinds that are not sent by the member of From or To.
	By     uint64
	Target string
	// TargetSender is the member who sent the instruction Target, or nil if By sent it. A DVP's ref belongs to its
	// first signer, so the second signer names the first here.
	TargetSender *uint64
	// ClosingLeg says that a Cancel is for a repo's closing leg, and for nothing else. From protocol version 3 no other
	// Cancel ends that leg: one that came too late for the opening would make the loan a sale.
	ClosingLeg bool
	// Until is the end of a reservation, in Unix milliseconds.
	Until   int64
	Subject uint64
	Key     Key
	BIC     string
	// SubjectName is the name of the member whom an Admit admits. It may be empty.
	SubjectName string
	Governance
	// BondTerms are those of a Register of a bond.
	BondTerms *BondTerms
	// Date is an AddHoliday's or a SetCutOffs'.
	Date    Date
	CutOffs CutOffs
	// CutOffZone is the zone of those times, as genesis.Zone.String writes it. If it is empty, that is the genesis file's.
	// It needs protocol version 4.
	CutOffZone string
	// Change is a Modify's.
	Change Change

	// Lock is nil unless the trade is paid outside the ledger, and Secret is an Unlock's. They need protocol version 4.
	Lock   *Lock
	Secret *Secret
	// Unpaid says that an Unlock is meant to have no Secret, and so to deliver the bonds whether or not they are paid for.
	// It is not encoded. A client sends no such Unlock without it, since a secret may be missing by mistake.
	Unpaid bool

	// Unsolicited lets other members deliver to the opened account bonds that its member has not signed for.
	// That saves the member a signature for each delivery, which we have not measured. It is off by default, because
	// anyone can then put dust into the account. Turn it on for an account that is to take plain transfers from other
	// members. See journal/accounts.md.
	Unsolicited bool
	// Record is a payout's record time, in Unix milliseconds. The payout goes to whoever holds the bond after the last
	// block before that time. It is the start of the day after the record date, or zero to count the holders at once.
	Record int64
	// OtherOperators are those who approve a Repay besides Subject, in ascending order. They are among the terms, or an
	// operator could put its signature in another's place on the way, and then end the repayment by revoking its key.
	OtherOperators []uint64

	// Rights are an AddUser's, Policy is a SetPolicy's, and TermsHash is an Approve's.
	Rights    *Rights
	Policy    Policy
	TermsHash [32]byte

	// Signatures holds the sender's signature first, then the others in ascending order of member.
	Signatures []Signature
}

// Deadline is the instruction's expiry, or the time at which it gives up if that is sooner. A trade that enters after it
// has given up still gets one try, so make this the Expiry if it must not.
func (in *Instruction) Deadline() int64 {
	if in.Schedule.GiveUp == 0 {
		return in.Expiry
	}
	return min(in.Expiry, in.Schedule.GiveUp)
}

// Sender is the member to whom the ref belongs.
func (in *Instruction) Sender() uint64 {
	// It must stay small enough to inline. TestEveryKindNamesItsSender covers the rest.
	//exhaustive:ignore
	switch in.Kind {
	case FOP, DVP, Deliver, DeliverFree, Pay, Coupon, Repay, Pledge, ShareCash, AskWithdrawal, Sweep, Claim:
		return in.From.Member
	case Receive, ReceiveFree, Open:
		return in.To.Member
	}
	return in.By
}

// Cosigner is the second member that must sign, if the kind has one and it is
// not the sender itself. A Repay may have OtherOperators too: see Cosigners.
func (in *Instruction) Cosigner() (member uint64, needed bool) {
	// It must stay small enough to inline. TestEveryKindNamesItsSender covers the rest.
	//exhaustive:ignore
	switch in.Kind {
	case DVP:
		return in.To.Member, in.To.Member != in.From.Member
	case Redeem, Withdraw:
		return in.From.Member, in.From.Member != in.By
	case Repay:
		return in.Subject, in.Subject != in.From.Member
	}
	return 0, false
}

// Cosigners returns all the members besides the sender whom the terms name as signers, in ascending order.
func (in *Instruction) Cosigners() []uint64 {
	members := slices.Clone(in.OtherOperators)
	if cosigner, needed := in.Cosigner(); needed {
		members = append(members, cosigner)
	}
	slices.Sort(members)
	return members
}

// IsSignedBy reports whether member is among the signers.
func (in *Instruction) IsSignedBy(member uint64) bool {
	return slices.ContainsFunc(in.Signatures, func(s Signature) bool { return s.Member == member })
}

// IsSignedWith reports whether that version of a member's key, or that user, is among the signers.
func (in *Instruction) IsSignedWith(member, keyVersion uint64) bool {
	return slices.ContainsFunc(in.Signatures, func(s Signature) bool { return s.Member == member && s.KeyVersion == keyVersion })
}

// Concerns reports whether member is a party to the instruction. Whoever has cosigned under a ref of its own is one.
func (in *Instruction) Concerns(member uint64) bool {
	if in.Kind.IsProceeds() {
		taker, pledged := in.Taker()
		return in.To.Member == member || pledged && taker == member
	}
	return in.Sender() == member ||
		in.Kind.HasFrom() && in.From.Member == member ||
		in.Kind.HasTo() && in.To.Member == member ||
		in.Kind.HasSubject() && in.Subject == member ||
		in.Lock != nil && in.Lock.Agent == member ||
		in.cosignerRefOf(member) != ""
}

// MayRead reports whether whoever presents this signed instruction may see the receipt of executed, which has the same
// terms. At least one member must have signed both, and this instruction with the same version of its key or a newer
// one. An older key is not enough, since a key that was replaced may have been stolen. Nor is another user's.
func (in *Instruction) MayRead(executed *Instruction) bool {
	for _, held := range in.Signatures {
		for _, signer := range executed.Signatures {
			if held.Member == signer.Member && held.KeyVersion >= signer.KeyVersion && (held.KeyVersion < FirstUser || held.KeyVersion == signer.KeyVersion) {
				return true
			}
		}
	}
	return false
}

// fields is a set of optional fields. They are encoded in this order.
type fields uint32

const (
	hasBy fields = 1 << iota
	hasFrom
	hasTo
	hasSecurities
	hasCash
	hasTarget
	hasSubject
	hasKey
	hasBIC
	hasUnsolicited
	hasRecord
	hasUntil
	hasBondTerms
	hasDate
	hasCutOffs
	hasChange
)

var kinds = [...]struct {
	name string
	uses fields
}{
	FOP:        {"FOP", hasFrom | hasTo | hasSecurities},
	DVP:        {"DVP", hasFrom | hasTo | hasSecurities | hasCash},
	Deliver:    {"DELIVER", hasFrom | hasTo | hasSecurities | hasCash},
	Receive:    {"RECEIVE", hasFrom | hasTo | hasSecurities | hasCash},
	Cancel:     {"CANCEL", hasBy | hasTarget},
	Issue:      {"ISSUE", hasBy | hasTo | hasSecurities},
	Redeem:     {"REDEEM", hasBy | hasFrom | hasSecurities},
	Fund:       {"FUND", hasBy | hasTo | hasCash},
	Withdraw:   {"WITHDRAW", hasBy | hasFrom | hasCash},
	Admit:      {"ADMIT", hasBy | hasSubject | hasKey | hasBIC | byOperators},
	Suspend:    {"SUSPEND", hasBy | hasSubject | byOperators},
	Reinstate:  {"REINSTATE", hasBy | hasSubject | byOperators},
	ReplaceKey: {"REPLACE_KEY", hasBy | hasKey},

	DeliverFree: {"DELIVER_FREE", hasFrom | hasTo | hasSecurities},
	ReceiveFree: {"RECEIVE_FREE", hasFrom | hasTo | hasSecurities},
	Hold:        {"HOLD", hasBy | hasTarget},
	Release:     {"RELEASE", hasBy | hasTarget},
	Void:        {"VOID", hasBy},
	Reserve:     {"RESERVE", hasBy | hasTarget | hasUntil},

	Amend:       {"AMEND", hasBy | hasAmendment},
	Petition:    {"PETITION", hasBy | hasKey | hasAmendment},
	Retract:     {"RETRACT", hasBy | hasSerial | byOperators},
	Appoint:     {"APPOINT", hasBy | hasSubject | hasRole | byOperators},
	Dismiss:     {"DISMISS", hasBy | hasSubject | hasRole | byOperators},
	Assign:      {"ASSIGN", hasBy | hasSubject | hasAsset | byOperators},
	AnnounceKey: {"ANNOUNCE_KEY", hasBy | hasSubject | hasKey | hasVersion | byOperators},
	Object:      {"OBJECT", hasBy},
	RestoreKey:  {"RESTORE_KEY", hasBy | hasSubject | hasKey | hasVersion | byOperators},
	RevokeKey:   {"REVOKE_KEY", hasBy | hasKey},

	Approve:    {"APPROVE", hasBy | hasTarget | hasTermsHash},
	AddUser:    {"ADD_USER", hasBy | hasKey | hasRights},
	RevokeUser: {"REVOKE_USER", hasBy | hasVersion},
	SetPolicy:  {"SET_POLICY", hasBy | hasPolicy},

	Register:      {"REGISTER", hasBy | hasAsset | hasBondTerms},
	AddHoliday:    {"ADD_HOLIDAY", hasBy | hasDate | byOperators},
	SetCutOffs:    {"SET_CUTOFFS", hasBy | hasDate | hasCutOffs | byOperators},
	Modify:        {"MODIFY", hasBy | hasTarget | hasChange},
	Pledge:        {"PLEDGE", hasFrom | hasTo | hasSecurities | hasSubject},
	EndPledge:     {"END_PLEDGE", hasBy | hasFrom | hasTo | hasSecurities | hasCash},
	ShareCash:     {"SHARE_CASH", hasFrom | hasTo},
	AskWithdrawal: {"ASK_WITHDRAWAL", hasFrom | hasTo | hasCash},
	Sweep:         {"SWEEP", hasFrom | hasTo | hasCash},
	Total:         {"TOTAL", hasBy | hasAsset},
	Claim:         {"CLAIM", hasFrom | hasTo | hasSecurities | hasCash | hasTarget | hasRecord},

	StartPayment: {"START_PAYMENT", hasBy | hasTarget},
	Unlock:       {"UNLOCK", hasBy | hasTarget | hasSecret},

	Freeze:       {"FREEZE", hasBy | hasTo | byOperators},
	Thaw:         {"THAW", hasBy | hasTo | byOperators},
	FreezeBond:   {"FREEZE_BOND", hasBy | hasAsset | byOperators},
	ThawBond:     {"THAW_BOND", hasBy | hasAsset | byOperators},
	CloseOut:     {"CLOSE_OUT", hasBy | hasSubject | byOperators},
	MoveAccounts: {"MOVE_ACCOUNTS", hasBy | hasFrom | hasSubject | byOperators},
	TakeOver:     {"TAKE_OVER", hasBy | hasFrom | hasTo | hasSecurities | hasCash},

	Open:      {"OPEN", hasTo | hasUnsolicited},
	Pay:       {"PAY", hasFrom | hasTo | hasCash},
	Coupon:    {"COUPON", hasFrom | hasSecurities | hasCash | hasRecord},
	Repay:     {"REPAY", hasFrom | hasSecurities | hasCash | hasSubject | hasRecord},
	Interest:  {"INTEREST", hasBy | hasTo | hasSecurities | hasCash},
	Principal: {"PRINCIPAL", hasBy | hasTo | hasSecurities | hasCash},
}

// fields returns the optional fields that the kind uses. It is empty for an unknown kind.
func (k Kind) fields() fields {
	if int(k) >= len(kinds) {
		return 0
	}
	return kinds[k].uses
}

// HasFrom reports whether the kind takes something out of the From account.
func (k Kind) HasFrom() bool { return k.fields()&hasFrom != 0 }

// HasTo reports whether the kind names a To account, which it opens or puts something into.
func (k Kind) HasTo() bool { return k.fields()&hasTo != 0 }

// HasBy reports whether the kind names its sender in By, and not by an account.
func (k Kind) HasBy() bool { return k.fields()&hasBy != 0 }

// ByOperators reports whether the kind is signed by a threshold of operators.
func (k Kind) ByOperators() bool { return k.fields()&byOperators != 0 }

// IsOperation reports whether any of the operators who sign the kind could be its sender.
func (k Kind) IsOperation() bool { return k.ByOperators() && !k.IsBySupervisor() }

func (k Kind) String() string {
	if k.fields() == 0 {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kinds[k].name
}

// ParseKind is the inverse of Kind.String.
func ParseKind(name string) (Kind, error) {
	for k := FOP; int(k) < len(kinds); k++ {
		if kinds[k].name == name && name != "" {
			return k, nil
		}
	}
	return 0, invalid("kind", "%q is not a kind of instruction", name)
}
