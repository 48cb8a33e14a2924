package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/cli"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// printable escapes control characters in a ref. Another member may have written it, and
// a terminal would obey them.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// A printableError may have a node's words in it.
type printableError struct{ error }

func (e printableError) Error() string { return printable(e.error.Error()) }
func (e printableError) Unwrap() error { return e.error }

// printFields prints names and values in two columns, with amounts in their currency's decimals.
func printFields(output io.Writer, fields []receipt.Field) error {
	buffered := bufio.NewWriter(output) // The table writes each cell by itself.
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	values := asObject(fields)
	for _, field := range fields {
		name := strings.TrimPrefix(field.Name, firstUsePrefix)
		if units, err := strconv.ParseUint(field.Value, 10, 64); err == nil && strings.HasSuffix(name, "amount") {
			currency, err := currencyOf(field.Name, values)
			if err != nil {
				return err
			}
			field.Value = instruction.FormatAmount(currency, units)
		}
		if name == "limits" {
			field.Value = limitsInDecimals(field.Value)
		}
		fmt.Fprintf(table, "%s\t%s\n", field.Name, printable(field.Value))
	}
	return errors.Join(table.Flush(), buffered.Flush())
}

// firstUsePrefix sets apart the fields of another instruction that has used a ref.
const firstUsePrefix = "first_"

// currencyOf returns that of the field with the longest prefix that an amount's name has: outside_currency for outside_amount,
// and currency for moved_amount. Without one the figure could only be shown wrongly.
func currencyOf(amount string, values map[string]string) (string, error) {
	for words := strings.SplitAfter(amount, "_"); len(words) > 0; {
		words = words[:len(words)-1]
		prefix := strings.Join(words, "")
		if currency := cmp.Or(values[prefix+"currency"], values[prefix+"asset"]); currency != "" {
			return currency, nil
		}
	}
	return "", fmt.Errorf("%s: has no currency", amount)
}

func printReceipt(output io.Writer, r *receipt.Receipt, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(output, r)
	}
	return printFields(output, fieldsForPeople(r))
}

// describeUnsettled lists an instruction's terms and expiry.
func describeUnsettled(in *instruction.Instruction) []receipt.Field {
	return append(receipt.Describe(in), receipt.Field{Name: "expiry", Value: formatTime(in.Expiry)})
}

func asObject(fields []receipt.Field) map[string]string {
	object := map[string]string{}
	for _, field := range fields {
		object[field.Name] = field.Value
	}
	return object
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
