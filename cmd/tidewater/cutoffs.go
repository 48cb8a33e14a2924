package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
)

func newSetCutOffsCommand() *cobra.Command {
	var s submission
	var zone genesis.Zone
	in := instruction.Instruction{Kind: instruction.SetCutOffs}
	command := s.command(&in, cobra.Command{
		Use:   "set-cutoffs --key FILE --ref REF --date DATE --zone ZONE --dvp-cutoff TIME --fop-cutoff TIME",
		Short: "Set the cut-offs from a later date on",
		Long: `Set both cut-offs from a later date on. They follow the zone's clocks, summer time included, as this machine
knows them now. The network's dates keep to the genesis file's zone, and each cut-off must be within its date.` + operatorsHelp,
		Example: "  tidewater set-cutoffs --key operator-a.key --ref C-1 --date 2027-03-29 --zone Europe/Brussels --dvp-cutoff 16:00 --fop-cutoff 18:00 --draft C-1.draft",
	})
	command.PreRunE = func(*cobra.Command, []string) error {
		file, err := s.loadGenesis()
		if err != nil {
			return err
		}
		return putInZone(&in, zone, file)
	}
	flags := command.Flags()
	flags.Func("date", "the first `DATE` that has them", func(text string) error { return in.Date.UnmarshalText([]byte(text)) })
	flags.Func("zone", "the time `ZONE` of these times, such as Europe/Brussels or UTC; a test network with short days has none", func(name string) (err error) {
		zone, err = genesis.LoadZone(name)
		return err
	})
	flags.Func("dvp-cutoff", "the `TIME` of day, such as 16:00, from which trades with cash wait", func(text string) error { return in.CutOffs.DvP.UnmarshalText([]byte(text)) })
	flags.Func("fop-cutoff", "the `TIME` of day from which free deliveries do", func(text string) error { return in.CutOffs.FoP.UnmarshalText([]byte(text)) })
	cli.Require(command, "date", "dvp-cutoff", "fop-cutoff")
	s.addFlags(command)
	return command
}

// putInZone names the zone in a SetCutOffs, unless it has the genesis file's clocks: that works in every protocol version.
func putInZone(in *instruction.Instruction, zone genesis.Zone, file *genesis.File) error {
	founded := file.Settlement.Zone
	switch {
	case zone.Name == "" && file.Settlement.DayLength == 0:
		return errors.New("--zone: say whose clocks the cut-offs go by, such as Europe/Brussels, or UTC, which has no summer time")
	case slices.Equal(zone.Offsets, founded.Offsets), zone.Name == "UTC" && founded.Name == "":
		if file.Settlement.EndsBefore(in) {
			return fmt.Errorf("each cut-off must be before %v, when the network's day changes", file.Settlement.DayChange)
		}
		return nil
	}
	in.CutOffZone = zone.String()
	if _, err := file.Calendar().ChangeOfCutOffs(in); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	return nil
}

// zoneInWords gives only the zone's name, if the rest is as this machine has it.
func zoneInWords(text string) string {
	said, _ := genesis.ParseZone(text)
	if known, err := genesis.LoadZone(said.Name); err == nil && known.String() == text {
		return said.Name
	}
	return "other clocks than this machine knows by that name: " + text
}
