package iso20022

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// A shape is the form that a piece of information must have to be returned in a reply. Nothing
// checks what comes in against a schema, and a reply may be in a narrower variant, so only
// what has the right shape is copied. A shape returns the copy, or nil.
type shape func(e *element, restricted bool) *element

// A part is a shape with an element's name, and whether that element is mandatory, as in a schema.
type part struct {
	name      string
	shape     shape
	mandatory bool
}

// maxRepeats bounds the copies of one part. A part that may not be repeated needs no bound of its own, since Parse
// refuses a message that repeats it.
const maxRepeats = 16

func need(name string, s shape) part { return part{name, s, true} }
func may(name string, s shape) part  { return part{name, s, false} }

// from returns the copies of the part that a parent holds.
func (p part) from(parent *element, restricted bool) (copies []*element) {
	for _, given := range parent.all(p.name) {
		if copied := p.shape(given, restricted); copied != nil && len(copies) < maxRepeats {
			copies = append(copies, copied)
		}
	}
	return copies
}

// first is from, for a part that a reply holds once.
func (p part) first(parent *element, restricted bool) *element {
	return cmp.Or(p.from(parent, restricted)...)
}

func sequence(parts ...part) shape {
	return func(e *element, restricted bool) *element {
		var children []*element
		for _, p := range parts {
			copies := p.from(e, restricted)
			if len(copies) == 0 && p.mandatory {
				return nil
			}
			if p.mandatory { // A rejection quotes these from a message that may repeat them.
				copies = copies[:1]
			}
			children = append(children, copies...)
		}
		return group(e.name, children...)
	}
}

func choice(parts ...part) shape {
	return func(e *element, restricted bool) *element {
		for _, p := range parts {
			if copied := p.first(e, restricted); copied != nil {
				return group(e.name, copied)
			}
		}
		return nil
	}
}

func value(fits func(text string, restricted bool) bool) shape {
	return func(e *element, restricted bool) *element {
		return when(fits(e.text, restricted), leaf(e.name, e.text))
	}
}

func pattern(expression string) shape {
	compiled := regexp.MustCompile("^(" + expression + ")$")
	return value(func(text string, _ bool) bool { return compiled.MatchString(text) })
}

func codes(list string) shape {
	known := strings.Fields(list)
	return value(func(text string, _ bool) bool { return slices.Contains(known, text) })
}

// The restricted variant has only SWIFT's X character set, and is strict about slashes in a reference.
const characterSet = `0-9a-zA-Z\-?:().,'+ `

var (
	restrictedReference = regexp.MustCompile(`^[` + characterSet + `]+(/[` + characterSet + `]+)*$`)
	restrictedLine      = regexp.MustCompile(`^[/` + characterSet + `]+$`)
	restrictedLines     = regexp.MustCompile(`^[/\n` + characterSet + `]+$`)
	restrictedIssuer    = regexp.MustCompile(`^[0-9a-zA-Z]+$`)
)

func isText(text string, most int) bool { return text != "" && utf8.RuneCountInString(text) <= most }

// text is the shape of a text of up to most characters. In the restricted variant the limit is mostIfRestricted, and
// the text must match ifRestricted.
func text(most, mostIfRestricted int, ifRestricted *regexp.Regexp) shape {
	return value(func(text string, restricted bool) bool {
		if restricted {
			return len(text) <= mostIfRestricted && ifRestricted.MatchString(text)
		}
		return isText(text, most)
	})
}

func onlyInFull(s shape) shape {
	return func(e *element, restricted bool) *element { return when(!restricted, s(e, restricted)) }
}

var decimalPattern = regexp.MustCompile(`^([0-9]+)(?:\.([0-9]*?)0*)?$`)

// decimal is the shape of a number of up to most digits, or mostIfRestricted in the restricted variant. At most
// fraction of the digits may follow the point.
func decimal(most, mostIfRestricted, fraction int) shape {
	return value(func(text string, restricted bool) bool {
		const longest = 24 // Some XML schema validators count the zeros at either end.
		parts := decimalPattern.FindStringSubmatch(text)
		if parts == nil || len(parts[2]) > fraction || len(text) > longest {
			return false
		}
		digits := len(strings.TrimLeft(parts[1], "0") + parts[2])
		return digits <= mostIfRestricted || !restricted && digits <= most
	})
}

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

func money(fraction int) shape {
	number := decimal(18, restrictedDigits, fraction)
	return func(e *element, restricted bool) *element {
		copied := number(e, restricted)
		if copied == nil || !currencyPattern.MatchString(e.currency) {
			return nil
		}
		copied.currency = e.currency
		return copied
	}
}

// restrictedDigits is the most that a number has in the restricted variant.
const restrictedDigits = 14
