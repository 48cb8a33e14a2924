package governance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

const (
	// surveyPatience is how long a relay has to say what it runs.
	surveyPatience = 10 * time.Second
	// replayLife is how much older than a trial its replay may be.
	replayLife = 7 * 24 * time.Hour
	// shortestReplay, or a trial if that is shorter, is how much of the chain a replay must span. A relay that has just skipped to a
	// checkpoint can replay only seconds.
	shortestReplay = 12 * time.Hour
)

// A Replay says that a build has computed the final results of some blocks in a row. It is its maker's word.
type Replay struct {
	Chain genesis.Hash `json:"chain_id"`
	Build string       `json:"build"`
	First uint64       `json:"first_height"`
	Last  uint64       `json:"last_height"`
	From  time.Time    `json:"from"`
	To    time.Time    `json:"to"`
	// Busy is how many of the blocks had instructions.
	Busy uint64 `json:"blocks_with_instructions"`
}

// Builds asks for a change of the approved builds or the canaries. Unless that is urgent, it is refused if it would bar a relay
// that vouches now, or approve a build that has not passed its replay and its trial.
type Builds struct {
	Terms  epoch.SetBuilds
	Replay *Replay
	// Keep names builds for the first list, beside those that relays say they run.
	Keep []string
	// Address says where a validator serves desks.
	Address func(*epoch.Epoch, stake.Index) string
	// Warn is told what the checks could not see.
	Warn func(doubt string)

	// running is what each relay and canary has said of itself.
	running map[stake.Index]*v1.Builds
	silent  []stake.Index
}

func (b *Builds) read(ctx context.Context, c *client.Client) (*State, error) {
	now, err := ReadPresent(ctx, c)
	if err != nil {
		return nil, err
	}
	b.Survey(ctx, c)
	return now, nil
}

// Survey asks each relay which build it runs. They answer that in a stall too.
func (b *Builds) Survey(ctx context.Context, c *client.Client) {
	history := c.Verifier().History()
	ctx, stop := context.WithTimeout(ctx, surveyPatience)
	defer stop()
	var asking sync.WaitGroup
	relays := history.Current().Relays()
	answers := make([]*v1.GetNetworkResponse, len(relays))
	for i, relay := range relays {
		asking.Go(func() {
			connection := c.Connect(client.Node{Address: b.Address(history.Latest(), relay), Name: history.Latest().Validators[relay].Name})
			defer connection.Close()
			answers[i], _ = connection.Status(ctx) // One that doesn't answer is left out.
		})
	}
	asking.Wait()
	b.running, b.silent = map[stake.Index]*v1.Builds{}, nil
	for i, answer := range answers {
		if builds := answer.GetBuilds(); epoch.CheckBuildName(builds.GetOwn()) == nil {
			b.running[relays[i]] = builds
		} else {
			b.silent = append(b.silent, relays[i])
		}
	}
}

func (b *Builds) isMetBy(made epoch.Terms) bool {
	terms, is := made.(*epoch.SetBuilds)
	if !is || len(terms.Approve) < len(b.Terms.Approve) {
		return false
	}
	asked := *terms
	asked.Approve = asked.Approve[len(terms.Approve)-len(b.Terms.Approve):] // The relays' first builds may have gone before.
	return Table{&b.Terms}.isMetBy(&asked)
}

func (b *Builds) termsIn(now *State) (epoch.Terms, error) {
	for _, amendment := range now.UnderWay() {
		if _, is := amendment.Terms.(*epoch.SetBuilds); is && !b.Terms.IsUrgent {
			return nil, fmt.Errorf("the amendment of builds with the serial %d is not yet in force: wait for it, or retract it", amendment.Serial)
		}
	}
	if len(b.running) == 0 && !b.Terms.IsUrgent {
		return nil, errors.New("no relay has said which build it runs: give --addresses, with the addresses at which the relays serve desks")
	}
	next := *now.Base()
	terms, err := b.TermsAfter(&next)
	if err != nil {
		return nil, err
	}
	if next.Builds, err = terms.After(&next); err != nil {
		return nil, err
	} else if fitting := next.Canaries(); terms.TrialSeconds > 0 && len(fitting) < len(terms.Canaries) {
		return nil, fmt.Errorf("canaries must hold under %d%% of stake, and of these only %v would fit", epoch.CanaryPercent, fitting)
	}
	b.WarnOfSilent(next.Builds.Approved)
	if terms.IsUrgent {
		return terms, nil
	}
	err = b.checkNoneIsBarred(&next)
	for _, name := range b.Terms.Approve {
		err = cmp.Or(err, b.checkTrial(name, now), b.checkReplay(name, now.Epoch))
	}
	return terms, err
}

// WarnOfSilent names the relays that the survey has missed. approved are the builds that will be.
func (b *Builds) WarnOfSilent(approved []string) {
	if slices.Sort(b.silent); len(b.silent) > 0 {
		b.Warn(fmt.Sprintf("the relays %v have not said what they run. Unless they are canaries, they will vouch for blocks only with %s",
			b.silent, strings.Join(approved, " or ")))
	}
}

// TermsAfter returns what is asked for, as an amendment of an epoch. The first list ends what relays' first builds count for, so it
// must have them. If no relay has said which they are, and Keep doesn't, it fails.
func (b *Builds) TermsAfter(base *epoch.Epoch) (*epoch.SetBuilds, error) {
	terms, first := b.Terms, slices.Clone(b.Keep)
	if base.Builds.AreListed() {
		return &terms, nil
	}
	for _, said := range b.running {
		if said.Clearance == v1.Clearance_CLEARANCE_UNLISTED {
			first = append(first, said.Own)
		}
	}
	if len(first) == 0 && (len(b.running) == 0 || len(b.silent) > 0) {
		return nil, errors.New("this would be the first list of builds, and would bar the build that the relays have had so far: " +
			"name that with --keep, as `tidewater status` or its `tidewater version` prints it")
	}
	slices.Sort(first)
	first = slices.DeleteFunc(slices.Compact(first), func(name string) bool { return slices.Contains(terms.Approve, name) })
	terms.Approve = append(first, terms.Approve...)
	return &terms, nil
}

func (b *Builds) checkNoneIsBarred(next *epoch.Epoch) error {
	var barred []stake.Index
	for relay, said := range b.running {
		if said.Clearance != v1.Clearance_CLEARANCE_BARRED && next.Clears(relay, epoch.Build{Name: said.Own}) == epoch.Barred {
			barred = append(barred, relay)
		}
	}
	if slices.Sort(barred); len(barred) > 0 {
		return fmt.Errorf("the relays %v could no longer vouch for blocks with the builds that they run: have them install an approved one first", barred)
	}
	return nil
}

func (b *Builds) checkReplay(name string, inForce *epoch.Epoch) error {
	switch r, shortest := b.Replay, min(shortestReplay, inForce.Builds.Trial()); {
	case r == nil:
		return errors.New("it needs the file of a replay, which `tidewater build replay` writes")
	case r.Build != name || r.Chain != inForce.Chain:
		return fmt.Errorf("the replay is of the build %q, on the chain %v", r.Build, r.Chain)
	case r.Busy == 0:
		return errors.New("the replay had no block with instructions")
	case r.To.Sub(r.From) < shortest:
		return fmt.Errorf("the replay spans %v, and must span %v: run it again, or on a node that has been up for longer", r.To.Sub(r.From).Truncate(time.Second), shortest)
	case time.Since(r.To) > inForce.Builds.Trial()+replayLife:
		return fmt.Errorf("the replay ends on %s: run it again", r.To.Format(time.DateOnly))
	}
	return nil
}

// checkTrial wants the word of every canary that is a relay. One that has disagreed has halted, or gone back to another build.
func (b *Builds) checkTrial(name string, now *State) error {
	network, trial := now.history.Current(), now.Epoch.Builds.Trial()
	canaries := slices.DeleteFunc(now.Epoch.Canaries(), func(canary stake.Index) bool { return !network.IsRelay(canary) })
	if len(canaries) == 0 {
		return errors.New("no relay is a canary: name some with `tidewater build canaries`")
	}
	var faults []string
	for _, canary := range canaries {
		said := b.running[canary]
		switch agreed := time.Duration(said.GetAgreedMs()) * time.Millisecond; {
		case said == nil:
			faults = append(faults, fmt.Sprintf("canary %d does not answer: see whether it has raised an alarm", canary))
		case said.Own != name:
			faults = append(faults, fmt.Sprintf("canary %d runs the build %s", canary, said.Own))
		case agreed < trial:
			faults = append(faults, fmt.Sprintf("canary %d has agreed with the others for %v, and must for %v", canary, agreed.Truncate(time.Second), trial))
		}
	}
	if len(faults) > 0 {
		return errors.New(strings.Join(faults, "; "))
	}
	return nil
}
