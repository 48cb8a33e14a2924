package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/governance"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/storage/durable"
)

// A command that sends an amendment may be run again, and must then get the first receipt. So it sends the very same
// instruction again. The operators' instruction follows from the amendment and who has approved it, and the amendment's
// serial is in the book of stamps. A validator's new keys and evidence go in instructions with random refs, and the last
// of those is kept in a file.

// An intent is an amendment of the operators', and what it is made for.
type intent struct {
	*epoch.Amendment
	// keptBy reports whether a later upgrade keeps what this one was asked to set. If it is nil, every value counts.
	keptBy func(later *epoch.Upgrade) bool
}

// standing returns the amendment by which the intent is under way or in force, or nil.
func (i intent) standing(now *governance.State) *epoch.Amendment {
	all := now.Accepted()
	undoes := func(later *epoch.Amendment) bool {
		upgrade, upgrades := later.Terms.(*epoch.Upgrade)
		return upgrades && !i.keptBy(upgrade)
	}
	if at := slices.IndexFunc(all, i.SameAs); i.keptBy != nil && at >= 0 && !slices.ContainsFunc(all[at+1:], undoes) {
		return i.Amendment
	}
	return now.Standing(all, i.Terms)
}

// twinUnderWay returns an amendment that is under way with the same terms and another serial, or nil.
func (i intent) twinUnderWay(now *governance.State) *epoch.Amendment {
	return now.Standing(slices.DeleteFunc(slices.Clone(now.UnderWay()), i.SameAs), i.Terms)
}

type underWayError struct{ serial uint64 }

func (e underWayError) Error() string {
	return fmt.Sprintf("nothing was sent: the same amendment is under way already, with the serial %d", e.serial)
}

// briefly limits a step that an amendment must be able to do without, so that there is time left for the rest.
func (d *desk) briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	const longest = 5 * time.Second
	return context.WithTimeout(ctx, min(longest, max(d.timeout/4, time.Second)))
}

// readIfInReach is governance.Read, but soon gives up with ErrUnconfirmed. An amendment needs no credible nodes.
func (d *delivery) readIfInReach(ctx context.Context, c *client.Client) (*governance.State, error) {
	ctx, cancel := d.briefly(ctx)
	defer cancel()
	now, err := governance.Read(ctx, c)
	if d.reached = err == nil; !d.reached && !errors.Is(err, client.ErrUnconfirmed) {
		err = fmt.Errorf("%w: %w", client.ErrUnconfirmed, err)
	}
	return now, err
}

// readPresent waits for a block of the present only if credible nodes have been in reach, or are now.
func (d *delivery) readPresent(ctx context.Context, c *client.Client) (*governance.State, error) {
	if !d.reached {
		if _, err := d.readIfInReach(ctx, c); err != nil {
			return nil, err
		}
	}
	return governance.ReadPresent(ctx, c)
}

// sendAmendment submits the instruction that carries an amendment of the operators', and prints its receipt.
func (d *delivery) sendAmendment(command *cobra.Command, in *instruction.Instruction, meant intent) error {
	return d.run(command, func(ctx context.Context, c *client.Client) error {
		if err := c.Ready(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		if err := d.checkNoTwin(ctx, c, meant); err != nil {
			return err
		}
		r, err := c.Instruct(ctx, in)
		switch {
		case err != nil && ctx.Err() != nil:
			return fmt.Errorf("no ending yet, and it may still settle: run the same command again to find out (%w)", ctx.Err())
		case err != nil:
			return d.explainFailure(ctx, c, meant, err, func() error { return err })
		case r.Outcome.Refused():
			return d.explainFailure(ctx, c, meant, errors.New(r.Outcome.String()), func() error { return d.conclude(command, c, r) })
		}
		if err := d.conclude(command, c, r); err != nil {
			return err
		}
		return d.checkStanding(ctx, command, c, meant)
	})
}

// checkNoTwin fails if another machine has made the amendment, and that one is under way. Its serial then goes into the
// book, so it must be seen in the present: a node that is behind may show one that was retracted long ago.
func (d *delivery) checkNoTwin(ctx context.Context, c *client.Client, meant intent) error {
	forestalled := func(now *governance.State) bool {
		return !governance.Contains(now.Accepted(), meant.Amendment) && meant.twinUnderWay(now) != nil
	}
	if seen, err := d.readIfInReach(ctx, c); err == nil && forestalled(seen) {
		switch present, err := d.readPresent(ctx, c); {
		case err != nil:
			return fmt.Errorf("nothing was sent: it is not known whether the same amendment is still under way with the serial %d: %w", meant.twinUnderWay(seen).Serial, err)
		case forestalled(present):
			return underWayError{meant.twinUnderWay(present).Serial}
		}
	}
	return nil
}

// checkStanding fails if a receipt is of an amendment that no longer counts. Whoever means to make it a second time must
// not take the first receipt for the second. It also fails if another machine has made the same at the same time, since
// that one would survive a retraction of this.
func (d *delivery) checkStanding(ctx context.Context, command *cobra.Command, c *client.Client, meant intent) error {
	const doubt = "it is not known whether the amendment has since been retracted or undone"
	switch now, err := d.readPresent(ctx, c); {
	case errors.Is(err, client.ErrUnconfirmed):
		command.PrintErrf("warning: %s: %v\n", doubt, err)
	case err != nil:
		return fmt.Errorf("that is the amendment's first receipt, but %s: %w", doubt, err)
	case meant.standing(now) == nil:
		return fmt.Errorf("that is the amendment's first receipt, but it has since been retracted or dropped, or a later one has set other values. %s", howToRepeat(meant.Amendment))
	case meant.twinUnderWay(now) != nil && governance.Contains(now.UnderWay(), meant.Amendment):
		return fmt.Errorf("the amendment has been accepted, but is under way twice, also with the serial %d. To take it back, retract both", meant.twinUnderWay(now).Serial)
	}
	return nil
}

// explainFailure is for an instruction that has failed for some reason. Another may have carried the amendment, so
// report is called only if none has.
func (d *delivery) explainFailure(ctx context.Context, c *client.Client, meant intent, reason error, report func() error) error {
	now, err := d.readPresent(ctx, c)
	if err != nil {
		return fmt.Errorf("this copy has failed (%w), but the amendment may have been accepted before: see `tidewater governance` (%w)", reason, err)
	}
	if same := meant.standing(now); same != nil {
		return fmt.Errorf("the amendment has been accepted already, with the serial %d, and is under way or in force. This copy has no receipt to show for it", same.Serial)
	}
	if governance.Contains(now.Accepted(), meant.Amendment) {
		return fmt.Errorf("the amendment has been accepted already, but a later one has set other values. %s", howToRepeat(meant.Amendment))
	}
	// A rejection leaves no trace, so the same command may pass later, unless its serial has been passed or is too old.
	rejection, rejected := errors.AsType[*client.UndecidedError](reason)
	if rejected && rejection.Field != "stamp" && !strings.Contains(rejection.Problem, "its serial") {
		return report()
	}
	return fmt.Errorf("%w. %s", report(), howToRepeat(meant.Amendment))
}

func howToRepeat(amendment *epoch.Amendment) string {
	return fmt.Sprintf("To make it anew, run the command that made it with --again %d", amendment.Serial)
}

// An errand is an amendment that needs no operators.
type errand struct {
	// path is the file of its last try, and request says what the command was asked for.
	path, request string
	// member is whose key the command was given, if any.
	member instruction.Signer
	make   func() (*epoch.Amendment, instruction.Signer, error)
	// unfinished, if set, reports whether anything is left to do about an earlier run's amendment. amended is the epoch
	// that this has amended, or nil if it is still under way.
	unfinished func(now *governance.State, amendment *epoch.Amendment, amended *epoch.Epoch) (bool, error)
	// abandoned, if set, reports whether an earlier run's amendment must not be sent again.
	abandoned func(*epoch.Amendment) bool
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

// resume sends an earlier run's last try again. It returns that run's amendment, or nil if none is left to finish.
func (d *delivery) resume(ctx context.Context, command *cobra.Command, c *client.Client, e errand) (*epoch.Amendment, error) {
	in, amendment, err := e.readLastTry()
	if err != nil { // A leaked key can't wait for that to be mended.
		command.PrintErrf("warning: an earlier run will not be finished: %v\n", err)
	}
	if in == nil {
		return nil, nil
	}
	if e.abandoned != nil && e.abandoned(amendment) {
		_, err := e.isLeftToFinish(ctx, c, in, amendment)
		return nil, err
	}
	// A member takes over when a thief floods the name in which the try was sent, so that may never get an answer.
	trying, takesOver := ctx, e.member.Secret != nil && e.member.Member != in.Sender()
	if takesOver {
		var cancel context.CancelFunc
		trying, cancel = d.briefly(ctx)
		defer cancel()
	}
	r, failure := c.Instruct(trying, in)
	if failure != nil && !takesOver && !errors.As(failure, new(*client.RejectedError)) && !errors.As(failure, new(*client.UndecidedError)) {
		return nil, failure
	}
	if left, err := e.isLeftToFinish(ctx, c, in, amendment); !left {
		return nil, err
	}
	command.PrintErrf("This makes nothing new, but finishes the run of %s.\n", formatTime(in.Stamp))
	if failure != nil || r.Outcome.Refused() {
		command.PrintErrln("warning: the amendment was accepted, but these nodes have no receipt to show for it")
		return amendment, nil
	}
	return amendment, d.conclude(command, c, r)
}

// isLeftToFinish reports whether an earlier run's amendment has been accepted, and is unfinished.
func (e errand) isLeftToFinish(ctx context.Context, c *client.Client, in *instruction.Instruction, amendment *epoch.Amendment) (bool, error) {
	now, err := governance.ReadPresent(ctx, c)
	if err != nil || !governance.Contains(now.Accepted(), amendment) {
		return false, err
	}
	if e.unfinished == nil {
		return true, nil
	}
	return e.unfinished(now, amendment, amendedBy(c.Verifier().History(), in))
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
