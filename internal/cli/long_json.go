package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
)

// A LongList is a field of a JSON object that may have millions of items.
type LongList struct {
	field string
	items iter.Seq[any]
}

// Long takes a field's items out of its object, which is left with an empty list, and adds any that follow them.
func Long[Item any](field string, items *[]Item, more ...iter.Seq[Item]) LongList {
	parts := append([]iter.Seq[Item]{slices.Values(*items)}, more...)
	*items = []Item{}
	return LongList{field, func(yield func(any) bool) {
		for _, part := range parts {
			for item := range part {
				if !yield(&item) {
					return
				}
			}
		}
	}}
}

// PrintLongJSON writes what PrintJSON would have, but only one item at a time is in memory. The lists are in the object's order.
func PrintLongJSON(output io.Writer, object any, lists ...LongList) error {
	rest, err := json.MarshalIndent(object, "", "  ")
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(output)
	for _, list := range lists {
		start := fmt.Appendf(nil, "\n  %q: [", list.field) // No text has a line's end.
		before, after, found := bytes.Cut(rest, start)
		if !found {
			return fmt.Errorf("the object has no list %q", list.field)
		}
		fmt.Fprintf(buffered, "%s%s", before, start)
		separator, end := "", ""
		for item := range list.items {
			text, err := json.MarshalIndent(item, "    ", "  ")
			if err != nil {
				return err
			}
			fmt.Fprintf(buffered, "%s\n    %s", separator, text)
			separator, end = ",", "\n  "
		}
		buffered.WriteString(end)
		rest = after
	}
	fmt.Fprintf(buffered, "%s\n", rest)
	return buffered.Flush()
}
