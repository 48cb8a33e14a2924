package main

import (
	"cmp"
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/client"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// A script that takes "undecided" for "refused" instructs anew, and pays twice. So a command that sends fails with a status
// of its own whenever the network has left it without an answer. That holds even if it has sent nothing, since any run may
// be the repeat of one that has.

type undecidedError struct {
	error
	ref string
}

func (e undecidedError) Unwrap() error { return e.error }

// An unsavedError is a failure to write a proof, and a stoppedError that of a client which has stopped, as at a restart.
type (
	unsavedError struct{ error }
	stoppedError struct{ error }
)

func (e unsavedError) Unwrap() error { return e.error }
func (e stoppedError) Unwrap() error { return e.error }

// undecided marks the error of a command whose instruction may have settled, or may yet.
func undecided(ref string, err error) error {
	return cli.WithStatus(cli.Undecided, undecidedError{err, ref})
}

// isUnanswered reports whether the network has failed a command, or has withheld what it must know, and its input is not at fault.
func isUnanswered(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnconfirmed) ||
		errors.Is(err, client.ErrStale) || errors.Is(err, client.ErrPruned) || errors.As(err, new(*client.UndecidedError)) || errors.As(err, new(*connect.Error)) ||
		errors.As(err, new(*receipt.UnconfirmedRestartError)) || errors.As(err, new(agentError)) || errors.Is(err, client.ErrSomeAccounts)
}

// sends reports whether a command sends instructions and waits for their answers. A gateway or a service puts those in its replies.
func sends(command *cobra.Command) bool {
	return command.Flag("dispatch-key") != nil && command.Name() != "gateway" && command.Name() != "serve"
}

// mayHaveSettled judges the error of any command, for its exit status. A report or a receipt that can't be written says nothing
// of what has settled, and nor does a client that has stopped.
func mayHaveSettled(command *cobra.Command, err error, output *watchedWriter) bool {
	isSet := func(name string) bool {
		flag := command.Flag(name)
		return flag != nil && flag.Value.String() != flag.DefValue
	}
	awaits := command.Name() == "status" && isSet("wait")
	isUnreported := output.failed || errors.As(err, new(unsavedError)) || errors.As(err, new(stoppedError))
	return err != nil && (sends(command) || awaits) && (isUnanswered(err) || isUnreported && !isSet("draft") && !isSet("sign-only") && !isSet("dry-run"))
}

// reportUndecided gives that status where mayHaveSettled says so. With --json, a command that has printed nothing else says so in JSON.
func reportUndecided(command *cobra.Command) {
	for _, below := range command.Commands() {
		reportUndecided(below)
	}
	run := command.RunE
	if run == nil || command.Flag("timeout") == nil {
		return
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		asJSON, _ := command.Flags().GetBool("json")
		output := &watchedWriter{Writer: command.OutOrStdout()}
		command.SetOut(output)
		err := run(command, arguments)
		if mayHaveSettled(command, err, output) {
			err = cli.WithStatus(cli.Undecided, err)
		}
		if !asJSON || output.used || cli.StatusOf(err) != cli.Undecided {
			return err
		}
		return errors.Join(err, printUndecided(command, err))
	}
}

func printUndecided(command *cobra.Command, err error) error {
	answer := struct {
		Status string `json:"status"`
		Ref    string `json:"ref,omitempty"`
		Reason string `json:"reason,omitempty"`
		Error  string `json:"error"`
	}{Status: "undecided", Error: err.Error()}
	marked, _ := errors.AsType[undecidedError](err)
	given, _ := command.Flags().GetString("ref")
	answer.Ref = cmp.Or(given, marked.ref)
	if said, is := errors.AsType[*client.UndecidedError](err); is {
		answer.Reason = said.Reason.String()
	}
	return cli.PrintJSON(command.OutOrStdout(), answer)
}

type watchedWriter struct {
	io.Writer
	used, failed bool
}

func (w *watchedWriter) Write(text []byte) (int, error) {
	written, err := w.Writer.Write(text)
	w.used, w.failed = true, w.failed || err != nil
	return written, err
}
