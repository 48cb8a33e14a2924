package drafts

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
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
