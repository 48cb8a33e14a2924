package instruction

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var testChain = [32]byte{7}

const testMembers = 180

func signerOf(member uint64) Signer {
	return Signer{Member: member, Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", member))}.At(time.UnixMilli(1_799_999_400_000))
}

func testKeys(member, version uint64) (Key, bool) {
	return Key(signerOf(member).Secret.Public().(ed25519.PublicKey)), member < testMembers && version == 0
}

func signed(in Instruction, others ...uint64) Instruction {
	for _, member := range slices.Concat(others, in.Cosigners(), []uint64{in.Sender()}) {
		in.Sign(testChain, signerOf(member))
	}
	return in
}

func trade() Instruction {
	return Instruction{Kind: DVP, Ref: "T-1", Checked: 300, Expiry: 1_800_000_000_000, From: Account{5, "300"}, To: Account{2, "1"},
		ISIN: "US0378331005", Quantity: 1000, Currency: "USD", Amount: 99_500}
}

func oneOfEachKind() []Instruction {
	key, _ := testKeys(9, 0)
	petitioner, _ := testKeys(ValidatorSender(7), 0)
	from, to, isin := Account{5, strings.Repeat("~", MaxAccountIDLength)}, Account{2, "0"}, "AU0000XVGZA3"
	all := []Instruction{
		{Kind: FOP, From: from, To: to, ISIN: isin, Quantity: MaxQuantity},
		{Kind: DVP, From: from, To: to, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: Deliver, From: from, To: to, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: Receive, From: from, To: to, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 2},
		{Kind: Cancel, By: 3, Target: strings.Repeat("𝄞", MaxRefLength)},
		{Kind: DeliverFree, From: from, To: to, ISIN: isin, Quantity: 1, Schedule: Schedule{Hold: true}},
		{Kind: ReceiveFree, From: from, To: to, ISIN: isin, Quantity: 1, Schedule: Schedule{MaxDate, 7, MaxTime, true, false, true, Top, Matching{"deal", "", "client"}, Links{After: "purchase"}, Repo{}, true}},
		{Kind: Hold, By: 3, Target: "T-1", TargetSender: new(uint64(0))},
		{Kind: Release, By: 3, Target: "T-1"},
		{Kind: Register, By: 3, Governance: Governance{Asset: isin}, BondTerms: &BondTerms{"EUR", MaxDate, 10, 5, 0}},
		{Kind: Register, By: 3, Governance: Governance{Asset: isin}, BondTerms: &BondTerms{"EUR", 0, 1, 1, MaxFaceDecimals}},
		{Kind: Admit, By: 3, Subject: 900, Key: key, SubjectName: "Société"},
		{Kind: AddHoliday, By: 3, Date: MaxDate},
		{Kind: SetCutOffs, By: 3, Date: 1, CutOffs: CutOffs{DvP: 1, FoP: 1}, CutOffZone: "UTC 2027-01-01T00:00+00:00"},
		{Kind: SetCutOffs, By: 3, Date: MaxDate, CutOffs: CutOffs{DvP: 1, FoP: 1439}},
		{Kind: Modify, By: 3, Target: "T-1", Change: Change{new(Normal), new(true)}},
		{Kind: Deliver, From: from, To: to, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 2, Schedule: Schedule{Links: Links{"a", "b", true}, Repo: Repo{MaxTime, 3}}},
		{Kind: Pledge, From: to, To: to.PledgedTo(3), ISIN: isin, Quantity: 1, Subject: 3},
		{Kind: EndPledge, By: 3, From: to.PledgedTo(3), To: to, Currency: "EUR", Amount: 2},
		{Kind: Void, By: 3},
		{Kind: Reserve, By: 3, Target: "T-1", Until: MaxTime},
		{Kind: Issue, By: 3, To: to, ISIN: isin, Quantity: 1},
		{Kind: Redeem, By: 3, From: from, ISIN: isin, Quantity: 1},
		{Kind: Fund, By: 3, To: to, Currency: "EUR", Amount: 2},
		{Kind: Withdraw, By: 3, From: from, Currency: "EUR", Amount: 2},
		{Kind: Admit, By: 3, Subject: 900, Key: key, BIC: "ALDRGB2LXXX"},
		{Kind: Suspend, By: 3, Subject: 4},
		{Kind: Reinstate, By: 3, Subject: 4},
		{Kind: ReplaceKey, By: 3, Key: key},
		{Kind: Amend, By: 3, Governance: Governance{Amendment: "\xff\x00"}},
		{Kind: Petition, By: ValidatorSender(7), Key: petitioner, Governance: Governance{Amendment: "\x01"}},
		{Kind: Retract, By: 3, Governance: Governance{Serial: 300}},
		{Kind: Appoint, By: 3, Subject: 4, Governance: Governance{Role: Issuer}},
		{Kind: Dismiss, By: 3, Subject: 4, Governance: Governance{Role: CashAgent}},
		{Kind: Assign, By: 3, Subject: 4, Governance: Governance{Asset: isin}},
		{Kind: AnnounceKey, By: 3, Subject: 4, Key: key, Governance: Governance{Version: 1}},
		{Kind: Object, By: 3},
		{Kind: RestoreKey, By: 3, Subject: 4, Key: key, Governance: Governance{Version: 1}},
		{Kind: RevokeKey, By: 3, Key: key},
		{Kind: Open, To: from, Unsolicited: true},
		{Kind: Pay, From: from, To: to, Currency: "EUR", Amount: 2},
		{Kind: Coupon, From: from, ISIN: isin, Quantity: 100, Currency: "EUR", Amount: 2, Record: 7, Schedule: Schedule{Due: 9, Wait: true}},
		{Kind: Repay, From: from, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 100, Subject: 3},
		{Kind: Repay, From: from, ISIN: isin, Quantity: 1, Currency: "EUR", Amount: 100, Subject: 3, OtherOperators: []uint64{0, 4}},
	}
	for i, in := range all {
		in.Ref, in.Expiry = "ref "+in.Kind.String(), 1
		all[i] = signed(in)
		if in.Kind.ByOperators() {
			all[i] = signed(in, 8, 1)
		}
	}
	return all
}

func TestEveryKindRoundTripsAndVerifies(t *testing.T) {
	verifier := NewVerifier(testChain, testKeys)
	for _, in := range oneOfEachKind() {
		decoded, err := Decode(in.Encode())
		if err != nil || !reflect.DeepEqual(decoded, in) {
			t.Errorf("%v: got %+v, %v", in.Kind, decoded, err)
		}
		if err := errors.Join(in.Validate(), verifier.Verify(&in), verifier.verifyAll([][]byte{in.Encode()})); err != nil {
			t.Errorf("%v: %v", in.Kind, err)
		}
		if kind, err := ParseKind(in.Kind.String()); kind != in.Kind {
			t.Errorf("%v parses as %v, %v", in.Kind, kind, err)
		}
	}
}

func TestNoByteCanChange(t *testing.T) {
	verifier := NewVerifier(testChain, testKeys)
	good := signed(trade())
	for _, in := range oneOfEachKind() {
		for i := range in.Encode() {
			changed := in.Encode()
			changed[i] ^= 1 << (i % 8)
			if verifier.verifyEncoded(good.Encode()) != nil || verifier.verifyEncoded(good.Encode(), changed) == nil {
				t.Fatalf("%v passes with byte %d changed", in.Kind, i)
			}
		}
	}
}

func TestSignaturesBindChainAndKey(t *testing.T) {
	in := signed(trade())
	if err := NewVerifier([32]byte{8}, testKeys).verifyAll([][]byte{in.Encode()}); !errors.Is(err, ErrBadSignature) {
		t.Errorf("on another chain: %v", err)
	}
	in.Signatures[1].KeyVersion = 1
	if err := NewVerifier(testChain, testKeys).verifyAll([][]byte{in.Encode()}); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("with a later key version: %v", err)
	}
}

func TestTermsLeaveOutOnlyExpiryAndSignatures(t *testing.T) {
	first, retry, other := signed(trade()), trade(), trade()
	retry.Expiry++
	other.Amount++
	if !first.SameTerms(&retry) || first.SameTerms(&other) {
		t.Error("a new expiry must keep the terms, and a new amount change them")
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for i, test := range []struct {
		field string
		spoil func(*Instruction)
	}{
		{"kind", func(in *Instruction) { in.Kind = 99 }},
		{"ref", func(in *Instruction) { in.Ref = "" }},
		{"ref", func(in *Instruction) { in.Ref = strings.Repeat("r", 36) }},
		{"ref", func(in *Instruction) { in.Ref = "\xff" }},
		{"expiry", func(in *Instruction) { in.Expiry = -1 }},
		{"give_up", func(in *Instruction) { in.Schedule = Schedule{Due: 5, GiveUp: 4} }},
		{"schedule", func(in *Instruction) { in.Schedule.Matching.CommonRef = "deal" }},
		{"common_ref", func(in *Instruction) { in.Kind, in.Schedule.Matching.CommonRef = Deliver, strings.Repeat("r", 36) }},
		{"from_client", func(in *Instruction) { in.Kind, in.Schedule.Matching.FromClient = Deliver, "\xff" }},
		{"to_client", func(in *Instruction) { in.Kind, in.Schedule.Matching.ToClient = Deliver, strings.Repeat("é", 36) }},
		{"due", func(in *Instruction) { in.Schedule.Due = MaxTime + 1 }},
		{"partial", func(in *Instruction) { in.Schedule.Partial = true }},
		{"priority", func(in *Instruction) { in.Schedule.Priority = Top + 1 }},
		{"schedule", func(in *Instruction) {
			*in = Instruction{Kind: Hold, Ref: "r", Target: "t", Expiry: 1, Schedule: Schedule{Wait: true}}
		}},
		{"isin", func(in *Instruction) { in.ISIN = "US0378331006" }},
		{"isin", func(in *Instruction) { in.ISIN = "us0378331005" }},
		{"isin", func(in *Instruction) { in.ISIN = "USD" }},
		{"quantity", func(in *Instruction) { in.Quantity = 0 }},
		{"quantity", func(in *Instruction) { in.Quantity = MaxQuantity + 1 }},
		{"currency", func(in *Instruction) { in.Currency = "usd" }},
		{"currency", func(in *Instruction) { in.Kind = FOP }},
		{"amount", func(in *Instruction) { in.Amount = 0 }},
		{"signatures", func(in *Instruction) { in.Signatures = in.Signatures[:1] }},
		{"signatures", func(in *Instruction) { in.Signatures[1].Member = 5 }},
		{"signatures", func(in *Instruction) { in.Kind = Deliver }},
		{"key", func(in *Instruction) { *in = Instruction{Kind: ReplaceKey, Ref: "r", Expiry: 1, Key: Key{1}} }},
		{"signatures", func(in *Instruction) {
			*in = Instruction{Kind: Suspend, Ref: "r", Expiry: 1, Signatures: []Signature{{}, {Member: 1}, {Member: 1}}}
		}},
	} {
		in := signed(trade())
		test.spoil(&in)
		if fault, ok := errors.AsType[*FieldError](in.Validate()); !ok || fault.Field != test.field {
			t.Errorf("case %d: got %v, want a fault in %s", i, fault, test.field)
		}
		if _, err := Decode(in.Encode()); err == nil {
			t.Errorf("case %d decodes", i)
		}
	}
}

func TestPublishedISINs(t *testing.T) {
	for _, isin := range []string{"US0378331005", "AU0000XVGZA3", "GB0002634946", "DE000BAY0017", "US38259P5089"} {
		if err := CheckISIN(isin); err != nil {
			t.Error(err)
		}
	}
}

func TestParseDoesNotAllocate(t *testing.T) {
	in := signed(trade())
	data := in.Encode()
	if allocations := testing.AllocsPerRun(10, func() { _ = in.Parse(data) }); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func FuzzDecodeLeaf(f *testing.F) {
	for _, in := range oneOfEachKind() {
		f.Add(AppendLeaf(nil, in.AppendBody(nil), Settled, Salt{1}))
		f.Add((&Progress{Total: Movement{1, 2}, Held: ToSide}).Append(AppendLeaf(nil, in.AppendBody(nil), OnHold, Salt{1})))
	}
	f.Fuzz(func(t *testing.T, leaf []byte) {
		in, outcome, progress, err := DecodeLeaf(leaf)
		if err == nil && (in.Validate() != nil || !bytes.Equal(progress.Append(AppendLeaf(nil, in.AppendBody(nil), outcome, Salt(leaf[1:]))), leaf)) {
			t.Fatalf("%x decodes, but is not the canonical form of a valid instruction", leaf)
		}
		if sender := SenderOf(leaf[min(1+len(Salt{}), len(leaf)):]); err == nil && sender != in.Sender() {
			t.Fatalf("%x is member %d's, not %d's", leaf, in.Sender(), sender)
		}
		if body := in.AppendBody(nil); err == nil {
			split, _ := Split(in.Encode())
			if _, ref := NameOf(body); ref != in.Ref || !bytes.Equal(in.TermsIn(body), in.AppendTerms(nil)) || !bytes.Equal(split, body) {
				t.Fatalf("%x has another ref, terms or body when it is not parsed in full", leaf)
			}
		}
	})
}

func BenchmarkVerifyAll(b *testing.B) {
	for _, size := range []int{1, 8, 16, 64, 256, 600, 1200, 2400} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var encoded [][]byte
			for i := range uint64(size) {
				in := trade()
				in.Ref, in.From.Member, in.To.Member = fmt.Sprint(i), i%testMembers, (i*7+1)%testMembers
				in = signed(in)
				encoded = append(encoded, in.Encode())
			}
			verifier := NewVerifier(testChain, testKeys)
			for b.Loop() {
				if err := verifier.verifyAll(encoded); err != nil {
					b.Fatal(err)
				}
				forgetChecks(b, verifier)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size*2), "ns/signature")
		})
	}
}

// Otherwise an operator could put its own signature on a repayment, and then cancel that by revoking its key.
func TestOnlyTheOperatorsThatARepaymentNamesCanSignIt(t *testing.T) {
	sound := signed(Instruction{Kind: Repay, Ref: "R", Expiry: 1, From: Account{Member: 1, ID: "A"}, ISIN: "US0378331005", Quantity: 1,
		Currency: "EUR", Amount: 1, Subject: 3, OtherOperators: []uint64{0}})
	added, swapped, stripped := sound, sound, sound
	added.Sign(testChain, signerOf(2))
	stripped.Signatures = slices.DeleteFunc(slices.Clone(sound.Signatures), func(s Signature) bool { return s.Member == 0 })
	swapped.Signatures = stripped.Signatures
	swapped.Sign(testChain, signerOf(2))
	for name, in := range map[string]Instruction{"sound": sound, "added": added, "swapped": swapped, "stripped": stripped} {
		if _, err := Decode(in.Encode()); (err == nil) != (name == "sound") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
