package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// ReadExactly makes every flag of a command, and of those below it, refuse a value that may not be what was meant.
//
//   - pflag reads whole numbers as Go does, so 0500 would be 320. Here they are decimal, and nothing else.
//   - An empty value is mostly a script's variable that was not set. Taken for a flag that was left out, --draft ""
//     would send the instruction.
//   - Without quotes such a variable leaves no word, and pflag takes the next flag for the value. So --ref --sign-only
//     would send it too.
//   - Of a flag that is given twice, only the last counts. So --after A --after B would not wait for A.
func ReadExactly(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint8", "uint16", "uint32", "uint64":
			flag.Value = decimal{flag.Value}
		case "string", "func", "boolfunc":
			// With another default, an empty value is not taken for none.
			flag.Value = filled{flag.Value, command, flag.DefValue != ""}
		case "stringSlice", "stringArray":
			flag.Value = filled{flag.Value, command, false}
			flag.DefValue = strings.TrimPrefix(flag.DefValue, "[]") // Or the help would give an empty list as the default.
		}
		if flag.Name == "with" || flag.Name == "after" || flag.Name == "target" || flag.Name == "ref" && command.Name() == "void" {
			flag.Value = single{flag.Value, flag}
		}
	})
	for _, below := range command.Commands() {
		ReadExactly(below)
	}
}

type single struct {
	pflag.Value
	flag *pflag.Flag
}

func (s single) Set(text string) error {
	if s.flag.Changed && text != s.String() {
		return errors.New("it can be given only once")
	}
	return s.Value.Set(text)
}

type decimal struct{ pflag.Value }

var wholeNumber = regexp.MustCompile(`^\+?(-?)0*([0-9]+)$`)

func (d decimal) Set(text string) error {
	parts := wholeNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("must be a whole number, in decimal digits")
	}
	return d.Value.Set(parts[1] + parts[2])
}

type filled struct {
	pflag.Value
	command    *cobra.Command
	mayBeEmpty bool
}

func (f filled) Set(text string) error {
	if text == "" && !f.mayBeEmpty {
		return errors.New("the value is empty; give one, or leave the flag out")
	}
	name, _, _ := strings.Cut(text, "=")
	if name, dashed := strings.CutPrefix(name, "--"); dashed && f.command.Flag(name) != nil {
		return errors.New("that is another flag, so the value is missing")
	}
	return f.Value.Set(text)
}
