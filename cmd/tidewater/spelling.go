package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/desk/bulk"
)

// Unicode can spell é in two ways, which the ledger takes for two refs. Under the other spelling a payment would be made
// again, a void would stop nothing, and status would know nothing. So every entrance takes only the composed form.

// A spelling is that rule. It is true if the desk has lifted it, to reach a ref that was sent in another form.
type spelling bool

const spellingFlag = "uncomposed-refs"

// refFlags are the flags that give a ref, or the start of one.
var refFlags = []string{"ref", "refs", "cosigner-ref", "common-ref", "target", "with", "after"}

func (isLifted *spelling) addFlag(command *cobra.Command) {
	command.Flags().BoolVar((*bool)(isLifted), spellingFlag, false, "take refs that are not in Unicode's composed form, if they were first sent so")
}

func (isLifted spelling) check(place, ref string) error {
	if bool(isLifted) || norm.NFC.IsNormalString(ref) {
		return nil
	}
	return fmt.Errorf("%s: %+q is also spelt %+q, which is another ref. Give the spelling that was sent before, or the second if it is new. The first takes --%s",
		place, ref, norm.NFC.String(ref), spellingFlag)
}

func (isLifted spelling) checkRefsOf(in *instruction.Instruction) (err error) {
	for _, named := range bulk.RefsOf(in) {
		err = cmp.Or(err, isLifted.check(named.Column, named.Ref))
	}
	return err
}

func (isLifted spelling) checkLines(lines []bulk.Line) error {
	for i := range lines {
		if err := isLifted.checkRefsOf(&lines[i].Instruction); err != nil {
			return fmt.Errorf("line %d: %w", lines[i].Number, err)
		}
	}
	return nil
}

// guardSpellings applies the rule to every command that has one of refFlags, or whose first argument is a REF.
func guardSpellings(command *cobra.Command) {
	for _, below := range command.Commands() {
		guardSpellings(below)
	}
	_, usage, _ := strings.Cut(command.Use, " ")
	hasArgument := strings.HasPrefix(strings.TrimPrefix(usage, "["), "REF ")
	given := map[string]fmt.Stringer{}
	for _, name := range refFlags {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Value.Type() != "uint64" { // An amendment's --after is a serial.
			given[name] = flag.Value
		}
	}
	if len(given) == 0 && !hasArgument {
		return
	}
	rule, run := new(spelling), command.RunE
	rule.addFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if hasArgument && len(arguments) > 0 {
			err = rule.check("the ref", arguments[0])
		}
		for _, name := range refFlags {
			if value, has := given[name]; has {
				err = cmp.Or(err, rule.check("--"+name, value.String()))
			}
		}
		if err != nil {
			return err
		}
		return run(command, arguments)
	}
}

// spellingOf returns the rule that guardSpellings has given a command.
func spellingOf(command *cobra.Command) spelling {
	isLifted, _ := command.Flags().GetBool(spellingFlag)
	return spelling(isLifted)
}
