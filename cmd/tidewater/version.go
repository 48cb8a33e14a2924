package main

import (
	"fmt"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/internal/protocol/versions"
	"github.com/tidewater-clearing/tidewater/internal/release"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show this build's name, and the versions of the protocol that it supports",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build, err := release.Build()
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "tidewater %s\nprotocol version %d\n%s %s/%s\n",
				build, slices.Max(versions.Released().List()), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
