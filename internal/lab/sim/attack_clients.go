package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/lab/sim/costs"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// attackedMembers each have a production client in an attack, one at each site. One more member is in the plot.
const attackedMembers = regions

// attackClients plays an attack on the production API and client, which may turn to faulty relays too. Every validator
// has a computer of its own, so the waits are the attack's alone.
func (s Study) attackClients(seed uint64, strategy strategy, every time.Duration) (Measurement, error) {
	interval := s.Parameters.BlockInterval.Duration()
	play := Play{
		Version:    s.Version,
		Deployment: Deployment{Computers: len(s.Stakes), Cores: 2, Slowness: 1, Spread: 1},
		Workload:   s.trickle(every, 2*interval+after), Parameters: s.Parameters, Costs: costs.Measured(), Trace: s.Trace,
	}
	w, err := play.newWorld(seed)
	if err != nil {
		return Measurement{}, err
	}
	w.expectLiars()
	if s.prepare != nil {
		s.prepare(w)
	}
	peaks := new(Peaks)
	w.play.atZero = func() {
		w.after(interval+w.upTo(interval), func() {
			peaks = w.watchPeaks()
			w.launch(strategy, s.amount(w))
		})
	}
	prediction, err := w.play.run()
	if err == nil && prediction.Unanswered > 0 {
		err = fmt.Errorf("%d transfers are still waiting", prediction.Unanswered)
	}
	if err != nil {
		return Measurement{}, fmt.Errorf("seed %d (%s): %w", seed, strategy.name, err)
	}
	result := Measurement{Seed: seed, Kind: strategy.name, Tricks: w.liars.tricks, Bans: w.judge.bans, Peaks: *peaks, Heights: len(prediction.Pairs)}
	for row, f := range w.play.rows.fates {
		if f.height == 0 {
			return Measurement{}, fmt.Errorf("seed %d (%s): row %d has ended without a receipt", seed, strategy.name, row)
		}
		result.Waits = append(result.Waits, f.answeredAt-w.play.zero-play.Workload.Transfers[row].At.Duration())
	}
	slices.Sort(result.Waits)
	for _, pair := range prediction.Pairs {
		result.Retried += int(min(pair.Iteration, 1))
	}
	return result, nil
}

// trickle returns a workload in which the attacked members take turns to send a transfer.
func (s Study) trickle(every, length time.Duration) *workload.Workload {
	played := new(workload.Workload)
	for index, held := range s.Stakes {
		played.Validators = append(played.Validators, workload.Validator{Stake: held, Region: fmt.Sprint("site ", index%regions)})
	}
	for member := range uint64(attackedMembers + 1) {
		terms := smallTransfer(member, 0, "").Terms
		played.Holdings = append(played.Holdings, workload.Holding{Account: terms.From, Asset: terms.ISIN, Quantity: 1})
	}
	for row := range length / every {
		played.Transfers = append(played.Transfers, smallTransfer(uint64(row%attackedMembers), workload.Millis((row*every).Milliseconds()), fmt.Sprintf("T%06d", row)))
	}
	return played
}

// smallTransfer moves one bond between two of a member's accounts.
func smallTransfer(member uint64, at workload.Millis, ref string) workload.Transfer {
	return workload.Transfer{At: at, Ref: ref, Terms: workload.Terms{
		Kind: workload.FOP, From: workload.Account{Member: member}, To: workload.Account{Member: member, Number: 1}, ISIN: "US0378331005", Quantity: 1,
	}}
}

// plottersTransfer returns a signed transfer for attackers who have a member's key. Nobody waits for it.
func (w *world) plottersTransfer() []byte {
	if w.play == nil {
		return w.load.plottersTransfer()
	}
	w.play.plotted++
	row := smallTransfer(attackedMembers, 0, fmt.Sprintf("P%09d", w.play.plotted))
	in := w.play.rows.instruction(&row)
	must.Do(in.Sign(w.network.ID, w.play.rows.signers[attackedMembers]))
	return in.Append(nil)
}
