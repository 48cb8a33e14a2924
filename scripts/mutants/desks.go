package main

func init() { mutants = append(mutants, deskMutants...) }

const keycache = "client/internal/keycache"

// deskMutants each weaken one of the rules by which a desk uses a ref once, and gets its first answer.
var deskMutants = []mutant{
	{"desk: a ref that is among the used keys is signed as unused", "client/ref_checker.go",
		`len(uses) == 0 {`, `len(uses) >= 0 {`, []string{client}},
	{"desk: the caller's Checked is signed", "client/order.go",
		`max(o.checked, `, `max(in.Checked, o.checked, `, []string{client}},
	{"desk: a ref is signed again without a look in the history", "client/inquiry.go",
		`keys.find(q.in.RefKey())`, `keys.find(instruction.RefKey{})`, []string{client}},
	{"desk: a sender signs another's false Checked", "client/refs.go",
		`err == nil && in.Checked > use.Checked`, `false`, []string{client}},
	{"desk: a made-up ref is signed with less than its height", "client/refs.go",
		`if in.Checked < least {`, `if false {`, []string{client}},
	{"desk: a receipt of other terms is the answer", "client/referrals.go",
		`r != nil && !r.Instruction.SameTerms(&q.in)`, `false`, []string{client}},
	{"desk: a cosigner takes the refusal of another copy", "client/inquiry.go",
		`r.Instruction.Checked == signed.Checked`, `true`, []string{client}},
	{"desk: a retired table's receipt needs no entry", "client/ref_checker.go",
		`r.network.checkHead(of.Block) != nil || `, ``, []string{client}},
	{"desk: without a key, one node's word bears out a retired table's receipt", "client/referrals.go",
		`; !c.credible(nodes) {`, `; false {`, []string{client}},
	{"desk: a use before a migration hides the one with our terms", "client/inquiry.go",
		`2*vote(r.Instruction.SameTerms(&q.in))`, `0`, []string{client}},
	{"desk: a draft's ref is not reserved", "client/refs.go",
		`Target: in.Ref, `, `Target: "other", `, []string{client}},
	{"desk: a damaged cache is believed", keycache + "/file.go",
		` || crc32.Checksum(record, castagnoli) != binary.BigEndian.Uint32(header[4:])`, ``, []string{keycache}},
	{"desk: a cache may have a gap, or be of another history", keycache + "/keycache.go",
		`if s.before != c.root {`, `if false {`, []string{keycache, client}},
	{"desk: one node's rejection ends the trying", "client/rejections.go",
		`!c.isRejectedByPool(s, it, reason), `, ``, []string{client}},
	{"desk: a rejection from below what is verified counts", "client/rejections.go",
		`height < min(it.floor, c.floor())`, `false`, []string{client}},
	{"desk: what has had a step is called undecided", "client/rejections.go",
		`(it.steppedAt > 0 || `, `(`, []string{client}},
	{"desk: a trade may enter after its give-up time", "client/order.go",
		`= in.Deadline(), nil`, `= in.Expiry, nil`, []string{client}},
	{"desk: cosign signs another's false Checked", "cmd/tidewater/cosign.go",
		`if signer.Member != draft.Sender() || `, `if true || `, []string{"cmd/tidewater"}},
	{"desk: lines in order go on after one that is undecided", "internal/desk/bulk/send.go",
		`if !o.InOrder || `, `if true || `, []string{"cmd/tidewater"}},
}
