package devnet

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-clearing/tidewater/internal/devnet/workload"
	"github.com/tidewater-clearing/tidewater/internal/protocol/chain"
)

// CommandHelp describes what Obey understands.
const CommandHelp = `  kill WHO, pause WHO      WHO is validators' numbers, or a share of stake such as 30%
  restart [WHO], resume [WHO], restart_empty_disk WHO      without WHO, all that are away
  quit
`

// Obey plays the faults that a person types, until told to quit or ctx ends.
// The end of the input stops nothing, so that a devnet can run in the background.
func (c *Cluster) Obey(ctx context.Context, w *workload.Workload, commands io.Reader, replies io.Writer) {
	ctx, quit := context.WithCancel(ctx)
	go func() {
		player := c.Player(time.Now())
		for lines := bufio.NewScanner(commands); lines.Scan(); {
			switch words := strings.Fields(lines.Text()); {
			case len(words) == 0:
			case words[0] == "quit":
				quit()
			default:
				fmt.Fprintln(replies, c.obey(player, w, words))
			}
		}
	}()
	<-ctx.Done()
	quit()
}

func (c *Cluster) obey(player *Player, w *workload.Workload, words []string) (reply string) {
	fault := workload.Fault{Action: workload.Action(words[0])}
	var err error
	switch fault.Action {
	case workload.Restart, workload.Resume:
		if len(words) == 1 {
			fault.Validators = c.those(w, false)
			break
		}
		fallthrough
	case workload.Kill, workload.Pause, workload.RestartEmptyDisk:
		fault.Validators, err = c.choose(w, words[1:])
	default:
		return "Commands:\n" + CommandHelp
	}
	if err == nil {
		err = player.Play(fault)()
	}
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%s; %.1f%% of stake is running here", w.Describe(fault), 100*w.Share(c.those(w, true)))
}

// those lists this machine's validators, largest first: the running ones if running is true, and otherwise the others.
func (c *Cluster) those(w *workload.Workload, running bool) []int {
	listed := map[int]bool{}
	for _, validator := range c.Validators {
		listed[validator.Number] = validator.State().Running == running
	}
	return slices.DeleteFunc(w.LargestFirst(), func(validator int) bool { return !listed[validator] })
}

// sparingConsole moves the validator that a person is watching to the end of the candidates, so that it is the last to
// be chosen for a fault.
func (c *Cluster) sparingConsole(candidates []int) []int {
	if watched := c.Console(); watched != nil && slices.Contains(candidates, watched.Number) {
		candidates = append(slices.DeleteFunc(candidates, func(number int) bool { return number == watched.Number }), watched.Number)
	}
	return candidates
}

// Console returns the best of this machine's validators to watch, if it has any:
// the smallest relay, since only a relay has a ledger and knows who is present.
func (c *Cluster) Console() (best *Validator) {
	network, err := chain.NewNetwork(c.Genesis, nil)
	if err != nil || len(c.Validators) == 0 {
		return nil
	}
	best = c.Validators[0]
	for _, index := range network.Table.Largest() {
		at := slices.IndexFunc(c.Validators, func(v *Validator) bool { return v.Number == int(index) })
		if at >= 0 && network.IsRelay(index) {
			best = c.Validators[at]
		}
	}
	return best
}

func (c *Cluster) choose(w *workload.Workload, words []string) (chosen []int, err error) {
	for _, word := range words {
		if number, isShare := strings.CutSuffix(word, "%"); isShare {
			if percent, err := strconv.ParseFloat(number, 64); err == nil && percent >= 0 && percent <= 100 {
				return w.Take(c.sparingConsole(c.those(w, true)), w.Units(percent/100)), nil
			}
		}
		number, err := strconv.Atoi(word)
		if err != nil || !slices.ContainsFunc(c.Validators, func(v *Validator) bool { return v.Number == number }) {
			return nil, fmt.Errorf("%q is neither a validator of this machine nor a share of stake", word)
		}
		chosen = append(chosen, number)
	}
	return chosen, nil
}
