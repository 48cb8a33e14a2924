// Package iso20022 reads securities settlement instructions (sese.023), and
// answers them with status advices (sese.024) and confirmations (sese.025).
// docs/desk.md lists the fields.
//
// A message is first flattened into its fields. Reading a field takes it out,
// and any that is left at the end is an error: so nothing is ever ignored.
package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	// MaxSize bounds a message.
	MaxSize = 64 << 10
	// maxDepth bounds the nesting of its elements.
	maxDepth = 16

	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	schemaInstance  = "http://www.w3.org/2001/XMLSchema-instance"
)

// A field is the text of an element without children, or of an attribute. Its
// path is like SttlmAmt/Amt or SttlmAmt/Amt/@Ccy.
type field struct{ path, text string }

// flatten returns the fields of a document that must be the named message.
func flatten(data []byte, message, root string) (map[string]string, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("a message has at most %d bytes", MaxSize)
	}
	f := flattening{decoder: xml.NewDecoder(bytes.NewReader(data)), namespace: namespacePrefix + message,
		fields: map[string]string{}, seen: map[string]bool{}}
	if err := f.element("", 0); err != nil {
		return nil, err
	}
	fields := map[string]string{}
	for path, text := range f.fields {
		inner, inside := strings.CutPrefix(path, "/Document/"+root+"/")
		if !inside {
			return nil, fmt.Errorf("%s: expected only Document/%s", path, root)
		}
		fields[inner] = text
	}
	return fields, nil
}

type flattening struct {
	decoder   *xml.Decoder
	namespace string
	fields    map[string]string
	seen      map[string]bool
}

// element reads up to the end of the element at path, or of the file at depth 0.
func (f *flattening) element(path string, depth int) error {
	var text []byte
	for children := 0; ; {
		token, err := f.decoder.Token()
		if err == io.EOF && children > 0 {
			token = xml.EndElement{}
		} else if err != nil {
			return fmt.Errorf("not an XML document: %w", err)
		}
		switch token := token.(type) {
		case xml.CharData:
			text = append(text, token...)
		case xml.Directive:
			return errors.New("a message may have no DOCTYPE")
		case xml.StartElement:
			children++
			if err := f.child(path+"/"+token.Name.Local, token, depth+1); err != nil {
				return err
			}
		case xml.EndElement:
			if trimmed := strings.Trim(string(text), " \t\r\n\ufeff"); children == 0 || trimmed != "" {
				f.fields[path] = trimmed
			}
			return nil
		}
	}
}

func (f *flattening) child(path string, start xml.StartElement, depth int) error {
	if start.Name.Space != f.namespace {
		return fmt.Errorf("%s: its namespace is %q, and only %s is read", path, start.Name.Space, f.namespace)
	}
	if depth > maxDepth {
		return fmt.Errorf("%s: is nested too deeply", path)
	}
	paths := []string{path}
	for _, attribute := range start.Attr {
		name := attribute.Name
		if name.Space != "xmlns" && name.Local != "xmlns" && name != (xml.Name{Space: schemaInstance, Local: "schemaLocation"}) {
			paths = append(paths, path+"/@"+name.Space+name.Local)
			f.fields[paths[len(paths)-1]] = attribute.Value
		}
	}
	for _, path := range paths {
		if f.seen[path] {
			return fmt.Errorf("%s: may appear only once", path)
		}
		f.seen[path] = true
	}
	return f.element(path, depth)
}

// build is the inverse of flatten, for fields in the schema's order. An
// attribute comes just before its element.
func build(message, root string, fields []field) []byte {
	out := bytes.NewBufferString(xml.Header + `<Document xmlns="` + namespacePrefix + message + `">` + "\n")
	var open []string
	indent := func() { out.WriteString(strings.Repeat("  ", 1+len(open))) }
	closeTo := func(depth int) {
		for len(open) > depth {
			name := open[len(open)-1]
			open = open[:len(open)-1]
			indent()
			fmt.Fprintf(out, "</%s>\n", name)
		}
	}
	attributes := ""
	for _, f := range fields {
		if _, name, isAttribute := strings.Cut(f.path, "@"); isAttribute {
			attributes = fmt.Sprintf(` %s="%s"`, name, escape(f.text))
			continue
		}
		names := strings.Split(root+"/"+f.path, "/")
		for depth, name := range names[:len(names)-1] {
			if depth >= len(open) || open[depth] != name {
				closeTo(depth)
				indent()
				fmt.Fprintf(out, "<%s>\n", name)
				open = append(open, name)
			}
		}
		closeTo(len(names) - 1)
		indent()
		fmt.Fprintf(out, "<%s%s>%s</%[1]s>\n", names[len(names)-1], attributes, escape(f.text))
		attributes = ""
	}
	closeTo(0)
	return append(out.Bytes(), "</Document>\n"...)
}

func escape(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A Builder can't fail.
	return escaped.String()
}
