package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// finalAt returns a block with a proof that has the right shape, and no signatures.
func finalAt(height uint64) chain.FinalBlock {
	header, unsigned := chain.Header{Height: height}, &chain.Certificate{Statement: chain.Statement{Kind: chain.Seal}}
	return chain.FinalBlock{Block: &chain.Block{Header: header}, Finality: &chain.Finality{Headers: []chain.Header{header, header}, Validation: unsigned, Seal: unsigned}}
}

// Without its floor a record counts as lost, and its validator could not help to end a stall.
func TestTheFloorOutlivesTheVotesThatAreForgotten(t *testing.T) {
	files := disk.NewMemory()
	must.Succeed(t, Found(files, "data"))
	record, _, _, err := openSigningRecord(files, "data")
	must.Succeed(t, err)
	const heights = 3000
	for height := uint64(1); height <= heights; height++ {
		vote := chain.Statement{Kind: chain.Seal, Height: height}
		final := finalAt(height - 1)
		must.Succeed(t, record.save([]consensus.Record{{Tip: &chain.Certificate{Statement: vote}}, {Signed: &vote}, {Final: &final}}, height-1))
	}
	files.CutPower()
	_, records, _, err := openSigningRecord(files, "data")
	must.Succeed(t, err)
	if len(records) >= 2*heights {
		t.Fatal("nothing was forgotten, so this shows nothing")
	}
	if !slices.ContainsFunc(records, func(record consensus.Record) bool { return record.Floor != nil }) {
		t.Error("the floor is gone")
	}
}

// Founding it again would let a validator vote as if it had never voted.
func TestAValidatorThatHasRunCannotBeFoundedAgain(t *testing.T) {
	files := disk.NewMemory()
	must.Succeed(t, Found(files, "data"))
	if err := Found(files, "data"); err == nil || !strings.Contains(err.Error(), "has run before") {
		t.Errorf("with a record: %v", err)
	}
}

func TestNoRecordIsForgottenBeforeItIsDispensableAndAFinalBlockAboveItIsSaved(t *testing.T) {
	const heights, held = 3000, 1000
	for name, limit := range map[string]func(height uint64) (final, dispensable uint64){
		"the ledger node lags": func(height uint64) (uint64, uint64) { return height, min(height, held) },
		"nothing is final":     func(height uint64) (uint64, uint64) { return min(height, held), height },
	} {
		files := disk.NewMemory()
		record, _, _, err := openSigningRecord(files, "data")
		must.Succeed(t, err)
		for height := uint64(1); height <= heights; height++ {
			vote := chain.Statement{Kind: chain.Seal, Height: height}
			final, dispensable := limit(height - 1)
			must.Succeed(t, record.save([]consensus.Record{{Tip: &chain.Certificate{Statement: vote}}, {Signed: &vote}, {Final: new(finalAt(final))}}, dispensable))
		}
		_, records, _, err := openSigningRecord(files, "data")
		must.Succeed(t, err)
		if !slices.ContainsFunc(records, func(record consensus.Record) bool { return record.Signed != nil && record.Height() == held+1 }) {
			t.Errorf("%s: the vote at height %d is gone", name, held+1)
		}
	}
}

// A validator that has no stake yet, or lacks its key, follows the chain and saves nothing but final blocks.
func TestTheRecordOfAValidatorThatDoesNotVoteStaysSmall(t *testing.T) {
	const heights = 3000
	files := disk.NewMemory()
	record, _, _, err := openSigningRecord(files, "data")
	must.Succeed(t, err)
	for height := uint64(1); height <= heights; height++ {
		must.Succeed(t, record.save([]consensus.Record{{Final: new(finalAt(height))}}, height))
	}
	_, records, _, err := openSigningRecord(files, "data")
	must.Succeed(t, err)
	if len(records) > heights/3 || records[len(records)-1].Height() != heights {
		t.Errorf("it keeps %d records, up to height %d", len(records), records[len(records)-1].Height())
	}
}
