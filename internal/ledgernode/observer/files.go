package observer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

// pieceTime is how long a relay may take over one piece of a file.
const pieceTime = 30 * time.Second

// keepCollecting fetches the files that an archive lacks: days' books, and the history from before a migration.
func (o *Observer) keepCollecting(ctx context.Context) {
	for o.node.Store().IsArchive() && pause(ctx, repairInterval) {
		_, wanted := o.replica.Files()
		if source := o.relays.any(); source != nil && len(wanted) > 0 {
			file := wanted[rand.IntN(len(wanted))] // One that nobody has must not hold up the others.
			if err := o.collect(ctx, source, file); err != nil {
				o.log.Debug("a file could not be fetched", "file", file, "relay", source.number, "error", err)
			}
		}
	}
}

func (o *Observer) collect(ctx context.Context, source *relay, file replica.File) error {
	incoming := o.replica.Receive(file)
	for index := uint32(0); ; index++ {
		s := &stream{Observer: o, relay: source, filePiece: &v1.FilePiece{Kind: uint32(file.Kind), Height: file.Height, Index: index}}
		piece, err := s.fetchPiece(ctx)
		if err != nil {
			return err
		}
		if whole, err := incoming.Add(piece); whole || err != nil {
			return err
		}
	}
}

func (s *stream) fetchPiece(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTime)
	defer cancel()
	messages, err := s.open(ctx)
	if err != nil {
		return nil, err
	}
	defer messages.Close()
	if !messages.Receive() {
		return nil, cmp.Or(messages.Err(), errLie)
	}
	return messages.Msg().FilePiece, nil
}
