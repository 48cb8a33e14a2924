package misbehaviour

import (
	"slices"
	"sync"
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
	// marked are the blocks whose results are to be false.
	marked blockSet

	mutex sync.Mutex
	// closing is its first closing block with false results, and leaves are those that were shown it.
	closing *chain.Block
	leaves  []stake.Index
	seal    tally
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

// noteFalseClosing watches for the closing block that the node shows its leaves, with the results that
// its host has falsified. The node's own ledger disagrees, so it halts as soon as that block is
// ratified. The attacker has to carry on without it, and signs the seal in advance.
func (a *attacker) noteFalseClosing(to stake.Index, channel peer.Channel, payload []byte) []byte {
	validated, is := consensusMessage(channel, payload).(*overlay.Validated)
	if !is || !isFalse(validated.Block) || a.network.IsRelay(to) {
		return payload
	}
	f := &a.forgery
	f.mutex.Lock()
	first := f.closing == nil
	f.closing, f.leaves = validated.Block, keep(f.leaves, to)
	f.mutex.Unlock()
	if first {
		a.count("forged results")
		seal := a.vote(validated.Block.Statement(chain.Seal))
		a.tell(seal, a.accomplices()...)
		f.seal.add(a.network, seal, nil)
	}
	return payload
}

// falseState is the state that forgers claim, whatever the ledger's.
var falseState = chain.Hash{0xfa, 0x15, 0xe0}

func isFalse(block *chain.Block) bool {
	return chain.IsClosing(block.Height) && block.Results.State == falseState
}

// sealFalseClosing does a relay's work for the false block: it serves it, passes on its
// certificates and its leaves' votes, and adds up its seal.
func (a *attacker) sealFalseClosing(from stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	f := &a.forgery
	f.mutex.Lock()
	closing, leaves := f.closing, slices.Clone(f.leaves)
	f.mutex.Unlock()
	switch message := consensusMessage(channel, payload).(type) {
	case *overlay.BlockRequest:
		if closing != nil && message.Block == closing.Hash() {
			if a.network.IsRelay(from) && from%2 == 1 {
				return false // Half of the relays must notice without ever seeing the block.
			}
			a.tell(&overlay.Validated{Block: closing}, from)
		}
	case *overlay.Certified:
		a.tell(message, leaves...)
	case *overlay.Votes:
		if message.Statement.Kind != chain.Seal || !chain.IsClosing(message.Statement.Height) {
			break
		}
		if !a.network.IsRelay(from) {
			a.tell(message, a.accomplices()...)
		}
		if seal := f.seal.add(a.network, message, nil); seal != nil && closing != nil && seal.Block == closing.Hash() {
			a.count("sealed false results")
			a.tell(&overlay.Certified{Certificate: seal}, slices.Concat(a.network.Relays(), leaves)...)
		}
	}
	return true
}
