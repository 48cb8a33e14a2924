//go:build !cgo || !unix

package main

import "github.com/spf13/cobra"

func addNodeCommands(root *cobra.Command) {
	root.Long = root.Short + ".\n\nThis build has the desk's commands, and can't run a node."
	root.AddCommand(newVersionCommand())
}

func (*keyMaking) nodeCommands() []*cobra.Command { return nil }

func restartNodeCommands() (before, after []*cobra.Command) { return nil, nil }

func buildNodeCommands() []*cobra.Command { return nil }
