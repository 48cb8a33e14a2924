package instruction

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// tradesOf returns trades in which member 5 sells to some buyers in turn. Each member signs once.
func tradesOf(count int, buyers ...uint64) []*Instruction {
	byMember, all := map[uint64][]*Instruction{}, make([]*Instruction, count)
	for i := range all {
		in := trade()
		in.Ref, in.To.Member = fmt.Sprint("T-", i), buyers[i%len(buyers)]
		all[i], byMember[in.To.Member] = &in, append(byMember[in.To.Member], &in)
	}
	byMember[5] = all
	for member, own := range byMember {
		SignTogether(testChain, signerOf(member), own...)
	}
	return all
}

func encodeAll(instructions []*Instruction) (encoded [][]byte) {
	for _, in := range instructions {
		encoded = append(encoded, in.Encode())
	}
	return encoded
}

func TestEachOfAGroupStandsAloneAndIsTheSameInstruction(t *testing.T) {
	for _, count := range []int{1, 2, 3, 5, 8, 13, MaxGroupSize + 2} {
		all := tradesOf(count, 2, 3, 4)
		for _, in := range append(all[:min(count, 13):min(count, 13)], all[count-1]) {
			decoded, err := Decode(in.Encode())
			if err != nil || !reflect.DeepEqual(decoded, *in) {
				t.Fatalf("%s of %d: got %+v, %v", in.Ref, count, decoded, err)
			}
			if err := errors.Join(NewVerifier(testChain, testKeys).Verify(in), NewVerifier(testChain, testKeys).VerifyAll([][]byte{in.Encode()})); err != nil {
				t.Errorf("%s of %d: %v", in.Ref, count, err)
			}
			alone := signed(*in)
			if body, _ := Split(in.Encode()); !bytes.Equal(body, alone.AppendBody(nil)) || Load(in.Encode()) != len(alone.Encode()) {
				t.Errorf("%s of %d has another body or load when it is signed alone", in.Ref, count)
			}
		}
	}
}

// The verifier has just passed the rest of the group, with the very same signatures.
func TestNoBitOfAGroupsInstructionCanChange(t *testing.T) {
	encoded, verifier := encodeAll(tradesOf(6, 2, 3)), NewVerifier(testChain, testKeys)
	must.Succeed(t, verifier.VerifyAll(encoded))
	for bit := range 8 * len(encoded[2]) {
		changed := bytes.Clone(encoded[2])
		changed[bit/8] ^= 1 << (bit % 8)
		if verdicts := verifier.VerifyEach([][]byte{encoded[1], changed}); verdicts[0] != nil || verdicts[1] == nil {
			t.Fatalf("with bit %d changed, got %v", bit, verdicts)
		}
	}
	if err := NewVerifier([32]byte{8}, testKeys).VerifyAll(encoded); !errors.Is(err, ErrBadSignature) {
		t.Errorf("on another chain, got %v", err)
	}
}

func TestAGroupsSignatureCoversNothingElse(t *testing.T) {
	all := tradesOf(4, 2)
	first, second := all[0].Signatures[0], all[1].Signatures[0]
	for name, path := range map[string]Path{
		"no path": "", "a neighbour's path": second.Path, "a shorter path": first.Path[:len(first.Path)-32], "only a salt": first.Path[:pathHeaderSize],
		"too long a path": first.Path + Path(strings.Repeat("h", 32*(maxPathLength-1))),
	} {
		in := *all[0]
		in.Signatures = []Signature{{first.Member, first.KeyVersion, first.SignedAt, first.Bytes, path}, in.Signatures[1]}
		if NewVerifier(testChain, testKeys).VerifyAll([][]byte{all[1].Encode(), in.Encode()}) == nil {
			t.Errorf("it passes with %s", name)
		}
	}
	alone := signed(trade())
	if _, err := Decode(append(alone.Encode(), 0, 0)); err == nil {
		t.Error("empty paths give an instruction a second encoding")
	}
}

// The buyer of the first trade sees the hash of the second, and guesses all of its terms.
func TestACounterpartyCannotTestAGuessAtTheRestOfAGroup(t *testing.T) {
	all := tradesOf(2, 2, 3)
	seen, guess := all[0].Signatures[0].Path, all[1].appendSigned(nil)
	if seen.sibling(0) != groupLeaf(all[1].Signatures[0].Path.salt(), guess) {
		t.Fatal("the guess is wrong even with the right salt")
	}
	// The best that it can do is to sign the same group with a key of its own, or to reuse its own salt.
	imitation := []*Instruction{new(*all[0]), new(*all[1])}
	SignTogether(testChain, Signer{Member: 5, Secret: signerOf(2).Secret}, imitation...)
	for _, salt := range []string{seen.salt(), imitation[1].Signatures[0].Path.salt(), string(make([]byte, saltSize))} {
		if seen.sibling(0) == groupLeaf(salt, guess) {
			t.Errorf("the salt %x confirms the guess", salt)
		}
	}
}

func (c *checkedSignatures) count() (count int) {
	for place := 0; c.places != nil && place < checkedPlaces; place++ {
		if c.places[place] != (claim{}) {
			count++
		}
	}
	return count
}

func TestASignatureIsCheckedOnceAndOnlyRememberedIfRight(t *testing.T) {
	encoded, verifier := encodeAll(tradesOf(40, 2, 3)), NewVerifier(testChain, testKeys)
	wrong := signed(trade())
	wrong.Signatures[1].Bytes[40] ^= 1
	for range 2 {
		if verifier.VerifyAll([][]byte{encoded[0], wrong.Encode()}) == nil || verifier.checked.count() > 0 {
			t.Fatal("a wrong signature passed, or was remembered")
		}
	}
	must.Succeed(t, verifier.VerifyAll(encoded[:2]))
	for _, key := range verifier.cache {
		key.expanded = nil // Any further check would fail.
	}
	if err := errors.Join(verifier.VerifyAll(encoded), verifier.VerifyEach(encoded[7:8])[0]); err != nil || verifier.checked.count() != 3 {
		t.Errorf("got %v, and %d signatures for three groups", err, verifier.checked.count())
	}
}

func TestTheMemoryOfCheckedSignaturesIsBounded(t *testing.T) {
	var checked checkedSignatures
	nth := func(n int) claim { return claim{byte(n), byte(n >> 8), byte(n >> 16)} }
	for n := range checkedPlaces + 1 {
		checked.add(nth(n + 1))
	}
	if checked.has(nth(1)) || !checked.has(nth(2)) || !checked.has(nth(checkedPlaces+1)) || checked.has(nth(checkedPlaces+2)) {
		t.Error("it doesn't keep just the last claim for each place")
	}
}

func TestAnySelectionInAnyOrderUnpacksToWhatDesksSent(t *testing.T) {
	all, random := encodeAll(tradesOf(37, 2, 3, 4, 5)), rand.New(rand.NewPCG(1, 1))
	for _, in := range oneOfEachKind() {
		all = append(all, in.Encode())
	}
	for range 300 {
		some := make([][]byte, 1+random.IntN(2*len(all)))
		for i := range some {
			some[i] = all[random.IntN(len(all))] // perhaps twice
		}
		if whole, err := unpack(Pack(some)); err != nil || !slices.EqualFunc(whole, some, bytes.Equal) {
			t.Fatalf("%d instructions came back changed: %v", len(some), err)
		}
	}
}

func TestAWholeGroupIsPackedWithOneSignatureAndNoHash(t *testing.T) {
	_, packed := Pack(encodeAll(tradesOf(100, 2)))
	if most := 1 + 2*64 + 200*(saltSize+3); PackedSignatures(packed) != 2 || len(packed) > most {
		t.Errorf("got %d signatures in %d bytes, want 2 in at most %d", PackedSignatures(packed), len(packed), most)
	}
}

// Under ZIP-215, a key of small order has a signature that fits every message.
func TestGroupsWithTheSameSignatureAreKeptApart(t *testing.T) {
	all := append(tradesOf(2, 2), tradesOf(7, 3)...)
	for _, in := range all {
		in.Signatures[0].Bytes = [64]byte{1}
	}
	if whole, err := unpack(Pack(encodeAll(all))); err != nil || !slices.EqualFunc(whole, encodeAll(all), bytes.Equal) {
		t.Errorf("they came back changed: %v", err)
	}
}

// Or a relay could have an instruction pass the check, and then be skipped by the ledger.
func TestOnlyBodiesAreUnpacked(t *testing.T) {
	in := signed(trade())
	bodies, packed := Pack([][]byte{in.Encode()})
	for _, body := range [][]byte{in.Encode(), append(bytes.Clone(bodies[0]), 0), bodies[0][:len(bodies[0])-1]} {
		if _, err := unpack([][]byte{body}, packed); err == nil {
			t.Errorf("%x was taken for a body", body)
		}
	}
	for name, changed := range map[string][]byte{
		"none": {0}, "padded": append(bytes.Clone(packed), 0), "one missing": slices.Concat([]byte{1}, packed[1:66]),
		"one twice": slices.Concat(packed[:66], packed[1:65], []byte{firstLeafTag + 1}),
	} {
		if _, err := unpack(bodies, changed); err == nil {
			t.Errorf("%s: it was unpacked", name)
		}
	}
}

func unpack(bodies [][]byte, packed []byte) ([][]byte, error) {
	read, err := ReadPacked(bodies, packed, nil)
	if err != nil {
		return nil, err
	}
	return read.Unpack(), nil
}

// passesPacked also holds the check of packed signatures to that of whole instructions.
func passesPacked(bodies [][]byte, packed []byte) bool {
	read, err := ReadPacked(bodies, packed, nil)
	if err != nil {
		return false
	}
	passes := NewVerifier(testChain, testKeys).VerifyPacked(read) == nil
	if passes != (NewVerifier(testChain, testKeys).VerifyAll(read.Unpack()) == nil) {
		panic("the instructions get another verdict once they are unpacked")
	}
	return passes
}

func TestOneOfEachGroupIsEnoughToFindAnyChangedBit(t *testing.T) {
	bodies, packed := Pack(encodeAll(tradesOf(6, 2, 3))[:5])
	if checked := slices.Collect(must.Get(ReadPacked(bodies, packed, nil)).toCheck); len(checked) != 3 || !passesPacked(bodies, packed) {
		t.Fatalf("%d signatures are checked for three groups, or they don't pass", len(checked))
	}
	for _, part := range [][]byte{bodies[4], packed} {
		for bit := range 8 * len(part) {
			part[bit/8] ^= 1 << (bit % 8)
			if passesPacked(bodies, packed) {
				t.Fatalf("it passes with bit %d of %d bytes changed", bit, len(part))
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// A signer chooses its leaves, and can have a relay pack them as it likes.
func TestALeafPassesOnlyInTheNameOfItsGroupsSigner(t *testing.T) {
	thief, ownKey := signerOf(5), func(member uint64) Key { key, _ := testKeys(member, 0); return key }
	cancel := func(by uint64) *Instruction {
		return &Instruction{Kind: Cancel, Ref: "r", Expiry: 1, By: by, Target: "t"}
	}
	petition := func(key Key) *Instruction {
		return &Instruction{Kind: Petition, Ref: "p", Expiry: 1, By: ValidatorSender(7), Key: key, Governance: Governance{Amendment: "\x01"}}
	}
	for name, c := range map[string]struct {
		group  []*Instruction
		signer Signer
	}{
		"another member's":          {[]*Instruction{cancel(5), cancel(6)}, thief},
		"a petition by another key": {[]*Instruction{petition(ownKey(5)), petition(ownKey(6))}, Signer{Member: ValidatorSender(7), Secret: thief.Secret}},
	} {
		SignTogether(testChain, c.signer, c.group...)
		c.group[1].Signatures[0].Member = c.group[1].By
		if encoded := encodeAll(c.group); !passesPacked(Pack(encoded[:1])) || passesPacked(Pack(encoded)) {
			t.Errorf("%s: the first alone must pass, and the two must not", name)
		}
	}
}

// FuzzUnpack is a relay that writes what it likes for the signatures of some real bodies.
func FuzzUnpack(f *testing.F) {
	all := encodeAll(tradesOf(7, 2, 3, 4, 6, 7))
	sent := append(all[:3:3], all[5])
	bodies, packed := Pack(sent)
	f.Add(packed)
	f.Add(slices.Concat([]byte{1}, make([]byte, 64+40)))
	verifier := NewVerifier(testChain, testKeys)
	f.Fuzz(func(t *testing.T, packed []byte) {
		read, err := ReadPacked(bodies, packed, nil)
		if err == nil && verifier.VerifyPacked(read) == nil && !slices.EqualFunc(read.Unpack(), sent, bytes.Equal) {
			t.Errorf("%x passes, and is not what the desks sent", packed)
		}
	})
}

func forgetChecks(b *testing.B, verifier *Verifier) {
	b.StopTimer()
	clear(verifier.checked.places[:])
	b.StartTimer()
}

// BenchmarkCheckAGathering is a relay's work for what a busy desk gathers, with members as uneven as the bench's.
func BenchmarkCheckAGathering(b *testing.B) {
	for _, size := range []int{40, 200, 660} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			members := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 3, testMembers-1)
			byMember, all := map[uint64][]*Instruction{}, make([]*Instruction, size)
			for i := range all {
				in := new(trade())
				in.Ref, in.From.Member, in.To.Member = fmt.Sprint(i), members.Uint64()/3*3, members.Uint64()
				all[i], byMember[in.From.Member] = in, append(byMember[in.From.Member], in)
				if cosigner, needed := in.Cosigner(); needed && i%2 == 0 {
					byMember[cosigner] = append(byMember[cosigner], in)
				} else {
					in.Kind, in.Currency, in.Amount, in.To.ID = FOP, "", 0, "2"
				}
			}
			for member, own := range byMember {
				SignTogether(testChain, signerOf(member), own...)
			}
			bodies, packed := Pack(encodeAll(all))
			verifier := NewVerifier(testChain, testKeys)
			for b.Loop() {
				must.Succeed(b, verifier.VerifyPacked(must.Get(ReadPacked(bodies, packed, nil))))
				forgetChecks(b, verifier)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/transfer")
			b.ReportMetric(float64(PackedSignatures(packed))/float64(size), "signatures/transfer")
			b.ReportMetric(float64(len(packed))/float64(size), "bytes/transfer")
		})
	}
}

// A relay checks one signature for each packed tree, and must not take that to cover a leaf that names another time.
func TestAPackerCannotChangeTheTimeOfOneInstructionOfAGroup(t *testing.T) {
	all := tradesOf(4, 2)
	for changed := range 2 {
		all[2].Signatures[0].SignedAt += int64(changed)
		bodies, signatures := Pack([][]byte{all[0].Encode(), all[1].Encode(), all[2].Encode()})
		err := NewVerifier(testChain, testKeys).VerifyPacked(must.Get(ReadPacked(bodies, signatures, nil)))
		if (err != nil) != (changed > 0) {
			t.Errorf("with the time changed by %d ms, got %v", changed, err)
		}
	}
}

// A remoteKey shows nothing but crypto.Signer, as a key in an HSM does.
type remoteKey struct {
	crypto.Signer
	failure error
}

func (k remoteKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, _ := k.Signer.Sign(random, message, options)
	return signature, k.failure
}

func TestAKeyThatIsNotInMemorySignsOrSaysWhyNot(t *testing.T) {
	for _, failure := range []error{nil, io.ErrClosedPipe} {
		for size := 1; size <= 2; size++ {
			var group []*Instruction
			for _, ref := range []string{"A", "B"}[:size] {
				group = append(group, &Instruction{Kind: Open, Ref: ref, Expiry: 1, To: Account{Member: 5, ID: ref}})
			}
			err := SignTogether(testChain, Signer{Member: 5, Secret: remoteKey{signerOf(5).Secret, failure}}, group...)
			if !errors.Is(err, failure) || errors.Is(err, ErrCannotSign) != (group[0].Signatures == nil) {
				t.Fatalf("got %v and %d signatures from a key that gives %v", err, len(group[0].Signatures), failure)
			}
			if err == nil {
				if err := NewVerifier(testChain, testKeys).VerifyEach([][]byte{group[0].Encode()})[0]; err != nil {
					t.Error(err)
				}
			}
		}
	}
}
