package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// MaxSize bounds a message, header included. An instruction has about 3 KB, and T2S allows 32 KB.
	MaxSize = 64 << 10
	// maxDepth and maxElements bound the tree that a message can make us build.
	maxDepth, maxElements = 32, 8192
)

// An element is a node of a message. Every method takes a nil element for one that
// is absent, so that a path can be read or written without a check at each step.
type element struct {
	name, namespace string
	text            string
	// currency is the attribute Ccy, which is the only one that the messages use.
	currency string
	// strayAttribute is the name of any other that is not XML's own.
	strayAttribute string
	children       []*element
}

// at returns the first element at a path such as SttlmAmt/Amt.
func (e *element) at(path string) *element {
	for name := range strings.SplitSeq(path, "/") {
		first := slices.IndexFunc(e.parts(), func(child *element) bool { return child.name == name })
		if first < 0 {
			return nil
		}
		e = e.children[first]
	}
	return e
}

// all returns the children of that name.
func (e *element) all(name string) (named []*element) {
	for _, child := range e.parts() {
		if child.name == name {
			named = append(named, child)
		}
	}
	return named
}

func (e *element) parts() []*element {
	if e == nil {
		return nil
	}
	return e.children
}

func (e *element) has(path string) bool { return e.at(path) != nil }

// textAt returns the text at the first of the paths that has any.
func (e *element) textAt(paths ...string) string {
	for _, path := range paths {
		if found := e.at(path); found != nil && found.text != "" {
			return found.text
		}
	}
	return ""
}

// chosen returns the one child of a choice. It is nil if there are several, since that is ambiguous.
func (e *element) chosen() *element {
	if len(e.parts()) != 1 {
		return nil
	}
	return e.children[0]
}

// group builds the elements of a path around some children. It leaves out those
// that are nil, and is nil itself if none is left.
func group(path string, children ...*element) *element {
	children = slices.DeleteFunc(slices.Clone(children), func(child *element) bool { return child == nil })
	if len(children) == 0 {
		return nil
	}
	return nest(path, &element{children: children})
}

// leaf builds the elements of a path around some text. It is nil if the text is empty.
func leaf(path, text string) *element {
	if text == "" {
		return nil
	}
	return nest(path, &element{text: text})
}

// nest gives an element the last name of a path, and returns it inside the others.
func nest(path string, innermost *element) *element {
	name, rest, deeper := strings.Cut(path, "/")
	if deeper {
		return &element{name: name, children: []*element{nest(rest, innermost)}}
	}
	innermost.name = name
	return innermost
}

// when returns an element only if a condition holds.
func when(condition bool, e *element) *element {
	if !condition {
		return nil
	}
	return e
}

// pick chooses between two codes or names.
func pick(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// parse returns a nameless element whose children are a file's outermost ones. It
// expands no entities and fetches nothing, since it refuses any DOCTYPE.
func parse(data []byte) (*element, error) {
	return parseUntil(data, func(_, _ *element) bool { return false })
}

// parseUntil is like parse, but stops once an element has ended that is enough.
func parseUntil(data []byte, isEnough func(parent, ended *element) bool) (*element, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("it has more than %d bytes", MaxSize)
	}
	decoder := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("only UTF-8 is read") }
	open, texts := []*element{{}}, [][]byte{nil}
	for count := 0; ; {
		token, err := decoder.Token()
		if err == io.EOF {
			return open[0], nil
		} else if err != nil {
			return nil, err
		}
		last := len(open) - 1
		switch token := token.(type) {
		case xml.Directive:
			return nil, errors.New("it has a DOCTYPE")
		case xml.CharData:
			texts[last] = append(texts[last], token...)
		case xml.StartElement:
			count++
			if count > maxElements || last >= maxDepth {
				return nil, errors.New("it has too many elements, or they are nested too deeply")
			}
			child := newElement(token)
			open[last].children = append(open[last].children, child)
			open, texts = append(open, child), append(texts, nil)
		case xml.EndElement:
			open[last].text = open[last].valueOf(string(texts[last]))
			if isEnough(open[last-1], open[last]) {
				return open[0], nil
			}
			open, texts = open[:last], texts[:last]
		}
	}
}

// identifiers are the elements that name a trade or an account. A space at either end is part of such a name.
var identifiers = []string{"TxId", "AcctOwnrTxId", "SctiesSttlmTxId", "IntraPosMvmntId", "EndToEndId", "CmonId", "Id"}

// valueOf returns an element's text without the white space that is only layout. Around an identifier, that is so only if
// it stands on a line of its own.
func (e *element) valueOf(text string) string {
	trimmed := strings.Trim(text, " \t\r\n")
	before, after, _ := strings.Cut(text, trimmed)
	if trimmed == "" || !slices.Contains(identifiers, e.name) || strings.Contains(before, "\n") && strings.Contains(after, "\n") {
		return trimmed
	}
	return text
}

func newElement(start xml.StartElement) *element {
	e := &element{name: start.Name.Local, namespace: start.Name.Space}
	for _, attribute := range start.Attr {
		switch name := attribute.Name; {
		case name == xml.Name{Local: "Ccy"}:
			e.currency += attribute.Value // Two Ccy attributes are joined, which makes an invalid currency.
		case name.Space != "xmlns" && name.Local != "xmlns" && !strings.HasPrefix(name.Space, "http://www.w3.org/"):
			e.strayAttribute = name.Local
		}
	}
	return e
}

// indentation has enough for any reply.
var indentation = strings.Repeat("  ", 2*maxDepth)

// appendTo appends the element as indented XML.
func (e *element) appendTo(out []byte, depth int) []byte {
	indent := indentation[:2*depth]
	out = appendAll(out, indent, "<", e.name)
	if e.namespace != "" {
		out = appendAll(out, ` xmlns="`, escape(e.namespace), `"`)
	}
	if e.currency != "" {
		out = appendAll(out, ` Ccy="`, escape(e.currency), `"`)
	}
	out = appendAll(out, ">", escape(e.text))
	if len(e.children) > 0 {
		out = append(out, '\n')
		for _, child := range e.children {
			out = child.appendTo(out, depth+1)
		}
		out = append(out, indent...)
	}
	return appendAll(out, "</", e.name, ">\n")
}

func appendAll(out []byte, texts ...string) []byte {
	for _, text := range texts {
		out = append(out, text...)
	}
	return out
}

// escape also replaces the characters that XML can't hold, which another member's ref may have.
func escape(text string) string {
	if !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' || c == '<' || c == '>' || c == '&' || c == '"' }) {
		return text
	}
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A Builder can't fail.
	return strings.ReplaceAll(escaped.String(), "&#39;", "'")
}
