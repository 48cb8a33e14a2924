package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
)

const (
	// wantedAnswers is how many peers a survey waits for, if the network has that many to spare.
	wantedAnswers = 4
	// A probe asks more peers the fewer have answered, so that it finds the
	// living in a network that is mostly dead.
	minProbe, maxProbe = 8, 32
	// leavesPerRelay is their proportion in a probe. Relays are asked because they
	// are the likeliest to be up to date, and a leaf has links to four already.
	leavesPerRelay = 2
	// A survey makes do with any answer after hastyProbes, and gives up after maxProbes.
	hastyProbes, maxProbes = 2, 10
)

// rotation goes round a list of peers.
type rotation struct {
	peers []stake.Index
	next  int
}

func (r *rotation) take(count int) (taken []stake.Index) {
	for range min(count, len(r.peers)) {
		taken, r.next = append(taken, r.peers[r.next]), (r.next+1)%len(r.peers)
	}
	return taken
}

// rotations spread a crowd over the leaves at random. The relays come in the
// order of a leaf's uplinks, to which it has connections anyway.
func (s *Service) rotations() (leaves, relays rotation) {
	for _, i := range rand.Perm(s.Network.Table.Len()) {
		if peer := stake.Index(i); peer != s.Self && !s.Network.IsRelay(peer) {
			leaves.peers = append(leaves.peers, peer)
		}
	}
	relays.peers = slices.DeleteFunc(s.Network.Uplinks(s.Self), func(peer stake.Index) bool { return peer == s.Self })
	return leaves, relays
}

// survey learns how far several peers are now.
func (s *sources) survey() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	others := s.Network.Table.Len() - 1
	before, began := s.answers, time.Now()
	wanted := min(wantedAnswers, (others+1)/2)
	first, known := s.asked == 0, s.furthest(minProbe)
	s.question(known)
	if s.probed = began; len(known) < wanted {
		s.probe()
	}
	for {
		answers, probes := s.answers-before, int(time.Since(began)/s.timing.probe)
		// The quickest to answer may be those who came back with us, so "no news" takes longer to believe.
		believed := !first || s.proved > s.height() || probes > 0 || answers >= others
		switch {
		case answers >= wanted && believed, answers > 0 && probes >= hastyProbes:
			return nil
		case probes >= maxProbes:
			return fmt.Errorf("%w: no peer answered", ErrUnfinished)
		case time.Since(s.probed) >= s.timing.probe:
			s.probe()
		}
		if err := s.wait(s.ctx); err != nil {
			return err
		}
	}
}

// furthest returns up to count of the peers that were furthest when last asked.
func (s *sources) furthest(count int) (peers []stake.Index) {
	for peer, source := range s.peers {
		if source.answered && !source.lied {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(a, b stake.Index) int { return cmp.Compare(s.peers[b].height, s.peers[a].height) })
	return peers[:min(count, len(peers))]
}

// probe asks the next few peers for their standing.
func (s *sources) probe() {
	count := min(max(minProbe*s.asked/(s.answers+1), minProbe), maxProbe)
	leaves := s.leaves.take(count)
	s.question(append(leaves, s.relays.take(max(count/leavesPerRelay, count-len(leaves)))...))
	s.probed = time.Now()
}

func (s *sources) question(peers []stake.Index) {
	for _, peer := range peers {
		if s.peers[peer] == nil {
			s.peers[peer] = &source{latency: presumedLatency}
		}
		if source := s.peers[peer]; !source.questioned && !source.lied {
			source.questioned = true
			s.asked++
			request := message{kind: askStanding, height: s.proved}
			s.questions.Go(func() { s.hear(peer, request) })
		}
	}
}

func (s *sources) hear(peer stake.Index, request message) {
	var theirs standing
	body, err := s.exchange.ask(s.ctx, peer, request, s.timing.answer)
	var lie error
	if err == nil {
		if theirs, lie = decodeStanding(body); lie == nil {
			lie = s.verify(theirs)
		}
	}
	if lie != nil {
		s.ban(peer, lie)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.peers[peer]
	if source.questioned = false; err == nil && lie == nil {
		theirs.proof = nil
		source.standing, source.answered = theirs, true
		s.answers++
		s.announce()
	}
}

// verify checks only a proof that is news, and so each height's only once.
func (s *sources) verify(theirs standing) error {
	s.verifying.Lock()
	defer s.verifying.Unlock()
	if theirs.height <= s.target() {
		return nil
	}
	if theirs.proof == nil || theirs.proof.Header().Height != theirs.height {
		return errors.New("it claims a height without its proof")
	}
	if err := theirs.proof.Verify(s.Network); err != nil {
		return err
	}
	s.bestProof.Store(max(s.bestProof.Load(), theirs.height))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proved = theirs.height
	return nil
}

// target returns the highest height known to be final.
func (s *sources) target() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.proved
}

// medianRefs returns how many refs the peers above a height say that they have.
func (s *sources) medianRefs(above uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := []uint64{0}
	for _, source := range s.peers {
		if source.height > above {
			counts = append(counts, source.refs)
		}
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}
