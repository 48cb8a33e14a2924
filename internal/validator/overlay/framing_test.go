package overlay

import (
	"testing"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// A block's hash covers neither its ticket nor its transition. A relay that kept wrong ones, because
// the block was ratified already, would pass them on to a peer that still checks them, and be banned.
func TestAWrongTicketOnARatifiedBlockDoesNotFrameARelay(t *testing.T) {
	c := newCluster(t)
	c.faulty = stake.SetOf(relayD)
	c.mustPlay("begin", "await all attested 4.0 within=20s\ndrop propose")
	block := c.ticketedBlock(relayD, 0)
	c.validate(block)
	spoilt := *block
	spoilt.Ticket = nil
	server, asker := c.validators[relayA].router, c.validators[relayB].router
	server.Receive(c.now, relayD, &Certified{c.Certify(block.Statement(chain.Ratify))})
	server.Receive(c.now, relayD, &Validated{&spoilt})
	server.Receive(c.now, relayC, &Validated{block})

	candidate := consensus.Candidate{Block: &chain.Block{Header: block.Header, Ticket: block.Ticket}, Signature: c.Vote(block.Statement(chain.Propose), relayD).Signature}
	asker.Receive(c.now, relayD, &Candidate{Candidate: candidate})
	answers := server.Receive(c.now, relayB, &BlockRequest{Block: block.Hash()}).Send
	if len(answers) != 1 {
		t.Fatalf("it answers with %v", answers)
	}
	if offences := asker.Receive(c.now, relayA, answers[0].Message).Offences; len(offences) > 0 {
		t.Errorf("an honest relay is blamed: %v", offences)
	}
}
