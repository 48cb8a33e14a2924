package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledger/codec"
	"github.com/tidewater-clearing/tidewater/internal/ledger/ledgertest"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// The length of a validator's name moves a notice across the end of the decoder's buffer, a byte at a time.
func TestANoticeSurvivesACheckpointWhereverItLies(t *testing.T) {
	var holdings []Holding
	for number := range 20_000 { // so that the snapshot fills the buffer twice
		holdings = append(holdings, Holding{instruction.Account{Member: 1, ID: fmt.Sprint(number)}, "EUR", 1000})
	}
	key := ledgertest.Key(2, 1)
	announced := func(padding int) (*depository, []byte) {
		d := foundDepository(t, holdings, nil, func(file *genesis.File) { file.Validators[0].Name = strings.Repeat("x", padding) })
		d.expect("notice settled", instruction.Instruction{Kind: instruction.AnnounceKey, Ref: "notice", Subject: 2, Key: key, Governance: instruction.Governance{Version: 1}})
		return d, encode(d.Snapshot())
	}
	_, first := announced(codec.BufferSize / 2)
	atTheEnd := codec.BufferSize/2 + codec.BufferSize - bytes.Index(first, key[:]) - len(key)
	for padding := atTheEnd - 16; padding <= atTheEnd+4; padding++ {
		d, snapshot := announced(padding)
		if got := must.Get(restore(d.file, 1, snapshot)).Membership().Governance().Notices[0].Key; got != key {
			t.Errorf("%d bytes before the end of the buffer, the key %x is restored as %x", atTheEnd-padding, key[:8], got[:8])
		}
	}
}
