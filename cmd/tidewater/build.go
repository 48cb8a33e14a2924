package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	v1 "github.com/tidewater-clearing/tidewater/proto/tidewater/v1"
)

func newBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "build",
		Short: "Try a new build on a few relays, and approve it for all",
		Long: `A build that the operators have not approved vouches for results only on the canaries, which hold under 30% of stake.

  1. canaries  The operators name them, once.
  2. replay    The new build executes recent blocks again, and must get their results.
  3. check     Each validator asks whether it may install the build. At first only the canaries may.
  4. approve   The operators approve it, once the canaries have agreed with the others for long enough.

"tidewater status" shows who runs what, and "Installing a new build" in docs/changing.md has the whole procedure.`,
	}
	command.AddCommand(newCanariesCommand(), newApproveBuildCommand(), newWithdrawBuildCommand())
	command.AddCommand(buildNodeCommands()...)
	return command
}

// buildsCommand is proposal.command for an amendment of builds.
func buildsCommand(help cobra.Command, read func(request *governance.Builds, arguments []string) error) *cobra.Command {
	var p proposal
	var request governance.Builds
	help.Long += amendmentHelp
	help.RunE = func(command *cobra.Command, arguments []string) error {
		if err := read(&request, arguments); err != nil {
			return err
		}
		for _, name := range request.Keep {
			if err := epoch.CheckBuildName(name); err != nil {
				return fmt.Errorf("--keep: %w", err)
			}
		}
		founders, _ := config.ReadAddresses(p.addressesPath()) // Without it, only the addresses that the chain has are known.
		request.Address = func(table *epoch.Epoch, validator stake.Index) string {
			if int(validator) < len(founders) {
				return cmp.Or(table.Validators[validator].Addresses.API, founders[validator].API)
			}
			return table.Validators[validator].Addresses.API
		}
		request.Warn = func(doubt string) { command.PrintErrln("warning:", doubt) }
		if p.draft != "" && command.Flags().Changed("after") && request.Terms.IsUrgent {
			return p.draftBuildsInStall(command, &request)
		}
		return p.propose(command, &request)
	}
	p.addFlags(&help)
	help.Flags().BoolVar(&request.Terms.IsUrgent, "urgent", false, "skip the checks, and tell those who sign so; with --after, a draft then needs no chain that moves")
	help.Flags().StringArrayVar(&request.Keep, "keep", nil, "if no builds are listed yet, a `BUILD` that relays run and that must stay approved, for when they can't be asked; repeatable")
	return &help
}

// draftBuildsInStall asks the relays only for a first list that has no --keep.
func (p *proposal) draftBuildsInStall(command *cobra.Command, request *governance.Builds) error {
	history, err := p.loadHistory()
	if err != nil {
		return err
	}
	if !history.Latest().Builds.AreListed() && len(request.Keep) == 0 {
		_ = p.run(command, func(ctx context.Context, c *client.Client) error { request.Survey(ctx, c); return nil }) // TermsAfter fails without it.
	}
	terms, err := request.TermsAfter(history.Latest())
	if err != nil {
		return err
	}
	request.WarnOfSilent(terms.Approve)
	return p.draftOffline(command, terms)
}

func newCanariesCommand() *cobra.Command {
	var trial time.Duration
	command := buildsCommand(cobra.Command{
		Use:   "canaries --key FILE --ref REF [--trial TIME] VALIDATOR...",
		Short: "Name the relays that may run a build which is not approved",
		Long: `Name the canaries by their numbers, in place of the present ones, and say how long they must run a build before it is approved.
They must hold under 30% of stake. If a later change of stakes gives them more, those that were named last stop being canaries.

The operators' first amendment of builds also lists those that the relays have had since protocol version 4 began.`,
		Example: "  tidewater build canaries --key operator-a.key --ref B-1 --trial 168h 17 31 58 --draft B-1.draft",
		Args:    cobra.RangeArgs(1, epoch.MaxCanaries),
	}, func(request *governance.Builds, numbers []string) error {
		if trial < time.Second || trial/time.Second > math.MaxUint32 {
			return errors.New("--trial: a trial lasts from a second to a year")
		}
		request.Terms.TrialSeconds = uint32(trial / time.Second)
		for _, number := range numbers {
			canary, err := strconv.ParseUint(number, 10, 32)
			if err != nil || canary >= stake.MaxValidators {
				return fmt.Errorf("%q is no validator's number", number)
			}
			request.Terms.Canaries = append(request.Terms.Canaries, stake.Index(canary))
		}
		return nil
	})
	command.Flags().DurationVar(&trial, "trial", epoch.DefaultTrial, "how long each canary must agree with the others")
	return command
}

func newApproveBuildCommand() *cobra.Command {
	var replay string
	command := buildsCommand(cobra.Command{
		Use:   "approve BUILD --key FILE --ref REF --replay FILE",
		Short: "Let every relay run a build",
		Long: `Approve a build, by the name that its "tidewater version" prints. It must have passed a replay, and every canary must run it,
and have agreed with the others for the time of a trial. The builds that were approved before stay so.`,
		Example: "  tidewater build approve 0.3.1+3f2a9c1 --key operator-a.key --ref B-2 --replay replay.json --draft B-2.draft",
		Args:    cobra.ExactArgs(1),
	}, func(request *governance.Builds, names []string) error {
		if request.Terms.Approve = names; replay != "" {
			text, err := os.ReadFile(replay)
			if err = cmp.Or(err, json.Unmarshal(text, &request.Replay)); err != nil {
				return fmt.Errorf("--replay: %w", err)
			}
		}
		return epoch.CheckBuildName(names[0])
	})
	command.Flags().StringVar(&replay, "replay", "", "the `FILE` that \"tidewater build replay\" has written")
	return command
}

func newWithdrawBuildCommand() *cobra.Command {
	return buildsCommand(cobra.Command{
		Use:     "withdraw BUILD... --key FILE --ref REF",
		Short:   "Take back the approval of builds",
		Long:    "Take back the approval of builds that are faulty or outdated. Only canaries may still be running them.",
		Example: "  tidewater build withdraw 0.3.1+3f2a9c1 --key operator-a.key --ref B-3 --draft B-3.draft",
		Args:    cobra.RangeArgs(1, epoch.MaxBuilds),
	}, func(request *governance.Builds, names []string) (err error) {
		request.Terms.Withdraw = names
		for _, name := range names {
			err = cmp.Or(err, epoch.CheckBuildName(name))
		}
		return err
	})
}

var clearancesInWords = map[v1.Clearance]string{
	v1.Clearance_CLEARANCE_BARRED: "not approved, so it vouches for nothing", v1.Clearance_CLEARANCE_ON_TRIAL: "on trial",
	v1.Clearance_CLEARANCE_APPROVED: "approved", v1.Clearance_CLEARANCE_UNLISTED: "counts as approved",
}

// describeBuilds adds to `status` who runs what.
func describeBuilds(network *v1.GetNetworkResponse, add func(name, format string, arguments ...any)) {
	builds := network.Builds
	if builds == nil {
		return
	}
	own := clearancesInWords[builds.Clearance]
	if builds.Clearance == v1.Clearance_CLEARANCE_ON_TRIAL {
		own += fmt.Sprintf(", and has agreed with the others for %v", time.Duration(builds.AgreedMs/1000)*time.Second)
	}
	add("build", "%s, %s", builds.Own, own)
	for _, use := range builds.InUse {
		what := use.Name + ", " + clearancesInWords[use.Clearance]
		if use.Name == "" {
			what = "have not said"
		}
		add("relays' builds", "%s: %.1f%% of stake (%s)", what, 100*float64(use.Stake)/float64(max(network.StakeTotal, 1)), listSome(use.Validators))
	}
	add("canaries", "%s", cmp.Or(listSome(builds.Canaries), "none"))
}

// listSome leaves the whole of a long list to --json.
func listSome(validators []uint32) string {
	const most = 20
	text := strings.Trim(fmt.Sprint(validators[:min(len(validators), most)]), "[]")
	if len(validators) > most {
		text += fmt.Sprintf(" and %d more", len(validators)-most)
	}
	return text
}
