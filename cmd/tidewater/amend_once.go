package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/durable"
	"github.com/tidewater-clearing/tidewater/internal/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
)

// A command that sends an amendment may be run again, and must then get the first receipt. So it sends the very same
// instruction again. The operators' instruction follows from the amendment and who has approved it, and the amendment's
// serial is in the book of stamps. A validator's new keys and evidence go in instructions with random refs, and the last
// of those is kept in a file.

// sendAmendment submits the instruction that carries an amendment of the operators', and prints its receipt.
func (d *delivery) sendAmendment(command *cobra.Command, in *instruction.Instruction, amendment *epoch.Amendment) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		if err := c.Ready(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		// Another machine may have made it. To ask takes credible nodes, which an amendment must be able to do without.
		if now, err := governance.Read(ctx, c); err == nil && !governance.Contains(now.Accepted(), amendment) {
			if same := now.Standing(now.UnderWay(), amendment.Terms); same != nil {
				return fmt.Errorf("nothing was sent: the same amendment is under way already, with the serial %d", same.Serial)
			}
		}
		r, err := c.Instruct(ctx, in)
		switch {
		case err != nil && ctx.Err() != nil:
			return noEndingYet(ctx)
		case err != nil:
			return explainFailure(ctx, c, amendment, err, func() error { return err })
		case r.Outcome.Refused():
			return explainFailure(ctx, c, amendment, errors.New(r.Outcome.String()), func() error { return d.conclude(command, c, r) })
		}
		if err := d.conclude(command, c, r); err != nil {
			return err
		}
		return checkStanding(ctx, command, c, amendment)
	})
}

// checkStanding fails if a receipt is of an amendment that no longer counts. Whoever means to make it a second time must
// not take the first receipt for the second.
func checkStanding(ctx context.Context, command *cobra.Command, c *client.Client, amendment *epoch.Amendment) error {
	const doubt = "it is not known whether the amendment has since been retracted or undone"
	switch now, err := governance.ReadPresent(ctx, c); {
	case errors.Is(err, client.ErrUnconfirmed):
		command.PrintErrf("warning: %s: %v\n", doubt, err)
	case err != nil:
		return fmt.Errorf("that is the amendment's first receipt, but %s: %w", doubt, err)
	case now.Standing(now.Accepted(), amendment.Terms) == nil:
		return fmt.Errorf("that is the amendment's first receipt, but it has since been retracted or dropped, or a later one has set other values. %s", howToRepeat(amendment))
	}
	return nil
}

// explainFailure is for an instruction that has failed for some reason. Another may have carried the amendment, so
// report is called only if none has.
func explainFailure(ctx context.Context, c *client.Client, amendment *epoch.Amendment, reason error, report func() error) error {
	now, err := governance.ReadPresent(ctx, c)
	if err != nil {
		return fmt.Errorf("this copy has failed (%w), but the amendment may have been accepted before: see `tidewater governance` (%w)", reason, err)
	}
	if same := now.Standing(now.Accepted(), amendment.Terms); same != nil {
		return fmt.Errorf("the amendment has been accepted already, with the serial %d, and is under way or in force. This copy has no receipt to show for it", same.Serial)
	}
	if governance.Contains(now.Accepted(), amendment) {
		return fmt.Errorf("the amendment has been accepted already, but a later one has set other values. %s", howToRepeat(amendment))
	}
	// A rejection leaves no trace, so the same command may pass later, unless its serial has been passed or is too old.
	rejection, rejected := errors.AsType[*client.RejectedError](reason)
	if rejected && rejection.Field != "stamp" && !strings.Contains(rejection.Problem, "its serial") {
		return report()
	}
	return fmt.Errorf("%w. %s", report(), howToRepeat(amendment))
}

func howToRepeat(amendment *epoch.Amendment) string {
	return fmt.Sprintf("To make it anew, run the command that made it with --again %d", amendment.Serial)
}

// An errand is an amendment that needs no operators.
type errand struct {
	// path is the file of its last try, and request says what the command was asked for.
	path, request string
	make          func() (*epoch.Amendment, instruction.Signer, error)
}

// A lastTry is what an errand's file holds.
type lastTry struct {
	Request     string `json:"request"`
	Instruction []byte `json:"instruction"`
}

// amendAndWait submits an errand's amendment, unless an earlier run has, and waits until it is in force.
func (d *delivery) amendAndWait(ctx context.Context, command *cobra.Command, c *client.Client, e errand) error {
	amendment, err := d.resume(ctx, command, c, e)
	if err == nil && amendment == nil {
		amendment, err = d.begin(ctx, command, c, e)
	}
	if err != nil {
		return err
	}
	return awaitInForce(ctx, command, c, amendment)
}

// amendAndForget is amendAndWait for an errand that makes a new amendment each time, once the last is in force.
func (d *delivery) amendAndForget(ctx context.Context, command *cobra.Command, c *client.Client, e errand) error {
	if err := d.amendAndWait(ctx, command, c, e); err != nil {
		return err
	}
	if err := os.Remove(e.path); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, durable.Sync(filepath.Dir(e.path)))
	}
	return nil
}

func (d *delivery) begin(ctx context.Context, command *cobra.Command, c *client.Client, e errand) (*epoch.Amendment, error) {
	amendment, sender, err := e.make()
	if err != nil {
		return nil, err
	}
	r, err := governance.SubmitNoting(ctx, c, amendment, sender, func(try *instruction.Instruction) {
		if err := saveJSON(e.path, lastTry{e.request, try.Encode()}); err != nil { // A leaked key can't wait for that to be mended.
			command.PrintErrf("warning: running this again will not get the first receipt: %v\n", err)
		}
	})
	if err != nil {
		return nil, err
	}
	return amendment, d.conclude(command, c, r.Receipt)
}

// resume sends an earlier run's last try again. It returns that run's amendment, or nil if none is under way or in force.
func (d *delivery) resume(ctx context.Context, command *cobra.Command, c *client.Client, e errand) (*epoch.Amendment, error) {
	in, amendment, err := e.readLastTry()
	if in == nil {
		return nil, err
	}
	r, failure := c.Instruct(ctx, in)
	if failure != nil && !errors.As(failure, new(*client.RejectedError)) && !errors.Is(failure, client.ErrTooOld) && !errors.Is(failure, client.ErrPruned) {
		return nil, failure
	}
	now, err := governance.ReadPresent(ctx, c)
	if err != nil || !governance.Contains(now.Accepted(), amendment) {
		return nil, err
	}
	command.PrintErrf("This makes nothing new, but finishes the run of %s.\n", formatTime(in.Stamp))
	if failure != nil || r.Outcome.Refused() {
		command.PrintErrln("warning: the amendment was accepted, but these nodes have no receipt to show for it")
		return amendment, nil
	}
	return amendment, d.conclude(command, c, r)
}

// readLastTry returns nil if there has been none for this request.
func (e errand) readLastTry() (*instruction.Instruction, *epoch.Amendment, error) {
	text, err := os.ReadFile(e.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil, nil
	}
	var last lastTry
	if err == nil {
		err = json.Unmarshal(text, &last)
	}
	if err == nil && last.Request != e.request {
		return nil, nil, nil
	}
	in, malformed := instruction.Decode(last.Instruction)
	if err := cmp.Or(err, malformed); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", e.path, err)
	}
	amendment, err := epoch.DecodeAmendment([]byte(in.Amendment))
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", e.path, err)
	}
	return &in, amendment, nil
}
