package users

import (
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/state"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// Encode writes the register's firms, users and waiters, and nothing that follows from them.
func Encode(e codec.Encoder, r *Register) {
	e.Number(r.firms.Len())
	for member, f := range r.firms.All() {
		e.Numbers(member[0], uint64(f.policy.Roots), f.revokedVersion, f.revokedAt, codec.PackFlags(f.policy.ApproveFreeDeliveries))
	}
	e.Number(r.users.Len())
	for key, user := range r.users.All() {
		e.Numbers(key[0])
		encodeUser(e, user)
	}
	e.Numbers(r.numbered, uint64(r.byExpiry.Len()))
	for _, w := range r.byExpiry.All() {
		encodeWaiter(e, w)
	}
}

// Decode reads what Encode has written.
func Decode(d *codec.Decoder, members *state.Members) *Register {
	r := new(Register)
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		member, f := d.Number(), firm{policy: instruction.Policy{Roots: uint8(d.Number())}, revokedVersion: d.Number(), revokedAt: d.Number()}
		d.Flags(&f.policy.ApproveFreeDeliveries)
		r.firms.Put([1]uint64{member}, f)
	}
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		r.insert(d.Number(), decodeUser(d))
	}
	r.numbered = d.Number()
	for count := d.Count(codec.Unlimited); count > 0 && d.Err == nil; count-- {
		if w := r.decodeWaiter(d, members); d.Err == nil {
			r.add(w)
		}
	}
	return r
}

func encodeUser(e codec.Encoder, user *User) {
	state.EncodeKey(e, user.MemberKey)
	e.Sized(user.Rights.Append(nil))
	e.Numbers(user.RevokedAt, uint64(user.totals.day), codec.PackFlags(user.HasApproved), uint64(len(user.totals.sums)))
	for _, s := range user.totals.sums {
		e.Sized([]byte(s.asset))
		e.Numbers(s.given)
	}
}

func decodeUser(d *codec.Decoder) *User {
	key, rights := state.DecodeKey(d), wire.NewReader(d.Sized())
	user := &User{MemberKey: key, Rights: instruction.ReadRights(rights), RevokedAt: d.Number(), totals: totals{day: instruction.Date(d.Number())}}
	if d.Flags(&user.HasApproved); rights.Finish() != nil {
		d.Fail("bad rights of a user")
	}
	for range d.Count(instruction.MaxLimits) {
		user.totals.sums = append(user.totals.sums, sum{string(d.Sized()), d.Number()})
	}
	return user
}

func encodeWaiter(e codec.Encoder, w *waiter) {
	e.Sized(w.Body)
	e.Numbers(w.Newest.Height, uint64(w.Newest.Leaf), w.number, uint64(len(w.lacking)))
	for _, c := range w.lacking {
		e.Numbers(c.member, c.signer, uint64(len(c.approvers)))
		e.Numbers(c.approvers...)
	}
	e.Number(len(w.tried))
	for _, key := range w.tried {
		e.Numbers(key[:]...)
	}
}

func (r *Register) decodeWaiter(d *codec.Decoder, members *state.Members) *waiter {
	body := d.Sized()
	terms, err := instruction.DecodeBody(body)
	isUnknown := func(s instruction.Signature) bool {
		return members.Find(s.Member) == nil || s.KeyVersion >= instruction.FirstUser && r.Find(s.Member, s.KeyVersion) == nil
	}
	if err != nil || len(terms.Signatures) == 0 || slices.ContainsFunc(terms.Signatures, isUnknown) {
		d.Fail("a bad instruction awaits approval")
	}
	sender, _ := members.Index(terms.Sender())
	w := &waiter{OpenInstruction: state.NewOpenInstruction(&terms, body, sender), terms: &terms}
	w.Newest.Height, w.Newest.Leaf, w.number = d.Number(), uint32(d.Number()), d.Number()
	for range d.Count(instruction.MaxSignatures) {
		c := consent{d.Number(), d.Number(), make([]uint64, d.Count(codec.Unlimited))}
		if d.Words(c.approvers); !terms.IsSignedWith(c.member, c.signer) {
			d.Fail("an instruction awaits the approval of one who has not signed it")
		}
		w.lacking = append(w.lacking, c)
	}
	for range d.Count(maxTried) {
		w.tried = append(w.tried, [2]uint64{d.Number(), d.Number()})
	}
	return w
}
