package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/lab/bench/record"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/link/condition"
	"github.com/tidewater-clearing/tidewater/internal/protocol/bls"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/validator/consensus"
)

// sampleEvery is how often every validator is looked at.
const sampleEvery = 500 * time.Millisecond

// A survey keeps what it takes to say afterwards where a wait went: the chain's milestones, and what everyone was doing meanwhile.
type survey struct {
	tallies    map[chain.Statement]*tally
	milestones []milestone
	timelines  []record.Timeline
	// samples begin at zero on the workload's clock, and each has every machine.
	samples [][]sample

	// height is the highest that anyone has signed for. It began at heightBegan, when the machines had these bills.
	height      uint64
	heightBegan time.Duration
	bills       []costs.Bill
	// peaks are the highest counts in one height: the leaves' at index 0, and the relays' at 1.
	peaks [2][costs.Counts]Peak
}

type tally struct {
	signers stake.Set
	weight  stake.Weight
	reached bool
}

// A milestone is the end of a step in a wait, and the machine that the step was waiting for.
type milestone struct {
	at      time.Duration
	step    string
	machine *machine
	// statement is what was voted on. It is zero for a step that concerns only the row, such as a relay taking it.
	statement chain.Statement
}

type sample struct {
	bill  costs.Bill
	busy  time.Duration
	state string
	// effort and worked are the validator's alone, without its ledger node's. worked is its processor time since it
	// last started.
	effort Effort
	worked time.Duration
}

const (
	stateDown, statePaused = "down", "paused"
	// A validator votes in any of these three states. A relay reaches stateVoting only once its ledger node has
	// caught up.
	stateOpening, stateFetching, stateVoting = "opening its ledger", "fetching its ledger", "voting"
)

func isVoting(state string) bool {
	return state == stateOpening || state == stateFetching || state == stateVoting
}

// surveyedSigner shows the survey every vote that needs no record, as it is signed. The others count once they are on disk.
type surveyedSigner struct {
	chain.Signer
	machine *machine
}

func (s surveyedSigner) Sign(message []byte) bls.Signature {
	if statement, isVote := s.machine.world.statementOf(message); isVote && !consensus.IsRecorded(statement.Kind) {
		s.machine.world.play.noteVote(s.machine, statement)
	}
	return s.Signer.Sign(message)
}

// noteVote records a milestone for the first Validate vote on a candidate, which is its proposer's, and for each vote
// that completes a quorum.
func (p *playing) noteVote(m *machine, statement chain.Statement) {
	w := p.world
	if statement.Height > p.height {
		p.beginHeight(statement.Height)
	}
	t := p.tallies[statement]
	if t == nil {
		t = new(tally)
		p.tallies[statement] = t
		if statement.Kind == chain.Validate {
			p.milestones = append(p.milestones, milestone{w.now, "a proposal", m, statement.As(chain.Propose)})
		}
	}
	if t.reached || t.signers.Has(m.index) {
		return
	}
	t.signers.Add(m.index)
	t.weight = t.weight.Plus(w.network.Scale(statement).WeightOf(m.index))
	if t.reached = t.weight.Reaches(w.network.Threshold(statement)); t.reached {
		p.milestones = append(p.milestones, milestone{w.now, fmt.Sprintf("enough %v votes", statement.Kind), m, statement})
	}
}

// beginHeight looks for peaks in the height that has ended.
func (p *playing) beginHeight(height uint64) {
	w := p.world
	for index, m := range w.machines {
		peaks := &p.peaks[0]
		if m.relay {
			peaks = &p.peaks[1]
		}
		for count, total := range m.bill.Count {
			if number := total - p.bills[index].Count[count]; len(p.samples) > 0 && number > peaks[count].Number {
				peaks[count] = Peak{number, m.name, p.height, w.now - p.heightBegan}
			}
		}
		p.bills[index] = m.bill
	}
	p.height, p.heightBegan = height, w.now
}

func (p *playing) keepSampling() {
	samples := make([]sample, len(p.world.machines))
	for index, m := range p.world.machines {
		samples[index] = sample{bill: m.bill, busy: m.computer.Busy(), state: m.state(), effort: m.effort}
		if m.process != nil {
			samples[index].worked = m.process.program.Worked()
		}
	}
	p.samples = append(p.samples, samples)
	p.world.after(sampleEvery, p.keepSampling)
}

func (m *machine) state() string {
	switch p := m.process; {
	case m.starting != nil:
		return "starting"
	case p == nil:
		return stateDown
	case p.paused:
		return statePaused
	case p.engine.Status().Condition == condition.CatchingUp:
		return "catching up"
	case !p.engine.Status().Voting:
		return "not voting"
	case p.engine.Status().Relay && m.ledgerNode == nil:
		return stateOpening
	case p.engine.Status().Relay && m.ledgerNode.ledger.Status().Condition == condition.CatchingUp:
		return stateFetching
	}
	return stateVoting
}

// stepsOf divides a row's wait into steps. They end when a relay takes the row, when it is replicated, at each of the
// chain's milestones after that, and at its receipt.
func (p *playing) stepsOf(row int) (steps []Step) {
	f, from := p.rows.fates[row], p.zero+p.Workload.Transfers[row].WaitsUntil().Duration()
	until := cmp.Or(f.answeredAt, p.world.now)
	passed := []milestone{{at: f.takenAt, step: "a relay to take it", machine: f.takenBy}, {at: f.replicatedAt, step: "it to be replicated", machine: f.replicatedBy}}
	for _, reached := range p.milestones {
		// Its block's closing block makes it final, and later heights are no part of its wait.
		if f.replicatedAt != 0 && reached.at > f.replicatedAt && (f.height == 0 || reached.statement.Height <= f.height+1) {
			passed = append(passed, reached)
		}
	}
	for _, reached := range append(passed, milestone{at: until, step: "its receipt", machine: f.answeredBy}) {
		if reached.at <= from || reached.at > until {
			continue
		}
		step := Step{For: reached.step, From: from - p.zero, Length: reached.at - from}
		if reached.statement.Height > 0 {
			step.For += fmt.Sprintf(" at %d.%d", reached.statement.Height, reached.statement.Iteration)
		}
		if reached.machine != nil {
			step.Node, step.Doing = reached.machine.name, p.doing(reached.machine, step)
		}
		steps, from = append(steps, step), reached.at
	}
	return steps
}

// doing says what a machine did between the samples on either side of a step.
func (p *playing) doing(m *machine, step Step) string {
	last := min(int((step.From+step.Length)/sampleEvery)+1, len(p.samples)-1)
	first := max(0, min(int(step.From/sampleEvery), last-1))
	var states []string
	for _, samples := range p.samples[first : last+1] {
		states = append(states, samples[m.index].state)
	}
	before, after, length := p.samples[first][m.index], p.samples[last][m.index], time.Duration(last-first)*sampleEvery
	after.bill.Add(&before.bill, -1)
	load := loadOf(after.bill, m.computer.Slowness()/length.Seconds())
	return fmt.Sprintf("%s, %s. Its computer has a slowness of %.1f and was %.0f%% busy. It took %s",
		roleOf(m), strings.Join(slices.Compact(states), ", then "), m.computer.Slowness(), 100*(after.busy-before.busy).Seconds()/length.Seconds(), load.describe(3))
}

func roleOf(m *machine) string {
	if m.relay {
		return "a relay"
	}
	return "a leaf"
}
