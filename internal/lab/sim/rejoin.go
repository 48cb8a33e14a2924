package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/adversary"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/overlay"
)

// A stall by itself leaves no rivals, since no committee has a quorum while a third of stake is away. So this study
// makes the worst one that a network can without a liar:
//
//  1. For a few seconds, relays' Ratify votes are held up on their way. So one block after another is validated,
//     and everyone votes to ratify it.
//  2. Two in five validators crash, and the regions are cut off from each other.
//  3. In each region, the votes for a different block arrive after all. So each region has another ratified tip.
//  4. After a while the absent all start at once, and up to maxHealDelay later the regions meet again.
const (
	rejoiningPercent = 40
	holdUpVotesFor   = 8 * time.Second
	absence          = 10 * time.Second
	maxHealDelay     = 5 * time.Second
	// lastPacketsTime lets what was on its way between the regions arrive first.
	lastPacketsTime = 200 * time.Millisecond
)

// A Rejoining is what validators met when they came back together to a chain that had stalled.
type Rejoining struct {
	Seed      uint64
	Returning int
	// Validated and Ratified count the rival blocks of the stalled height whose certificates any of them was sent.
	Validated, Ratified int
	// MetRatified[n] counts the returning validators that were sent Ratify certificates for n of the rivals.
	MetRatified [regions + 1]int
	// Winner is the iteration that is final at that height, and Lowest the lowest that was ratified.
	Winner, Lowest uint32
	// AgreedIn runs from when the regions meet until every validator has a later block final.
	AgreedIn time.Duration
}

func (r Rejoining) String() string {
	return fmt.Sprintf("seed %d: %d validators came back to %d validated rivals, %d of them ratified. They met 0, 1, 2 or 3 of those: %v. "+
		"The lowest was iteration %d, and %d won. All were on one chain %.1f s after the network healed.",
		r.Seed, r.Returning, r.Validated, r.Ratified, r.MetRatified, r.Lowest, r.Winner, r.AgreedIn.Seconds())
}

// A contest is the height that stalls.
type contest struct {
	*world
	height uint64
	held   []heldVotes
	// returning are the validators that crash. validated and ratified say, for each block, which of those validators
	// were sent a certificate of that kind.
	returning           stake.Set
	validated, ratified map[chain.Statement]stake.Set
}

type heldVotes struct {
	statement chain.Statement
	from      stake.Index
	to        *process
	message   message
}

// Rejoin has two in five validators come back together to a stalled height with rival blocks. As in every run, the
// judge holds all that any validator calls final to one chain.
func (s Study) Rejoin(seed uint64) (Rejoining, error) {
	w, err := s.world(seed)
	if err != nil {
		return Rejoining{}, err
	}
	w.beginStudy(transferEvery)
	w.run(s.warmUp() + s.Parameters.BlockInterval.Duration())
	c := &contest{world: w, height: w.judge.nextHeight(), validated: map[chain.Statement]stake.Set{}, ratified: map[chain.Statement]stake.Set{}}
	c.drawReturning()
	w.screen = c.holdUp
	w.run(holdUpVotesFor)
	restart := w.drop(c.returning, seed%2 == 1)
	c.divide()
	w.run(absence)
	if w.judge.highest >= c.height {
		w.fail("the chain has not stalled at height %d", c.height)
	}
	w.screen = c.noteMeeting
	restart()
	w.run(w.upTo(maxHealDelay))
	for _, m := range w.machines {
		m.side = 0
	}
	healedAt := w.now
	isBehind := func(m *machine) bool { return m.process == nil || m.process.told <= c.height+1 }
	if !w.runUntil(patience, func() bool { return !slices.ContainsFunc(w.machines, isBehind) }) {
		w.fail("some validators have no block final above height %d", c.height+1)
	}
	if w.failure != nil {
		return Rejoining{}, fmt.Errorf("seed %d: %w", seed, w.failure)
	}
	return c.result(w.now - healedAt), nil
}

// drawReturning draws the validators that will crash, again and again until those that remain have no quorum.
func (c *contest) drawReturning() {
	for table := c.network.Table; 3*table.Sum(c.returning) < table.Total(); {
		c.returning = stake.SetOf(c.shuffled()[:(table.Len()*rejoiningPercent+99)/100]...)
	}
}

func (c *contest) holdUp(from, to *process, arrived message) bool {
	decoded, _ := overlay.Decode(arrived.payload)
	votes, isVotes := decoded.(*overlay.Votes)
	if !isVotes || !from.relay || votes.Statement.Kind != chain.Ratify {
		return true
	}
	if votes.Statement.Height != c.height { // Early votes for its closing block would end the height too.
		return votes.Statement.Height != c.height+1 || votes.Statement.Iteration > 0 || !c.network.IsPaced()
	}
	c.held = append(c.held, heldVotes{votes.Statement, from.index, to, arrived})
	return false
}

// divide cuts the regions off from each other, and lets the votes for one rival arrive in each.
func (c *contest) divide() {
	var rivals []chain.Statement
	for _, poll := range c.judge.polls[c.height] {
		if poll.quorum && poll.statement.Kind == chain.Ratify {
			rivals = append(rivals, poll.statement)
		}
	}
	if len(rivals) == 0 {
		c.fail("no block of height %d has a quorum of votes", c.height)
		return
	}
	c.random.Shuffle(len(rivals), func(i, j int) { rivals[i], rivals[j] = rivals[j], rivals[i] })
	for _, m := range c.machines {
		m.side = 1 + m.region
	}
	for _, late := range c.held {
		if late.statement == rivals[late.to.region%len(rivals)] {
			late.to.after(lastPacketsTime, func() { late.to.receive(late.from, late.message) })
		}
	}
}

func (c *contest) noteMeeting(_, to *process, arrived message) bool {
	decoded, _ := overlay.Decode(arrived.payload)
	about, _ := adversary.Subject(decoded)
	if about.Height != c.height || !c.returning.Has(to.index) {
		return true
	}
	meet := func(met map[chain.Statement]stake.Set) {
		who := met[about.As(chain.Ratify)]
		who.Add(to.index)
		met[about.As(chain.Ratify)] = who
	}
	switch decoded.(type) {
	case *overlay.Validated:
		meet(c.validated)
	case *overlay.Certified:
		if about.Kind.ShowsRatified() {
			meet(c.validated)
			meet(c.ratified)
		}
	}
	return true
}

func (c *contest) result(agreedIn time.Duration) Rejoining {
	result := Rejoining{
		Seed: c.seed, Returning: c.returning.Len(), Validated: len(c.validated), Ratified: len(c.ratified),
		Winner: c.judge.final[c.height].Iteration, AgreedIn: agreedIn,
	}
	result.Lowest = result.Winner
	for rival := range c.ratified {
		result.Lowest = min(result.Lowest, rival.Iteration)
	}
	for validator := range c.returning.All() {
		met := 0
		for _, who := range c.ratified {
			if who.Has(validator) {
				met++
			}
		}
		result.MetRatified[min(met, regions)]++
	}
	return result
}
