package adversary

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/catchup"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// The sorts of wrong signature. The first wrong signature that a peer notices gets the liar banned, so each peer is
// sent only one sort. Half of the peers are sent none, so that they can still be flooded.
const (
	inVotes = iota
	inCertificates
	inBatches
	sortsOfPeer = 6
)

// forgeSignatures spoils the engine's votes, certificates and batches.
func forgeSignatures(a *Attack) {
	a.filters = append(a.filters, func(agent *Agent, to stake.Index, sent packet) []byte {
		statement, ballots := votesIn(sent.message)
		switch sort, certificate := (to+agent.self)%sortsOfPeer, overlay.CertificateIn(sent.message); {
		case sort == inVotes && len(ballots) > 0:
			agent.played("forged a vote")
			ballots = slices.Clone(ballots)
			ballots[0].Signature = agent.wrongSignature()
			return a.votes(statement, ballots...).Append(nil)
		case sort == inCertificates && certificate != nil:
			agent.played("forged a certificate")
			forged := *certificate
			forged.Height++ // So that it is news.
			return certified(&forged).Append(nil)
		case sort == inBatches && sent.isBatch():
			return agent.forgeBatch(sent)
		}
		return sent.payload
	})
}

// forgeBatch spoils the last instruction, and claims the batch as the liar's own.
func (a *Agent) forgeBatch(genuine packet) []byte {
	items := genuine.envelopes()
	if len(items) == 0 {
		return genuine.payload
	}
	items[len(items)-1] = a.spoilSignature(items[len(items)-1])
	a.played("forged a batch")
	return a.batchOf(items...)
}

// spoilSignature alters an instruction's last signature, or the end of its body if it has none.
func (c *Coalition) spoilSignature(encoded []byte) []byte {
	return c.alter(encoded, max(0, len(encoded)-ed25519.SignatureSize))
}

// forgeHistory alters three in four of the answers to validators that are catching up. Some answers must be true, or
// nobody would get as far as asking for blocks.
func forgeHistory(a *Attack) {
	answers := 0
	a.filters = append(a.filters, func(agent *Agent, _ stake.Index, sent packet) []byte {
		if !sent.isHistory() {
			return sent.payload
		}
		if answers++; answers%4 == 0 {
			return sent.payload
		}
		agent.played("forged history")
		return a.alter(sent.payload, catchup.SubstanceOf(sent.payload))
	})
}

// forgeReceipts alters the receipts and proofs that desks are given.
func forgeReceipts(a *Attack) { a.forgesReceipts = true }

// alter changes one bit of a copy, from an offset on. Nearly all the bytes of a
// block, a checkpoint or a receipt are hashes, signatures and amounts, so the
// result is nearly always well formed.
func (c *Coalition) alter(data []byte, from int) []byte {
	altered := bytes.Clone(data)
	if len(altered) > from {
		altered[from+c.random.IntN(len(altered)-from)] ^= 1 << c.random.IntN(8)
	}
	return altered
}
