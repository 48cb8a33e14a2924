package sim

import (
	"fmt"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/sim/standin"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

const (
	regions = 3
	// framing is what TLS and the frame add to a message.
	framing = 30
	// A process takes perMessage and perByte to send, which is 400 Mbit/s.
	perMessage = 20 * time.Microsecond
	perByte    = 20 * time.Nanosecond
	// linkSpread is how much slower than its regions' round trip a link may be, each way.
	linkSpread = 5 * time.Millisecond
	// handshakeTrips is the one-way trips that TCP and TLS take before the first message.
	handshakeTrips = 4
	// holdUp is the longest that a message is held up.
	holdUp = 6 * time.Second
)

// roundTrips are in milliseconds. Even neighbours are 80 apart.
var roundTrips = [regions][regions]time.Duration{{80, 80, 120}, {80, 80, 160}, {120, 160, 80}}

// weather is the state of the network and the disks. In fair weather each link
// delivers everything, in order.
type weather struct {
	// slowness multiplies every link's delay, and jitter is added to it at random.
	slowness float64
	jitter   time.Duration
	// Each message has these chances of being lost, sent twice, or held up.
	loss, duplication, lateness float64
	grudge                      grudge
	// oneWay lets a partition's higher sides still reach the lower.
	oneWay bool
	// sync is the longest that a write takes to reach the disk.
	sync time.Duration
}

var fairWeather = weather{slowness: 1, sync: 10 * time.Millisecond}

// trip returns the one-way delay between two machines.
func (w *world) trip(from, to *machine) time.Duration {
	spread := time.Duration(standin.Mix(uint64(from.id*to.id+from.id+to.id)) % uint64(linkSpread))
	return time.Duration(float64(roundTrips[from.region][to.region]*time.Millisecond/2+spread) * w.weather.slowness)
}

func (w *world) reaches(from, to *machine) bool {
	if from.cutOff || to.cutOff {
		return false
	}
	return from.side == to.side || from.side == 0 || to.side == 0 || w.weather.oneWay && from.side > to.side
}

// answers reports whether a request from one machine to another gets an answer.
func (w *world) answers(from, to *machine) bool {
	return to.process != nil && !to.process.paused && to.honest() && w.reaches(from, to) && w.reaches(to, from) && !w.chance(w.weather.loss)
}

func (p *process) send(envelope overlay.Envelope) {
	w, message := p.world, envelope.Message
	w.scratch = message.Append(w.scratch[:0])
	size := len(w.scratch) + framing
	if w.encoded {
		decoded, err := overlay.Decode(w.scratch)
		if err != nil {
			if p.honest() {
				w.fail("%v sent a message that can't be decoded: %v", p, err)
			}
			return
		}
		message = decoded
	}
	w.judge.sent(p.machine, message)
	if w.messages {
		w.note("%v -> %v: %s", p, envelope.To, describe(message))
	}
	for _, index := range envelope.To {
		if index == p.index {
			continue
		}
		p.sent += size
		p.freeAt = max(p.freeAt, w.now) + perMessage + perByte*time.Duration(size)
		for to := w.machines[index]; to != nil; to = to.twin {
			if to.process != nil && w.reaches(p.machine, to) && !w.chance(w.weather.loss) {
				to.received += size
				p.deliver(message, to)
			}
		}
	}
}

func (p *process) deliver(message overlay.Message, to *machine) {
	w, weather := p.world, &p.world.weather
	arrival := event{at: max(p.freeAt, p.connect(to)) + w.trip(p.machine, to), process: to.process, from: p.index, message: message}
	if weather.jitter > 0 {
		arrival.at += w.upTo(weather.jitter)
	}
	if w.chance(weather.lateness) {
		arrival.at += w.upTo(holdUp)
	}
	arrival.at += weather.grudge.delay(message, to)
	w.add(arrival)
	if w.chance(weather.duplication) {
		arrival.at += w.upTo(holdUp)
		w.add(arrival)
	}
}

// connect returns when the link to a machine is ready. Relays keep theirs warm,
// and a leaf dials when it first sends.
func (p *process) connect(to *machine) time.Duration {
	if p.relay {
		return 0
	}
	readyAt, dialled := p.links[to.index]
	if !dialled {
		readyAt = p.world.now + handshakeTrips*p.world.trip(p.machine, to)
		p.links[to.index] = readyAt
	}
	return readyAt
}

// reset tells those with a connection to a machine that it has broken.
func (w *world) reset(gone *process) {
	for _, m := range w.machines {
		peer := m.process
		if peer == nil || m.index == gone.index || !gone.linked(peer) || !w.reaches(gone.machine, m) {
			continue
		}
		peer.after(w.trip(gone.machine, m), func() {
			delete(peer.links, gone.index)
			peer.carryOut(peer.router.Disconnected(peer.clock(), gone.index))
		})
	}
}

func (p *process) linked(peer *process) bool {
	dialled := func(p *process, to stake.Index) bool { _, found := p.links[to]; return found }
	return p.relay && peer.relay || dialled(p, peer.index) || dialled(peer, p.index)
}

func describe(message overlay.Message) string {
	switch message := message.(type) {
	case *overlay.Candidate:
		return fmt.Sprintf("candidate %s", describeBlock(message.Block))
	case *overlay.Validated:
		return fmt.Sprintf("validated %s", describeBlock(message.Block))
	case *overlay.Certified:
		return fmt.Sprintf("certificate of %v", message.Certificate.Statement)
	case *overlay.Votes:
		var signers []stake.Index
		for _, ballot := range message.Ballots {
			signers = append(signers, ballot.Signer)
		}
		return fmt.Sprintf("%v by %v", message.Statement, signers)
	case *overlay.BlockRequest:
		return fmt.Sprintf("request for block %x", message.Block[:3])
	case *overlay.Ancestry:
		return fmt.Sprintf("ancestry of %d blocks", len(message.Blocks))
	case *overlay.Roll:
		return fmt.Sprintf("roll of height %d: %d present", message.Votes.Height, message.Votes.Signers.Len())
	case *overlay.Readmission:
		return fmt.Sprintf("%d nonces in %s", len(message.Proof.Nonces), describeBlock(message.Proof.Block))
	case *overlay.Proposed:
		return fmt.Sprintf("change %d", message.Change.Number)
	case *overlay.Handovers:
		return fmt.Sprintf("%d handovers", len(message.List))
	case *overlay.Reminder:
		return fmt.Sprintf("reminder of %v", message.Vote.Statement)
	}
	return fmt.Sprintf("%T%+v", message, message)[len("*overlay."):]
}
