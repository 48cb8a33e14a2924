package api

import (
	"iter"
	"maps"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/protocol/merkle"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// recall yields each block that answers some of a submission, oldest first, with the matches in the order of its leaves.
// The block is nil if it can't be read.
func (s *Server) recall(sent *submission) iter.Seq2[*replica.Excerpt, []match] {
	byHeight := map[uint64][]match{}
	for index, verdict := range sent.verdicts {
		if place := verdict.Place; verdict.Answered && (!place.Open || place.Height > sent.stepsAfter) && !sent.tails(place.Height) {
			byHeight[place.Height] = append(byHeight[place.Height], match{slot{sent.number, uint32(index)}, place.Index})
		}
	}
	return func(yield func(*replica.Excerpt, []match) bool) {
		for _, height := range slices.Sorted(maps.Keys(byHeight)) {
			matches := byHeight[height]
			slices.SortStableFunc(matches, func(a, b match) int { return a.leaf - b.leaf })
			outcomes, _ := s.backend.Ledger.ExcerptFor(instruction.SenderOf(sent.bodies[matches[0].index]), height, leavesOf(matches)...)
			if !yield(outcomes, matches) {
				return
			}
		}
	}
}

func leavesOf(sorted []match) []int {
	leaves := make([]int, len(sorted))
	for i, m := range sorted {
		leaves[i] = m.leaf
	}
	return slices.Compact(leaves)
}

// receiptMessages yields at least one message with the receipts of matches, which are in the order of their leaves, and
// whether it is the last.
func receiptMessages(outcomes *replica.Excerpt, matches []match, shared bool) iter.Seq2[*v1.FinalReceipts, bool] {
	return func(yield func(*v1.FinalReceipts, bool) bool) {
		for finality := outcomes.Final.Finality.Append(nil); ; {
			message := &v1.FinalReceipts{Finality: finality}
			if shared && len(matches) > 0 {
				message.Shared = shareProof(outcomes, matches)
			} else {
				for _, m := range matches[:min(len(matches), receiptsPerMessage)] {
					message.Receipts = append(message.Receipts, &v1.SubmissionReceipt{Submission: m.submission, Index: m.index, Inclusion: inclusion(outcomes, m.leaf)})
				}
			}
			matches = matches[len(message.Receipts)+len(message.Shared.GetPlaces()):]
			if !yield(message, len(matches) == 0) || len(matches) == 0 {
				return
			}
		}
	}
}

// shareProof proves as many of the first matches as fit in a message.
func shareProof(outcomes *replica.Excerpt, matches []match) *v1.SharedProof {
	const usualLeafBytes = 128
	room := min(len(matches), sharedProofBytes/usualLeafBytes+2)
	proof := &v1.SharedProof{
		Count: uint32(outcomes.Len()), Leaves: make([]byte, 0, room*usualLeafBytes),
		Submissions: make([]uint64, 0, room), Indexes: make([]uint32, 0, room), Places: make([]uint32, 0, room),
	}
	var leaf []byte
	for i := 0; i < len(matches) && len(proof.Leaves) < sharedProofBytes; i++ {
		m := matches[i]
		leaf = outcomes.AppendLeaf(leaf[:0], m.leaf)
		proof.Leaves, proof.Places = wire.AppendBytes(proof.Leaves, leaf), append(proof.Places, uint32(m.leaf))
		proof.Submissions, proof.Indexes = append(proof.Submissions, m.submission), append(proof.Indexes, m.index)
	}
	proof.Hashes = joinHashes(outcomes.AppendProof(nil, leavesOf(matches[:len(proof.Places)])))
	return proof
}

func joinHashes(hashes []merkle.Hash) []byte {
	joined := make([]byte, 0, len(hashes)*len(merkle.Hash{}))
	for i := range hashes {
		joined = append(joined, hashes[i][:]...)
	}
	return joined
}
