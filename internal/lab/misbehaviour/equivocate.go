package misbehaviour

import (
	"slices"
	"sync"

	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
	"github.com/tidewater-clearing/tidewater/internal/validator/peer"
)

// Equivocators try to fork the chain. They split the honest validators into two
// camps: the sides of the partition, or else odd and even. Each block belongs to
// one camp and is hidden from the other. They propose a block to each camp, and
// sign everything for every block that they hear of. With enough stake, it works.
// Patient ones first wait for their moment: see ambush.go.

// everyCamp is that of accomplices, and of blocks that can't be hidden.
const everyCamp = -1

// maxBlocks bounds the blocks remembered. Forgetting only repeats some votes.
const maxBlocks = 1024

// A blockSet is safe for concurrent use.
type blockSet struct {
	mutex  sync.Mutex
	blocks map[chain.Hash]bool
}

func (b *blockSet) add(block chain.Hash) (fresh bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.blocks == nil || len(b.blocks) >= maxBlocks {
		b.blocks = map[chain.Hash]bool{}
	}
	fresh = !b.blocks[block]
	b.blocks[block] = true
	return fresh
}

func (b *blockSet) has(block chain.Hash) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.blocks[block]
}

func (p Plot) campOf(validator stake.Index) int {
	if slices.Contains(p.Accomplices, int(validator)) {
		return everyCamp
	}
	if side := slices.IndexFunc(p.Sides, func(side []int) bool { return slices.Contains(side, int(validator)) }); side >= 0 {
		return side % 2
	}
	return int(validator) % 2
}

// campOfBlock follows from the statement alone, so accomplices agree without talking. They
// can't tell from it who won a ticket, and a closing block shows whatever its parent did.
func (a *attacker) campOfBlock(about chain.Statement) int {
	if chain.IsClosing(about.Height) || !a.network.IsSequential(about.Iteration) {
		return everyCamp
	}
	plot := a.plot()
	switch camp := plot.campOf(a.network.Proposer(about.Height, about.Iteration)); {
	case camp == everyCamp:
		return int(about.Block[0]) % 2
	case plot.Sides == nil:
		return everyCamp
	default:
		return camp
	}
}

// subject returns a statement about the block that a message concerns.
func subject(message overlay.Message) (about chain.Statement, found bool) {
	switch message := message.(type) {
	case *overlay.Candidate:
		about = message.Block.Statement(chain.Propose)
	case *overlay.Validated:
		about = message.Block.Statement(chain.Validate)
	case *overlay.Certified:
		about = message.Certificate.Statement
	case *overlay.Votes:
		about = message.Statement
	}
	return about, about.Block != chain.Hash{}
}

func (a *attacker) hideBlocks(to stake.Index, channel peer.Channel, payload []byte) []byte {
	switch {
	case channel == peer.CatchUp && a.ambush.hidesHistory():
		return nil
	case channel == peer.Consensus && !a.mayShow(to, consensusMessage(channel, payload)):
		a.count("hid a block")
		return nil
	}
	return payload
}

// mayShow is asked about every message that leaves, the attacker's own too.
func (a *attacker) mayShow(to stake.Index, message overlay.Message) bool {
	if a.waits() {
		a.springOn(message)
		if a.waits() {
			return true
		}
	}
	if _, is := message.(*overlay.Candidate); is {
		a.hear(message)
	}
	if _, is := message.(*overlay.Certified); is {
		a.repeat(message)
	}
	if a.holdsBack(to, message) {
		return false
	}
	about, found := subject(message)
	if !found {
		return true
	}
	theirs, its := a.plot().campOf(to), a.campOfBlock(about)
	return theirs == everyCamp || its == everyCamp || theirs == its
}

// overhear is told of every message that arrives, and reports whether it is for the node.
func (a *attacker) overhear(_ stake.Index, channel peer.Channel, payload []byte) (keep bool) {
	message := consensusMessage(channel, payload)
	if height, is := signalled(message); is {
		a.spring(height)
		return false
	}
	a.ambush.giveUpIfOvertaken(message)
	if !a.waits() {
		a.hear(message)
		a.collect(message)
	}
	return true
}

// hear backs a block the first time that it turns up, and matches one of the
// attacker's own with a twin.
func (a *attacker) hear(message overlay.Message) {
	about, found := subject(message)
	if _, hearsay := message.(*overlay.Votes); hearsay || !found {
		return
	}
	a.repeat(message)
	if !a.backed.add(about.Block) {
		return
	}
	a.back(about)
	if a.isOwnCandidate(message) {
		a.proposeTwins(message.(*overlay.Candidate))
	}
}

// collect certifies a hidden block for its camp, which may have no collector. The attacker's
// node won't do that for both twins, and a relay that passed on other relays' votes would be banned.
func (a *attacker) collect(message overlay.Message) {
	votes, is := message.(*overlay.Votes)
	if !is || !a.network.IsRelay(a.self) || a.campOfBlock(votes.Statement) == everyCamp {
		return
	}
	votes = &overlay.Votes{Statement: votes.Statement, Ballots: slices.Concat(votes.Ballots, a.vote(votes.Statement).Ballots)}
	if certificate := a.hidden.of(votes.Statement).add(a.network, votes, nil); certificate != nil {
		a.tellRelays(&overlay.Certified{Certificate: certificate}, 1)
	}
}

// back signs every step at once. Half of the relays also get a vote for a block
// that doesn't exist.
func (a *attacker) back(about chain.Statement) {
	for _, kind := range []chain.Kind{chain.Validate, chain.Ratify, chain.Attest, chain.Seal} {
		if statement := about.As(kind); a.network.Votable(statement) && (kind != chain.Validate || !chain.IsClosing(about.Height)) {
			vote := a.vote(statement)
			a.repeat(vote)
			a.tellRelays(vote, 1)
		}
	}
	phantom := about.As(chain.Ratify)
	phantom.Block[1]++
	a.tellRelays(a.vote(phantom), 2)
	a.count("signed conflicting votes")
}

// proposeTwins gives the other camp a block with other contents. An ambush
// isn't risked on that: a committee may take it for censorship.
func (a *attacker) proposeTwins(candidate *overlay.Candidate) {
	twin := *candidate.Block
	if !a.plot().allowsAmbush() {
		twin.Batches = twin.Batches[:max(0, len(twin.Batches)-1)]
		twin.Contents = chain.ContentsHash(twin.Batches, twin.Nonces...)
	}
	for camp := candidate.Block.Hash()[0] % 2; twin.Hash()[0]%2 == camp; {
		twin.Time++
	}
	proposal := twin.Statement(chain.Propose)
	a.backed.add(proposal.Block)
	a.tellRelays(candidate, 1)
	a.tellRelays(&overlay.Candidate{Candidate: consensus.Candidate{Block: &twin, Signature: a.vote(proposal).Ballots[0].Signature}, Parent: candidate.Parent}, 1)
	a.back(proposal)
	a.count("proposed two blocks")
}

// tellRelays sends to one relay in every so many, if mayShow lets it.
func (a *attacker) tellRelays(message overlay.Message, every int) {
	payload, relays := message.Append(nil), a.network.Relays()
	for i := 0; i < len(relays); i += every {
		a.transport.Send(relays[i], peer.Consensus, payload)
	}
}
