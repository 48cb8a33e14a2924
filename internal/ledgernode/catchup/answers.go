package catchup

import (
	"errors"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/mempool"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

var errLacking = errors.New("this validator doesn't have it")

// reply makes the reply to a request. It reads the disk, and so runs off the loop. Whatever goes wrong, the peer is
// only told to look elsewhere. Nothing more is needed here, since the store itself notes damage for repair, and reports
// a failed disk.
func (s *server) reply(request message) message {
	body, err := s.answer(request)
	if err != nil {
		return message{kind: unavailable, id: request.id}
	}
	return message{kind: answered, id: request.id, holdings: s.holdings(), body: body}
}

func (s *server) holdings() holdings {
	h := holdings{oldest: s.Replica.Oldest(), newest: s.Store.Height(), checkpoint: s.Replica.Offered(), staged: s.staging(), behind: s.behind.Load()}
	for _, gap := range s.Store.Gaps() {
		if gap.Last-gap.First >= h.gap.Last-h.gap.First {
			h.gap = gap
		}
	}
	return h
}

func (s *server) answer(request message) ([]byte, error) {
	switch request.kind {
	case askBlocks:
		body, err := s.blocks(request.height, min(request.count, maxBlocksPerAnswer))
		if err != nil {
			return nil, err
		}
		return s.appendRange(body, request), nil
	case askBatches:
		return s.batches(request.height, int(request.index), int(request.count), request.held, request.fromStandby && s.Archive)
	case askSignedBatches:
		return s.signedBatches(request.height, int(request.index), int(request.count))
	case askOutcomes:
		return s.Replica.OutcomesPart(request.height, int(request.index))
	case askFile:
		return s.filePiece(request)
	case askManifest:
		return s.manifest(request.height)
	case askState:
		return s.pieces(request.pieces)
	}
	return nil, nil
}

func (s *server) blocks(first uint64, count uint32) (body []byte, err error) {
	for i := uint64(0); i < uint64(count) && len(body) < fullAnswer; i++ {
		block, err := s.Replica.Listing(first + i)
		if err != nil {
			break
		}
		body = block.Summary.Append(block.Final.Append(body))
	}
	if len(body) == 0 {
		return nil, errLacking
	}
	return body, nil
}

// batches returns those of a block's batches that the peer asks for and doesn't hold, until the answer is full. It reads no
// more of a large block than it sends. Only an archive's standby gets any signatures, or it would store each block twice.
func (s *server) batches(height uint64, first, count int, held bitmap, asStored bool) (body []byte, err error) {
	wanted := func(index int) bool { return index < first+count && !held.has(index) }
	for next := first; next < first+count && len(body) < fullAnswer; {
		some, err := s.Replica.ChosenBatches(height, next, fullAnswer-len(body), wanted)
		if err != nil || len(some) == 0 {
			return nil, errLacking
		}
		for _, data := range some {
			if data != nil && asStored {
				body = wire.AppendBytes(body, data)
			} else if data != nil {
				body = wire.AppendBytes(body, mempool.Unsigned(data))
			}
		}
		next += len(some)
	}
	return body, nil
}

func (s *server) signedBatches(height uint64, first, count int) (body []byte, err error) {
	all, err := s.Replica.SignedBatches(height)
	if err != nil || first+count > len(all) {
		return nil, errLacking
	}
	for next := first; next < first+count && len(body) < fullAnswer; next++ {
		body = wire.AppendBytes(body, all[next])
	}
	return body, nil
}

func (s *server) pieces(hashes []chain.Hash) (body []byte, _ error) {
	total := 0
	for _, hash := range hashes {
		longer, read, err := s.Store.AppendPackedPiece(body, hash)
		if total += read; err != nil || len(body) > 0 && total > fullAnswer {
			break
		}
		body = longer
	}
	if len(body) == 0 {
		return nil, errLacking
	}
	return body, nil
}

func (s *server) manifest(least uint64) ([]byte, error) {
	// The offered checkpoint only ever gets newer. So if it is new enough now, the manifest that is read next is too.
	if s.Replica.Offered() >= least {
		if manifest, offered := s.Replica.Offer(); offered {
			return manifest, nil
		}
	}
	return nil, errLacking
}
