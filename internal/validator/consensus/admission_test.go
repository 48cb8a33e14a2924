package consensus

import (
	"testing"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/link"
	"github.com/tidewater-clearing/tidewater/internal/machine/timer"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// A ledger node can take longer to open than its validator waits before it takes the chain for stalled.
func TestAValidatorThatIsShownALaterVoteOfItsOwnStopsRelyingOnItsRecord(t *testing.T) {
	for name, floor := range map[string]Record{"its ledger node": FirstRecord(), "a peer": FirstRecord(), "after an override": OverrideRecord()} {
		c := newTestCore(t, aRelay)
		c.Core = New(Config{History: c.chain.History, Self: aRelay, Keyring: c.chain.Keyring, Records: []Record{floor}}, &timer.Clock{Now: c.clock.Now})
		c.admission.Connect()
		c.wait(time.Minute)
		c.admission.decide(c.height.number, c.height.enteredAt)
		first := c.chain.Child(c.chain.Origin.Block, chain.Results{})
		own, signed := c.signer.sign(first.Statement(chain.Ratify))
		if _, err := c.admission.AddOwnVote(own); !signed || err != nil || c.admission.standing(c.height.number) != Voting {
			t.Fatalf("%s: it does not vote in a stall: %v", name, err)
		}
		second := c.chain.Child(first, chain.Results{})
		if name == "a peer" {
			_, _ = c.admission.AddOwnVote(c.chain.Vote(second.Statement(chain.Seal), aRelay))
		} else {
			c.Hear(link.Progress{Final: c.chain.Finalize(first, second)})
		}
		if want := map[bool]Standing{false: WithoutRecord, true: Voting}[floor.Override]; c.admission.standing(c.height.number) != want {
			t.Errorf("%s: its standing is %v, and not %v", name, c.admission.standing(c.height.number), want)
		}
	}
}

// After a power cut in a stall, whoever had gathered a retired table's keys could otherwise keep the chain from resuming.
func TestAVoteOfARetiredKeyDoesNotMakeASigningRecordCountAsLost(t *testing.T) {
	for _, height := range []uint64{5, 1000} {
		c := newTestCore(t, aRelay)
		forged := c.chain.Vote(chain.Statement{Kind: chain.Seal, Height: height}, aRelay)
		c.chain.RetireKeys(10)
		c.Core = New(Config{History: c.chain.History, Self: aRelay, Keyring: c.chain.Keyring, Records: []Record{FirstRecord()}}, &timer.Clock{Now: c.clock.Now})
		if _, err := c.admission.AddOwnVote(forged); err != nil || c.admission.standing(c.height.number) != SittingOut {
			t.Errorf("after a vote of height %d, its standing is %v: %v", height, c.admission.standing(c.height.number), err)
		}
	}
}

// The record is from before a handover, so it may lack votes from after it too.
func TestAVoteInARetiredTableWithAKeyThatIsStillItsOwnShowsARecordToBeOld(t *testing.T) {
	c := newTestCore(t, aRelay)
	forgotten := c.chain.Vote(chain.Statement{Kind: chain.Seal, Height: 5}, aRelay)
	c.chain.Change(10, c.chain.Rotate(aRelay+1, "another's new keys"))
	c.Core = New(Config{History: c.chain.History, Self: aRelay, Keyring: c.chain.Keyring, Records: []Record{FirstRecord()}}, &timer.Clock{Now: c.clock.Now})
	if _, err := c.admission.AddOwnVote(forgotten); err != nil || c.admission.standing(c.height.number) != WithoutRecord {
		t.Errorf("its standing is %v: %v", c.admission.standing(c.height.number), err)
	}
}

// It sits out until its nonce's height anyway. But after another restart in a stall, only the record's floor would stop it.
func TestARecordThatIsShownToBeOldAfterTheNonceIsNotReliedOnAgain(t *testing.T) {
	c := newTestCore(t, aRelay)
	c.Core = New(Config{History: c.chain.History, Self: aRelay, Keyring: c.chain.Keyring, Records: []Record{FirstRecord()}}, &timer.Clock{Now: c.clock.Now})
	c.admission.nonceAt, c.admission.from = 5, 7
	forgotten := c.chain.Vote(c.chain.Child(c.chain.Origin.Block, chain.Results{}).Statement(chain.Ratify), aRelay)
	if _, err := c.admission.AddOwnVote(forgotten); err != nil || c.admission.floor != 7 {
		t.Errorf("its record counts as whole from height %d: %v", c.admission.floor, err)
	}
}
