package drafts

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/bubble"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var network = &epoch.Epoch{Chain: epoch.Hash{1}}

// drafts returns some of every kind.
func drafts() (all []*Draft) {
	for source := ledgertest.NewSource(1); len(all) < 300; {
		for _, body := range source.Block(50, 1_000_000, nil) {
			if in, err := instruction.DecodeBody(body); err == nil {
				all = append(all, &Draft{Instruction: in, Epoch: network})
			}
		}
	}
	return all
}

func survives(t *testing.T, draft *Draft) {
	text, _ := json.Marshal(draft)
	if again, err := ParseDraft(text, network); err != nil || !bytes.Equal(again.Encode(), draft.Encode()) {
		t.Fatalf("%s comes back as %+v, %v", text, again, err)
	}
	if _, err := ParseDraft(text, &epoch.Epoch{Chain: epoch.Hash{2}}); err == nil {
		t.Fatal("a draft is good on another network")
	}
}

func TestADraftSurvivesItsFile(t *testing.T) {
	for _, draft := range drafts() {
		survives(t, draft)
	}
}

func TestKeysThatSignADraftAtOnceDoNotPassForKeysThatSignAsTheySend(t *testing.T) {
	bubble.Run(t, func(t *testing.T) { // Its clock stands still.
		draft := &Draft{Epoch: network, Instruction: instruction.Instruction{Kind: instruction.DVP, Ref: "T", Expiry: 1 << 46,
			From: instruction.Account{Member: 1, ID: "0"}, To: instruction.Account{Member: 2, ID: "0"}}}
		must.Succeed(t, errors.Join(draft.Sign(ledgertest.Signer(2, 0)), draft.Sign(ledgertest.Signer(1, 0))))
		if err := draft.CheckCosigners(4, time.Now().UnixMilli()); err != instruction.ErrNeedsCosignerRef {
			t.Errorf("the ledger says %v", err)
		}
	})
}

func FuzzParseDraft(f *testing.F) {
	for _, draft := range drafts()[:10] {
		text, _ := json.Marshal(draft)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if draft, err := ParseDraft(text, network); err == nil && draft.Expiry < 1<<47 { // JSON's years end at 9999.
			survives(t, draft)
		}
	})
}

func TestADraftThatSaysTwoThingsIsRefused(t *testing.T) {
	text, _ := json.Marshal(drafts()[0])
	for old, shown := range map[string]string{`"ref":`: `"ref":"another",`, `"expiry":`: `"Expiry":"2020-01-01T00:00:00Z",`} {
		if _, err := ParseDraft(bytes.Replace(text, []byte(old), []byte(shown+old), 1), network); err == nil {
			t.Errorf("accepted a draft that also says %s", shown)
		}
	}
}

// Bug 1580. Release 0.3 neither writes nor reads the field unpaid.
func TestASignedDraftOfAnUnpaidUnlockIsAsTheLastReleaseHasIt(t *testing.T) {
	d := &Draft{Instruction: instruction.Instruction{Kind: instruction.Unlock, Ref: "U", By: 1, Target: "S", Unpaid: true, Expiry: 1 << 41}, Epoch: network}
	unsigned := must.Get(json.Marshal(d))
	if _, err := ParseDraft(bytes.Replace(unsigned, []byte(`,"unpaid":"true"`), nil, 1), network); err == nil {
		t.Error("an unsigned draft gives bonds away without saying so")
	}
	d.Signatures = []instruction.Signature{{Member: 1, SignedAt: 1 << 40}}
	signed := must.Get(json.Marshal(d))
	if read, err := ParseDraft(signed, network); err != nil || !read.Unpaid || bytes.Contains(signed, []byte(unpaidName)) {
		t.Errorf("%s gives %v", signed, err)
	}
}
