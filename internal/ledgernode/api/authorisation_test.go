package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
	"github.com/tidewater-clearing/tidewater/receipt"
)

func (d *desk) authorisation(caller, sender uint64, ref string) ([]byte, error) {
	response, err := d.GetAuthorisation(d.as(caller), &v1.GetAuthorisationRequest{Sender: sender, Ref: ref})
	return response.GetAuthorisation(), err
}

func (d *desk) verifier() *receipt.Verifier { return must.Get(receipt.NewVerifier(d.Genesis)) }

// replaceKey has member 1 go on to a version of its key, and returns the receipt.
func (d *desk) replaceKey(ref string, version uint64) []byte {
	d.finalize(d.signedWith(version-1, &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: ref, Expiry: 1 << 50, By: 1, Key: ledgertest.Key(1, version)}))
	return must.Get(d.GetStatus(d.bearing(d.token(1, version)), &v1.GetStatusRequest{Refs: []string{ref}})).Statuses[0].Receipt
}

func TestAPartyLearnsWhoSignedWhateverHasBecomeOfTheKeys(t *testing.T) {
	d := newDesk(t)
	admission := d.signedWith(0, &instruction.Instruction{Kind: instruction.Admit, Ref: "admit", Expiry: 1 << 50, By: 3, Subject: 5, Key: ledgertest.Key(5, 0)})
	admission.Sign(d.ID, ledgertest.Signer(0, 0))
	byNewcomer, waiting := d.Transfer("newcomer", 1), d.Transfer("waiting", 1)
	byNewcomer.From.Member, byNewcomer.Signatures = 5, nil
	waiting.Kind, waiting.Currency, waiting.Amount = instruction.Deliver, "USD", 1
	cancellation := &instruction.Instruction{Kind: instruction.Cancel, Ref: "cancel", Expiry: 1 << 50, By: 1, Target: "waiting"}
	signed := []*instruction.Instruction{d.Transfer("first", 1), d.signedWith(0, waiting), d.signedWith(0, byNewcomer), d.signedWith(1, d.Transfer("second", 1))}
	d.finalize(admission, signed[0], signed[1])
	d.replaceKey("key 1", 1)
	d.finalize(signed[2], signed[3], d.signedWith(1, cancellation))
	d.replaceKey("key 2", 2)
	for _, in := range signed {
		proof := must.Get(d.verifier().VerifyAuthorisation(must.Get(d.authorisation(2, in.Sender(), in.Ref))))
		proof = must.Get(d.verifier().VerifyAuthorisation(must.Get(json.Marshal(proof))))
		key := ledgertest.Key(in.Sender(), in.Signatures[0].KeyVersion)
		if !bytes.Equal(proof.Signed.Encode(), in.Encode()) || !slices.Equal(proof.Keys, []instruction.Key{key}) || !proof.Receipt.Outcome.Ended() {
			t.Errorf("%s: got %v", in.Ref, proof.Fields())
		}
	}
}

func TestAKeyThatWasRestoredIsProvenOnlyByItsRestoration(t *testing.T) {
	d := newDesk(t, func(file *genesis.File) { file.Roles.Operators = []uint64{3, 0} })
	byOperators := func(kind instruction.Kind, ref string) (*receipt.Receipt, []byte) {
		in := &instruction.Instruction{Kind: kind, Ref: ref, Expiry: 1 << 50, By: 3, Subject: 1, Key: ledgertest.Key(1, 1)}
		in.Version = 1
		in = d.signedWith(0, in)
		in.Sign(d.ID, ledgertest.Signer(0, 0))
		d.finalize(in)
		compact := d.submit(0, in)[0].Receipt
		return must.Get(d.verifier().Verify(compact)), compact
	}
	_, notice := byOperators(instruction.AnnounceKey, "notice")
	for try, outcome := 0, instruction.TooSoon; outcome == instruction.TooSoon; try++ {
		restoration, _ := byOperators(instruction.RestoreKey, fmt.Sprint(try))
		outcome = restoration.Outcome
	}
	in := d.signedWith(1, d.Transfer("trade", 1))
	d.finalize(in)
	proof := must.Get(d.verifier().VerifyAuthorisation(must.Get(d.authorisation(2, 1, "trade"))))
	if _, err := d.verifier().VerifyAuthorisation(receipt.JoinAuthorisation(proof.Receipt.Compact(), in.Signatures[0].Bytes[:], [][]byte{notice})); err == nil {
		t.Error("a mere notice passed for the key's proof")
	}
}

func TestOthersCannotTellAUsedRefFromAnUnusedOne(t *testing.T) {
	d := newDesk(t)
	d.finalize(d.Transfer("secret", 1))
	_, used := d.authorisation(3, 1, "secret")
	_, unused := d.authorisation(3, 1, "guess")
	if connect.CodeOf(used) != connect.CodeNotFound || used.Error() != unused.Error() {
		t.Errorf("got %v and %v", used, unused)
	}
	if _, err := d.GetAuthorisation(d.ctx, &v1.GetAuthorisationRequest{Sender: 1, Ref: "secret"}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("without a token: %v", err)
	}
}

// The forger has every one of the member's keys but the one that the receipt names.
func TestAnAuthorisationCannotBeForged(t *testing.T) {
	d := newDesk(t)
	refused := d.signedWith(0, &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "late", Expiry: 1, By: 1, Key: ledgertest.Key(1, 9)})
	others := d.signedWith(0, &instruction.Instruction{Kind: instruction.ReplaceKey, Ref: "other", Expiry: 1 << 50, By: 3, Key: ledgertest.Key(1, 9)})
	d.finalize(refused, others)
	notSettled, ofAnother := d.submit(0, refused)[0].Receipt, d.submit(0, others)[0].Receipt
	first, in := d.replaceKey("key 1", 1), d.signedWith(1, d.Transfer("trade", 1))
	d.finalize(in)
	second, genuine := d.replaceKey("key 2", 2), must.Get(d.authorisation(2, 1, "trade"))
	verifier := d.verifier()
	trade := must.Get(verifier.VerifyAuthorisation(genuine)).Receipt.Compact()
	forge := func(version uint64, keyReceipt []byte) error {
		in.Sign(d.ID, instruction.Signer{Member: 1, KeyVersion: 1, Secret: ledgertest.Signer(1, version).Secret})
		_, err := verifier.VerifyAuthorisation(receipt.JoinAuthorisation(trade, in.Signatures[0].Bytes[:], [][]byte{keyReceipt}))
		return err
	}
	must.Succeed(t, forge(1, first))
	for name, err := range map[string]error{
		"the founding key": forge(0, nil), "a later key": forge(2, second), "a wrong signature": forge(0, first),
		"a key that was refused": forge(9, notSettled), "another member's key": forge(9, ofAnother), "no key's receipt": forge(1, trade),
	} {
		if err == nil {
			t.Errorf("%s passed", name)
		}
	}
	for i := 0; i < len(genuine); i += 7 {
		changed := bytes.Clone(genuine)
		changed[i] ^= 1
		if _, err := verifier.VerifyAuthorisation(changed); err == nil {
			t.Fatalf("byte %d of %d can be changed", i, len(genuine))
		}
	}
}

func TestANodeWithoutTheSignaturesSaysSo(t *testing.T) {
	d := newDesk(t)
	d.Nodes[0].Fail(apitest.Unsigned)
	d.finalize(d.Transfer("fetched", 1))
	if _, err := d.authorisation(2, 1, "fetched"); connect.CodeOf(err) != connect.CodeNotFound || !strings.Contains(err.Error(), "signatures") {
		t.Error(err)
	}
}

func TestANodeWithAGapDeniesNoAuthorisation(t *testing.T) {
	const path = "data/chain/0000000000000001"
	d := newDesk(t)
	d.finalize(d.Transfer("damaged", 1))
	files := d.Nodes[0].Disk
	files.Damage(path, int64(bytes.Index(must.Get(disk.ReadFile(files, path)), []byte("damaged"))))
	_, own := d.authorisation(2, 1, "damaged")
	_, used := d.authorisation(3, 1, "damaged")
	_, unused := d.authorisation(3, 1, "guess")
	if connect.CodeOf(own) != connect.CodeUnavailable || connect.CodeOf(used) != connect.CodeUnavailable || used.Error() != unused.Error() {
		t.Errorf("a party gets %v, and another member %v and %v", own, used, unused)
	}
}

func TestAnArchiveThatHasYetToFetchSignaturesDeniesNoAuthorisation(t *testing.T) {
	d := newDeskOn(t, apitest.StartWithArchives(t, 2, 2))
	d.Nodes[0].Fail(apitest.Unsigned)
	d.finalize(d.Transfer("fetched", 1))
	if _, err := d.authorisation(2, 1, "fetched"); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Error(err)
	}
}
