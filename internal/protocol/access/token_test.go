package access

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

var (
	testChain = chain.Hash{1}
	testNow   = time.UnixMilli(1_800_000_000_000)
	goodToken = must.Get(NewToken(testChain, ledgertest.Signer(7, 0), 3, testNow.Add(time.Minute)))
)

// check is what validator 3 does with a token of member 7.
func check(text string) error {
	token, err := ParseToken(text)
	if err != nil {
		return err
	}
	return token.Check(testChain, ledgertest.Key(7, 0), 3, testNow)
}

func TestATokenIsBoundToKeyChainNodeAndTime(t *testing.T) {
	if err := check(goodToken); err != nil {
		t.Fatal(err)
	}
	signer, soon := ledgertest.Signer(7, 0), testNow.Add(time.Minute)
	for text, complaint := range map[string]string{
		must.Get(NewToken(testChain, ledgertest.Signer(8, 0), 3, soon)):       "wrong signature",
		must.Get(NewToken(chain.Hash{2}, signer, 3, soon)):                    "another chain",
		must.Get(NewToken(testChain, signer, 4, soon)):                        "for validator 4",
		must.Get(NewToken(testChain, signer, 3, testNow.Add(-time.Second))):   "expired",
		must.Get(NewToken(testChain, signer, 3, testNow.Add(2*MaxTokenLife))): "lasts longer",
		goodToken[:40]: "not a token",
	} {
		if err := check(text); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

func FuzzToken(f *testing.F) {
	good, _ := base64.RawURLEncoding.DecodeString(goodToken)
	for i := range good {
		good[i]++
		f.Add(base64.RawURLEncoding.EncodeToString(good))
		good[i]--
	}
	f.Fuzz(func(t *testing.T, text string) {
		if data, _ := base64.RawURLEncoding.DecodeString(text); check(text) == nil && string(data) != string(good) {
			t.Fatalf("%q passes", text)
		}
	})
}
