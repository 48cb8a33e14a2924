package catchup

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/store"
	"github.com/tidewater-clearing/tidewater/internal/machine/job"
	"github.com/tidewater-clearing/tidewater/internal/p2p/health"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// filePause is the pause after a peer has failed to give a file, and fileRest the longest after all have failed at all files.
	filePause, fileRest = time.Second, time.Minute
	// fileTries is how often in a row a peer may be busy or silent.
	fileTries = 5
)

// A collector fetches the files that an archive lacks, and that can't be made from the blocks: days' books, and the history
// from before a migration. Only a whole file can be checked, so each comes from one peer, and the requests bypass the
// fetcher.
type collector struct {
	*Service
	current *collection // or nil
	// nextAt is when the next request may be made. Any that is under way has then failed.
	nextAt  time.Time
	working bool
	// fileTurn and peerTurn count the files and the peers that have been tried in vain.
	fileTurn, peerTurn int
	// hasAsked says that some peer has failed since the last rest.
	hasAsked bool
	// failures counts the rounds in a row that have left a file wanted.
	failures int
}

// A collection is one try at one file.
type collection struct {
	*replica.Incoming
	peer  stake.Index
	query message
	tries int
}

func (c *collector) advance(now time.Time) {
	if !c.Archive || c.session != nil || c.working || now.Before(c.nextAt) {
		return
	}
	if c.current != nil && c.current.tries == fileTries {
		c.giveUp(now)
	} else if c.current != nil || c.choose(now) {
		c.current.query.id = math.MaxUint64 - c.fetcher.random.Uint64()/4 // The fetcher's ids are lower.
		c.current.tries, c.nextAt = c.current.tries+1, now.Add(answerLifetime)
		c.Peers.Send(c.current.peer, c.current.query.encode())
	}
}

// choose begins the next try, if there is one to make.
func (c *collector) choose(now time.Time) bool {
	_, wanted := c.Replica.Files()
	for c.nextAt = now.Add(repairRest); c.fileTurn < len(wanted); c.fileTurn, c.peerTurn = c.fileTurn+1, 0 {
		file := wanted[c.fileTurn]
		from := max(file.Height, c.Network.Origin.Height) + 1
		holders := slices.DeleteFunc(slices.Concat(c.fetcher.all, c.fetcher.guests), func(s *source) bool {
			return s.holdings.oldest == 0 || s.holdings.oldest > from || c.Health.State(s.peer, now) >= health.Broken
		})
		if c.peerTurn < len(holders) {
			query := message{kind: askFile, height: file.Height, count: uint32(file.Kind), patient: true}
			c.current = &collection{Incoming: c.Replica.Receive(file), peer: holders[c.peerTurn].peer, query: query}
			return true
		}
	}
	if c.fileTurn, c.failures = 0, c.failures+1; len(wanted) == 0 {
		c.failures = 0
	} else if c.hasAsked { // The first rests are short, since retired archives are called only now.
		c.nextAt, c.hasAsked = now.Add(min(time.Duration(c.failures)*repairRest, fileRest)), false
	}
	return false
}

func (c *collector) giveUp(now time.Time) {
	c.current, c.peerTurn, c.hasAsked, c.nextAt = nil, c.peerTurn+1, true, now.Add(filePause)
}

func (c *collector) receive(now time.Time, from stake.Index, reply message) {
	asked := c.current
	switch {
	case asked == nil || c.working || asked.peer != from || asked.query.id != reply.id:
	case reply.kind == busy:
		c.nextAt = now.Add(filePause)
	case reply.kind != answered:
		c.giveUp(now)
	default:
		c.take(asked, reply.body)
	}
}

func (c *collector) take(asked *collection, body []byte) {
	var whole bool
	var lie error
	c.working = true
	c.start(job.Repair, answerCost, func() (err error) {
		if whole, err = asked.Add(body); errors.Is(err, store.ErrCorrupt) {
			lie, err = err, nil
		}
		return err
	}, func(now time.Time) {
		c.working, c.nextAt = false, now.Add(time.Duration(float64(len(body))*c.repairs.slowdown*float64(time.Second)/gapRate))
		switch asked.query.index, asked.tries = asked.query.index+1, 0; {
		case lie != nil: // The peer is not banned, since the damage may be this disk's.
			c.Logger.Warn("a peer has sent a false file", "peer", asked.peer, "file", asked.File)
			c.giveUp(now)
		case whole:
			c.Logger.Info("fetched a file of the history", "file", asked.File, "bytes", asked.Size())
			c.current, c.fileTurn = nil, 0
		}
	})
}

func fileOf(request message) replica.File {
	return replica.File{Kind: replica.FileKind(min(request.count, uint32(replica.FileKinds))), Height: request.height}
}

// filePiece answers askFile.
func (s *server) filePiece(request message) ([]byte, error) {
	return s.Replica.FilePiece(fileOf(request), request.index)
}
