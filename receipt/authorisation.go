package receipt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

const (
	authorisationFormat = "tidewater authorisation 2"
	authorisationMagic  = authorisationFormat + "\x00"
)

// An Authorisation shows who signed an instruction that has a final outcome. A receipt
// only names the signers, on a quorum's word. This adds their signatures, and proof
// that each key was its member's, even if the member has replaced it since.
type Authorisation struct {
	Receipt *Receipt
	// Signed is the receipt's instruction with its signatures, which have been verified.
	Signed instruction.Instruction
	// Keys has the key that made each of the signatures.
	Keys []instruction.Key
	// Names has the name of each signer that is a user. It is empty for a member's own key.
	Names []string
	// Approvals prove who has approved the instruction, if it awaited that. Nothing proves that none is left out.
	Approvals []*Authorisation
	// Epoch is that of the oldest stake table on whose word any part of it rests.
	Epoch uint32

	compact []byte
}

// JoinAuthorisation makes the compact form of an authorisation. It takes a receipt in its compact form, the bytes of
// all its signatures, and for each signer the receipt of the admission or replacement that brought in its key. A
// signer's receipt is empty for a key in the genesis file.
func JoinAuthorisation(receipt, signatures []byte, keyReceipts [][]byte) []byte {
	out := wire.AppendBytes(wire.AppendBytes([]byte(authorisationMagic), receipt), signatures)
	out = binary.AppendUvarint(out, uint64(len(keyReceipts)))
	for _, each := range keyReceipts {
		out = wire.AppendBytes(out, each)
	}
	return out
}

// Compact returns the authorisation's compact form.
func (a *Authorisation) Compact() []byte { return a.compact }

// IsAuthorisation tells an authorisation from a receipt, in either form. It verifies nothing.
func IsAuthorisation(data []byte) bool {
	claims, _ := readClaims(data)
	return isLabel(claims["format"], authorisationFormat) || isLabel(data, authorisationMagic)
}

// VerifyAuthorisation checks an authorisation, given as a JSON file or in its compact form.
func (v *Verifier) VerifyAuthorisation(data []byte) (*Authorisation, error) {
	a, err := v.VerifyAuthorisationProvisionally(data)
	if err == nil {
		err = a.Receipt.CheckListed()
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// VerifyAuthorisationProvisionally is to VerifyAuthorisation as VerifyProvisionally is to Verify.
func (v *Verifier) VerifyAuthorisationProvisionally(data []byte) (*Authorisation, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("not an authorisation: larger than %d bytes", MaxSize)
	}
	if isLabel(data, authorisationMagic) {
		return v.verifyAuthorisation(bytes.Clone(data))
	}
	claims, err := v.readFile(data, authorisationFormat)
	if err != nil {
		return nil, err
	}
	compact, err := hex.DecodeString(claims["proof"])
	if err != nil {
		return nil, fmt.Errorf("proof: %w", err)
	}
	a, err := v.verifyAuthorisation(compact)
	if err == nil {
		err = checkClaims(claims, a.fileFields())
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

func (v *Verifier) verifyAuthorisation(compact []byte) (*Authorisation, error) {
	parts, found := bytes.CutPrefix(compact, []byte(v.label(authorisationMagic)))
	r := wire.NewReader(parts)
	receipt, signatures, keyReceipts := r.Bytes(MaxSize), r.Bytes(MaxSize), make([][]byte, r.Count(instruction.MaxSignatures))
	for i := range keyReceipts {
		keyReceipts[i] = r.Bytes(MaxSize)
	}
	approvals := readApprovals(r)
	if !found || r.Finish() != nil {
		return nil, cmp.Or(v.checkFormat(string(compact), authorisationMagic), errors.New("not an authorisation"))
	}
	a := &Authorisation{compact: compact}
	var err error
	if a.Receipt, err = v.verifyCompact(receipt); err != nil {
		return nil, err
	}
	if len(keyReceipts) != len(a.Receipt.Instruction.Signatures) {
		return nil, errSignersDiffer
	}
	a.Epoch = a.Receipt.Electorate.Epoch()
	for i, signer := range a.Receipt.Instruction.Signatures {
		key, name, err := v.proveKey(signer, keyReceipts[i], a)
		if err != nil {
			return nil, fmt.Errorf("version %d of member %d's key: %w", signer.KeyVersion, signer.Member, err)
		}
		a.Keys, a.Names = append(a.Keys, key), append(a.Names, name)
	}
	if a.Signed, err = v.verifySigned(a.Receipt, signatures, a.Keys); err != nil {
		return nil, err
	}
	if a.Approvals, err = v.verifyApprovals(&a.Receipt.Instruction, approvals); err != nil {
		return nil, err
	}
	for _, approval := range a.Approvals {
		a.Epoch = min(a.Epoch, approval.Epoch)
	}
	return a, nil
}

var errSignersDiffer = errors.New("signatures: there must be one, and one key, for each of the receipt's signers")

func (v *Verifier) verifySignatures(r *Receipt, signatures []byte, keys []instruction.Key) (instruction.Instruction, error) {
	signed, err := instruction.Decode(append(r.Instruction.AppendBody(nil), signatures...))
	if err != nil {
		return signed, errSignersDiffer
	}
	proven := func(member, _ uint64) (instruction.Key, bool) {
		return keys[slices.IndexFunc(signed.Signatures, func(s instruction.Signature) bool { return s.Member == member })], true
	}
	return signed, instruction.NewVerifier(v.network.ID, proven).Verify(&signed)
}

// proveKey returns the key of exactly the version that a signer names, and checks that the ledger gave the member that
// key at or before the outcome. Accepting another version would let whoever stole an old key, or holds a later
// key, sign in that key's place. A founder's first key is always taken from the genesis file, and never from a receipt,
// since the validators of a retired stake table could sign a false admission for that member.
func (v *Verifier) proveKey(signer instruction.Signature, keyReceipt []byte, of *Authorisation) (_ instruction.Key, user string, _ error) {
	switch key, inGenesis := v.network.Genesis.MemberKey(signer.Member, signer.KeyVersion); {
	case inGenesis && len(keyReceipt) == 0:
		return instruction.Key(key), "", nil
	case inGenesis:
		return instruction.Key{}, "", errors.New("it is the one in the genesis file, and no receipt may stand in for that")
	case len(keyReceipt) == 0:
		return instruction.Key{}, "", errors.New("it is not in the genesis file")
	}
	r, err := v.verifyCompact(keyReceipt)
	if err != nil {
		return instruction.Key{}, "", err
	}
	if r.Outcome != instruction.Settled || !bringsIn(&r.Instruction, signer) {
		return instruction.Key{}, "", errors.New("its receipt did not bring it in")
	}
	if of.Epoch = min(of.Epoch, r.Electorate.Epoch()); r.Height > of.Receipt.Height {
		return instruction.Key{}, "", errors.New("it came in after the instruction had its outcome")
	}
	if rights := r.Instruction.Rights; rights != nil {
		user = rights.Name
	}
	return r.Instruction.Key, user, nil
}

// bringsIn reports whether an instruction that settled gave the signer's member that version of its key. One receipt
// proves any version, without those of the versions before it. That is because a replacement settles only if it is
// signed with the current version, and a restoration only if it names the next version.
func bringsIn(in *instruction.Instruction, signer instruction.Signature) bool {
	if signer.KeyVersion >= instruction.FirstUser {
		return in.Kind == instruction.AddUser && in.By == signer.Member && in.Key.UserNumber() == signer.KeyVersion
	}
	if signer.KeyVersion == 0 {
		return in.Kind == instruction.Admit && in.Subject == signer.Member
	}
	switch in.Kind {
	case instruction.ReplaceKey, instruction.RevokeKey:
		return in.By == signer.Member && in.Signatures[0].KeyVersion == signer.KeyVersion-1
	case instruction.RestoreKey:
		return in.Subject == signer.Member && in.Version == signer.KeyVersion
	case instruction.Sweep, instruction.ShareCash, instruction.AskWithdrawal, instruction.Total, instruction.Claim, instruction.AddHoliday,
		instruction.SetCutOffs, instruction.Freeze, instruction.Thaw, instruction.FreezeBond, instruction.ThawBond, instruction.CloseOut,
		instruction.MoveAccounts, instruction.TakeOver, instruction.Amend, instruction.Petition, instruction.Retract, instruction.Appoint,
		instruction.Dismiss, instruction.Assign, instruction.AnnounceKey, instruction.Object, instruction.FOP, instruction.DVP, instruction.Deliver,
		instruction.Receive, instruction.Cancel, instruction.Issue, instruction.Redeem, instruction.Fund, instruction.Withdraw, instruction.Admit,
		instruction.Suspend, instruction.Reinstate, instruction.DeliverFree, instruction.ReceiveFree, instruction.Hold, instruction.Release,
		instruction.Void, instruction.Reserve, instruction.Modify, instruction.StartPayment, instruction.Unlock, instruction.Open, instruction.Pay,
		instruction.Coupon, instruction.Repay, instruction.Interest, instruction.Principal, instruction.Pledge, instruction.EndPledge,
		instruction.Register, instruction.Approve, instruction.AddUser, instruction.RevokeUser, instruction.SetPolicy:
	}
	return false
}

// Fields says in words what the authorisation proves.
func (a *Authorisation) Fields() []Field {
	fields := a.Receipt.Fields()
	for i := range a.Signed.Signatures {
		fields = append(fields, a.describeSigner(fmt.Sprint("signer_", i+1), i)...)
	}
	for i, approval := range a.Approvals {
		name := fmt.Sprint("approver_", i+1)
		fields = append(append(fields, approval.describeSigner(name, 0)...), Field{name + "_time", formatTime(int64(approval.Receipt.Time))})
	}
	return fields
}

func (a *Authorisation) describeSigner(name string, i int) []Field {
	signer := a.Signed.Signatures[i]
	fields := fieldList{{name, decimal(signer.Member)}, {name + "_key_version", decimal(signer.KeyVersion)}, {name + "_key", hex.EncodeToString(a.Keys[i][:])}}
	fields.add(signer.Ref != "", name+"_ref", signer.Ref)
	fields.add(a.Names[i] != "", name+"_name", a.Names[i])
	return fields
}

func (a *Authorisation) fileFields() []Field {
	return slices.Concat([]Field{{"format", label(authorisationFormat, a.Receipt.isFormat1)}}, a.Fields(), []Field{{"proof", hex.EncodeToString(a.compact)}})
}

// MarshalJSON returns the authorisation's file: one flat object of strings.
// Verifier.VerifyAuthorisation reads it back.
func (a *Authorisation) MarshalJSON() ([]byte, error) { return marshalFields(a.fileFields()) }
