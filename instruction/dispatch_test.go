package instruction

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

func TestADispatchCoversTheEnvelopeItsTimeAndItsRelay(t *testing.T) {
	const sentAt, relay = 1_900_000_000_000, 7
	for _, count := range []int{1, 5} {
		bare := seal(draftsOf(count, 2)...)
		sent := must.Get(signerOf(5).Dispatch(testChain, bare.Encode(), sentAt, relay))
		e := must.Get(ParseEnvelope(sent))
		must.Succeed(t, NewVerifier(testChain, testKeys).VerifyEnvelopes(e))
		if e.Sending() != (Dispatch{5, 0, sentAt, relay}) || e.SignedAt != sentAt || !e.DatedByDispatch || !bytes.Equal(e.Encode(), sent) || !bytes.Equal(e.Contents, bare.Contents) {
			t.Errorf("%d instructions are read as sent by %+v at %d", count, e.Sending(), e.SignedAt)
		}
		for at := range sent {
			changed := bytes.Clone(sent)
			if changed[at] ^= 1; NewVerifier(testChain, testKeys).verifyEncoded(changed) == nil {
				t.Errorf("byte %d of %d can be changed", at, len(sent))
			}
		}
		if _, err := ParseEnvelope(must.Get(signerOf(5).Dispatch(testChain, sent, sentAt, relay))); err == nil {
			t.Error("an envelope can have two dispatches")
		}
	}
}

func TestAnObserverMayDispatchWhileItsPermitLasts(t *testing.T) {
	const expiry = 1000
	bare, observer := seal(draftsOf(3, 2)...).Encode(), Signer{Member: 5, Secret: signerOf(9).Secret}
	for _, c := range []struct {
		signedBy uint64
		sentAt   int64
		may      bool
	}{{5, expiry, true}, {5, expiry + 1, false}, {2, expiry, false}} {
		permit := must.Get(signerOf(c.signedBy).SignMessage(PermitMessage(testChain, 5, 0, expiry, observer.Public())))
		sent := must.Get(observer.WithPermit(expiry, permit[:]).Dispatch(testChain, bare, c.sentAt, 3))
		if err := NewVerifier(testChain, testKeys).verifyEncoded(sent); (err == nil) != c.may {
			t.Errorf("%+v: %v", c, err)
		}
		for at := range len(sent) - len(bare) {
			changed := bytes.Clone(sent)
			if changed[at] ^= 1; NewVerifier(testChain, testKeys).verifyEncoded(changed) == nil {
				t.Errorf("byte %d can be changed", at)
			}
		}
	}
}

func TestOnlyTheSenderOrALoneInstructionsCosignerMayDispatch(t *testing.T) {
	for _, c := range []struct {
		count  int
		member uint64
		may    bool
	}{{1, 5, true}, {1, 2, true}, {1, 3, false}, {2, 5, true}, {2, 2, false}} {
		sent := must.Get(signerOf(c.member).Dispatch(testChain, seal(draftsOf(c.count, 2)...).Encode(), 5, AnyRelay))
		if err := NewVerifier(testChain, testKeys).verifyEncoded(sent); (err == nil) != c.may {
			t.Errorf("member %d sends %d instructions: %v", c.member, c.count, err)
		}
	}
}

func TestTheDispatchCannotBeTakenOffWhatWasSignedToBeSentLater(t *testing.T) {
	in := trade()
	bare := seal(Draft{&in, []Signer{signerOf(in.Sender()).SendingLater(), signerOf(in.To.Member)}}).Encode()
	if err := NewVerifier(testChain, testKeys).verifyEncoded(bare); !errors.Is(err, ErrNeedsDispatch) {
		t.Errorf("without a dispatch: %v", err)
	}
	must.Succeed(t, NewVerifier(testChain, testKeys).verifyEncoded(must.Get(signerOf(in.Sender()).Dispatch(testChain, bare, 5, 0))))
}
