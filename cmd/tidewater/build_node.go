//go:build cgo && unix

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/internal/desk/drafts"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/replica"
	"github.com/tidewater-clearing/tidewater/internal/node/builds"
	"github.com/tidewater-clearing/tidewater/internal/node/config"
	"github.com/tidewater-clearing/tidewater/internal/node/replay"
	"github.com/tidewater-clearing/tidewater/internal/p2p/roster"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/release"
	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// mistakes are set only by tests, which so stand in for a bad build.
var mistakes replica.Mistakes

func buildNodeCommands() []*cobra.Command {
	return []*cobra.Command{newReplayCommand(), newCheckBuildCommand(), newHandApprovalCommand()}
}

// homeCommand returns a command that a new build runs on a node's home, before it is installed.
func homeCommand(help cobra.Command, run func(command *cobra.Command, directory, build string, arguments []string) error) *cobra.Command {
	var directory string
	help.RunE = func(command *cobra.Command, arguments []string) error {
		build, err := release.Build()
		if err != nil {
			return err
		}
		return run(command, directory, build, arguments)
	}
	help.Flags().StringVar(&directory, "home", ".", "the node's home directory")
	return &help
}

// loadHomeWithHandovers also works while the node runs. A ledger node's own machine has no handovers, unless they were copied there.
func loadHomeWithHandovers(directory string) (config.Home, *epoch.History, error) {
	home, history, err := loadStoppedHome(directory)
	if err != nil {
		return home, nil, err
	}
	if _, err = roster.ReadHandovers(disk.OS{}, home.Paths.Data, history, slog.New(slog.DiscardHandler)); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return home, history, err
}

func newReplayCommand() *cobra.Command {
	var out string
	command := homeCommand(cobra.Command{
		Use:   "replay --home DIRECTORY --out FILE",
		Short: "Execute a node's recent blocks with this build, and compare the results",
		Long: `Run this with the new build, on a relay or an observer, which may be running. It takes a core, and as much memory as the ledger node.
It goes back as far as the node can: most of a day on a relay, and to the founding if that was within 30 days and the node has every block.
If all results are the final ones, it writes the file that "tidewater build approve" asks for.`,
		Example: "  sudo -u tidewater ./tidewater build replay --home /var/lib/tidewater --out /tmp/replay.json",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, directory, build string, _ []string) error {
		return replayHome(command, directory, build, out)
	})
	command.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	cli.Require(command, "out")
	return command
}

func replayHome(command *cobra.Command, directory, build, out string) error {
	home, history, err := loadHomeWithHandovers(directory)
	if err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: 10 * time.Second}
	settings := replay.Config{Ledger: home.Ledger.Data, Network: history.First(), Mistakes: mistakes, Reached: func(height, last uint64) error {
		progress.Do(func() { command.PrintErrf("At height %d of %d.\n", height, last) })
		return command.Context().Err()
	}}
	if home.IsObserver() {
		settings.Ledger = home.Paths.Data
	}
	if opening, err := record.OpenFile(home.Paths.Opening); err == nil {
		defer opening.Close()
		settings.Opening = opening.SectionReader
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	span, err := replay.Run(settings)
	if errors.Is(err, replica.ErrDiverged) {
		return fmt.Errorf("the build %s computes other results than the network has, so don't install it: %w", build, err)
	} else if err != nil {
		return err
	}
	done := governance.Replay{
		Chain: settings.Network.ID, Build: build, First: span.First.Height, Last: span.Last.Height, Busy: span.Busy,
		From: time.UnixMilli(int64(span.First.Time)).UTC(), To: time.UnixMilli(int64(span.Last.Time)).UTC(),
	}
	command.Printf("The build %s has the same results for heights %d to %d. They span %v, and %d of them have instructions.\n",
		build, done.First, done.Last, done.To.Sub(done.From).Truncate(time.Second), done.Busy)
	return saveJSON(out, done)
}

func newCheckBuildCommand() *cobra.Command {
	return homeCommand(cobra.Command{
		Use:   "check --home DIRECTORY",
		Short: "Fail unless this build may be installed on a validator",
		Long: `Run this with the new build, while the old one still runs. It fails unless the build is approved, or the validator is a canary.
It asks the node, at its address for administration.`,
		Example: "  sudo -u tidewater ./tidewater build check --home /var/lib/tidewater && sudo install tidewater /usr/local/bin && sudo systemctl restart tidewater",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, directory, build string, _ []string) error {
		home, err := config.Load(directory)
		if err != nil {
			return err
		}
		status, answer, err := askNodeAt(command.Context(), home, "/build?name="+url.QueryEscape(build))
		switch {
		case err != nil:
			return fmt.Errorf("can't tell whether the build %s may be installed, since the node doesn't answer: start it as it is, or look for the build in `tidewater governance` (%w)", build, err)
		case status == http.StatusNotFound: // It is an observer, or its release can't run protocol version 4.
			answer = "This node may run any build."
		case status != http.StatusOK:
			return fmt.Errorf("don't install this yet: %s. Leave the node as it is, until the operators have run `tidewater build approve %s`", printable(answer), build)
		}
		command.Println(printable(answer))
		return nil
	})
}

// askNodeAt asks a home's ledger node, which knows more, or else the node itself.
func askNodeAt(ctx context.Context, home config.Home, path string) (status int, answer string, err error) {
	ctx, stop := context.WithTimeout(ctx, 30*time.Second)
	defer stop()
	addresses := []string{home.Ledger.Admin, home.Listen.Admin}
	if home.IsObserver() {
		addresses = addresses[1:]
	}
	for _, address := range addresses {
		if address == "" {
			continue
		}
		request, fault := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
		if fault != nil {
			return 0, "", fault
		}
		var response *http.Response
		if response, err = http.DefaultClient.Do(request); err == nil {
			defer response.Body.Close()
			text, err := io.ReadAll(io.LimitReader(response.Body, 4<<10))
			return response.StatusCode, strings.TrimSpace(string(text)), err
		}
	}
	return 0, "", cmp.Or(err, errors.New("listen.admin is not set"))
}

func newHandApprovalCommand() *cobra.Command {
	return homeCommand(cobra.Command{
		Use:   "admit DRAFT --home DIRECTORY",
		Short: "Hand a relay the operators' approval of this build, in a stall",
		Long: `In a stall no amendment can take effect. So run this with the mended build on each relay, or its ledger node's machine, and then
install that build. The draft is one of "tidewater build approve --urgent" that enough operators have signed.

Submit it as soon as the chain moves. Unless it is accepted, the approval ends a day after it was drafted, and the relay then vouches for
nothing. So it does if the draft is voided or retracted, or too few of its operators are still in good standing.`,
		Example: "  sudo -u tidewater ./tidewater build admit fix.draft --home /var/lib/tidewater",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, directory, build string, paths []string) error {
		home, history, err := loadHomeWithHandovers(directory)
		if err != nil {
			return err
		}
		text, err := os.ReadFile(paths[0])
		if err != nil {
			return err
		}
		draft, err := drafts.ParseDraft(text, history.Latest())
		if err == nil && draft.Amendment() == nil {
			err = errors.New("it is no amendment")
		} else if err == nil {
			_, err = history.Latest().ApprovalOf(build, draft.Amendment())
		}
		if err != nil && home.Ledger.IsRemote() {
			err = fmt.Errorf("%w. If the operators have changed, copy the validator's data/handovers/ here first", err)
		}
		if err == nil {
			err = checkStillCounts(command, home, draft.Amendment())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		} else if err := (builds.Files{FS: disk.OS{}, Home: &home}).KeepApproval(draft.Amendment()); err != nil {
			return err
		}
		command.Printf("The build %s counts as approved here, from its next start. The draft must be submitted by %s.\n", build, formatTime(draft.Amendment().Lapse().UnixMilli()))
		return nil
	})
}

// checkStillCounts asks the ledger node. If that can't say, as when the fault has ended it, the mended build will judge as it starts.
func checkStillCounts(command *cobra.Command, home config.Home, amendment *epoch.Amendment) error {
	switch status, answer, _ := askNodeAt(command.Context(), home, fmt.Sprintf("/approval?amendment=%x", amendment.Append(nil))); {
	case time.Now().After(amendment.Lapse()):
		return errors.New("its approvals expired a day after it was drafted")
	case status == http.StatusConflict:
		return fmt.Errorf("it no longer counts: %s", printable(answer))
	case status != http.StatusOK:
		command.PrintErrln("warning: no ledger node has said whether the approval is void. The node finds that out when it starts.")
	}
	return nil
}
