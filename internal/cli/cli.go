// Package cli holds what the command lines of tidewater and tidelab have in common.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Commands are listed in the order in which they are added.
func init() { cobra.EnableCommandSorting = false }

// Run runs a program's root command until it ends or is interrupted, and exits if it fails.
func Run(root *cobra.Command) {
	root.SilenceUsage, root.SilenceErrors = true, true
	refuseUnknownSubcommands(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := root.ExecuteContextC(ctx)
	stop()
	if err != nil {
		if _, isService := command.Annotations[serviceAnnotation]; isService {
			time.AfterFunc(time.Second, func() { os.Exit(1) })
		}
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(int(StatusOf(err)))
	}
}

const serviceAnnotation = "service"

// AsService marks a command that runs a node. If that fails, it exits even though nobody reads its error, so that it
// can be started again.
func AsService(command *cobra.Command) *cobra.Command {
	command.Annotations = map[string]string{serviceAnnotation: ""}
	return command
}

// refuseUnknownSubcommands makes a mistyped subcommand an error at every level. Below the root, cobra would print the
// help and succeed, and a script would carry on as if the command had run.
func refuseUnknownSubcommands(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Runnable() {
			command.Run = func(*cobra.Command, []string) {}
			command.Args = func(command *cobra.Command, arguments []string) error {
				return cmp.Or(cobra.NoArgs(command, arguments), pflag.ErrHelp)
			}
		}
		refuseUnknownSubcommands(command)
	}
}

// AddGroup adds commands that the help lists together under a title.
func AddGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Require makes flags mandatory.
func Require(command *cobra.Command, flags ...string) {
	for _, name := range flags {
		command.MarkFlagRequired(name)
	}
}

// PrintJSON writes a value as indented JSON.
func PrintJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
