package misbehaviour

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/lab/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
	"github.com/tidewater-clearing/tidewater/internal/validator/replica"
)

// Forgers try to make a false block final. Leaves take a block's contents and results on trust,
// so it works once the forging relays and the leaves are a quorum. That takes over a third
// of stake, and no honest relay may then go along with it.

// forgery is what a forger keeps.
type forgery struct {
	// transferred is set once it has forged a transfer.
	transferred atomic.Bool
	// falseClosings are the closing blocks that it has given false results, and votes are the votes for them.
	falseClosings blockSet
	votes         tallies
	// marked is the block whose results are to be false.
	marked atomic.Pointer[chain.Block]
}

// forgedTransfer is a desk's transfer under a new ref, so it would move the assets again, with the
// signature of the old one. Only accomplices are sent it. Honest relays get it if they ask.
func (a *attacker) forgedTransfer() []chain.Hash {
	transfer, err := instruction.Decode(a.hoard.oldest())
	if err != nil || a.forgery.transferred.Swap(true) {
		return nil
	}
	transfer.Ref = "forged"
	a.count("forged a transfer")
	return []chain.Hash{a.sendBatch([][]byte{transfer.Encode()}, a.accomplices())}
}

// A blindVerifier finds nothing wrong with any desk's signature while its validator forges.
type blindVerifier struct {
	replica.Verifier
	attacker *attacker
}

func (v blindVerifier) VerifyAll(encoded [][]byte) error {
	if v.attacker.is(workload.Forge) {
		return nil
	}
	return v.Verifier.VerifyAll(encoded)
}

// falseState is the state that forgers claim, whatever the ledger's.
var falseState = chain.Hash{0xfa, 0x15, 0xe0}

// falsify returns the results that the node is to sign for a block.
func (a *attacker) falsify(block chain.Hash, results chain.Results) chain.Results {
	marked := a.forgery.marked.Load()
	if marked == nil || marked.Hash() != block {
		return results
	}
	results.State = falseState
	if closing := marked.Closing(results); a.forgery.falseClosings.add(closing.Hash()) {
		a.count("forged results")
	}
	return results
}

// certifyFalseClosing does a relay's work for a false closing block, and keeps that from the node. The node's
// own ledger disagrees with the block, so it would halt on seeing it ratified, and leave the job half done.
func (a *attacker) certifyFalseClosing(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	switch message := consensusMessage(channel, payload).(type) {
	case *overlay.BlockRequest:
		// Half of the relays must notice without ever seeing the block.
		return !a.forgery.falseClosings.has(message.Block) || !a.network.IsRelay(from) || from%2 == 0
	case *overlay.Certified:
		if a.decidesForgery(message.Certificate.Statement) {
			a.tell(message, a.leaves()...)
			return false
		}
		a.giveUpIfClosedTruly(message.Certificate.Statement)
	case *overlay.Votes:
		if a.decidesForgery(message.Statement) {
			a.collectFalseVotes(from, message)
			return false
		}
	}
	return true
}

func (a *attacker) decidesForgery(statement chain.Statement) bool {
	return statement.Kind != chain.Execute && a.forgery.falseClosings.has(statement.Block)
}

// giveUpIfClosedTruly keeps the node alive for another try, if too few accomplices joined in this one.
func (a *attacker) giveUpIfClosedTruly(certified chain.Statement) {
	marked := a.forgery.marked.Load()
	if marked != nil && certified.Height > marked.Height && !a.forgery.falseClosings.has(certified.Block) {
		a.forgery.marked.CompareAndSwap(marked, nil)
	}
}

// collectFalseVotes makes every accomplice a collector. Each joins in any vote that a leaf has cast,
// so it doesn't matter which of them the leaves happen to have as uplinks.
func (a *attacker) collectFalseVotes(from stake.Index, votes *overlay.Votes) {
	if !a.network.IsRelay(from) {
		a.tell(votes, a.accomplices()...)
	}
	own := a.vote(votes.Statement)
	if slices.ContainsFunc(votes.Ballots, func(ballot overlay.Ballot) bool { return !a.network.IsRelay(ballot.Signer) }) {
		a.tell(own, a.accomplices()...)
	}
	own.Ballots = append(own.Ballots, votes.Ballots...)
	certificate := a.forgery.votes.of(votes.Statement).add(a.network, own, nil)
	if certificate == nil {
		return
	}
	if certificate.Kind == chain.Seal {
		a.count("sealed false results")
	}
	a.tell(&overlay.Certified{Certificate: certificate}, slices.Concat(a.network.Relays(), a.leaves())...)
}

func (a *attacker) leaves() (leaves []stake.Index) {
	for validator := range stake.Index(a.network.Table.Len()) {
		if !a.network.IsRelay(validator) {
			leaves = append(leaves, validator)
		}
	}
	return leaves
}
