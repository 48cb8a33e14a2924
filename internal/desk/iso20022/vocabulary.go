package iso20022

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
)

// A reader that takes the fields it knows, and ignores the rest, will one day move bonds on a message that says not to.
// So a message may hold only what vocabulary.txt lists. That file gives each element and code a verdict, and explains
// its own notation.
//
//go:embed vocabulary.txt
var vocabularyText string

// vocabulary returns the groups of vocabulary.txt by name. Each Kind that is read has one.
var vocabulary = sync.OnceValue(func() contents { return parseVocabulary(vocabularyText) })

type treatment string

const (
	isActedOn  treatment = "acted"
	isHarmless treatment = "harmless"
	isRefused  treatment = "refused"
)

// A verdict says what becomes of an element or a code, and why. A refusal also has one of ISO's codes.
type verdict struct {
	treatment    treatment
	code, reason string
}

// A word is an element that the vocabulary knows, in one place.
type word struct {
	verdict
	repeats bool
	*content
}

// A content is what an element may hold. With neither parts nor values, that is any text.
type content struct {
	parts            map[string]*word
	values           map[string]verdict
	choice, anything bool
}

type contents map[string]*content

func newContent() *content { return &content{parts: map[string]*word{}, values: map[string]verdict{}} }

func (all contents) named(name string) *content {
	if all[name] == nil {
		all[name] = newContent()
	}
	return all[name]
}

func parseVocabulary(text string) contents {
	all := contents{"any": {anything: true}}
	var current *content
	var v verdict
	for line := range strings.Lines(text) {
		switch fields := strings.Fields(strings.Trim(line, "[]\n")); {
		case len(fields) == 0 || line[0] == '#':
		case line[0] == '[':
			current = all.named(fields[0])
			current.choice = len(fields) > 1
		case line[0] == ' ':
			for _, item := range fields {
				all.add(current, item, v)
			}
		case fields[0] == "like":
			for name, w := range all[fields[1]].parts {
				current.parts[name] = new(*w)
			}
		case treatment(fields[0]) == isRefused:
			v = verdict{isRefused, fields[1], strings.Join(fields[2:], " ")}
		default:
			v = verdict{treatment: treatment(fields[0]), reason: strings.Join(fields[1:], " ")}
		}
	}
	return all
}

// add enters an item, or what is left of its path.
func (all contents) add(to *content, item string, v verdict) {
	if values, found := strings.CutPrefix(item, "="); found {
		for value := range strings.SplitSeq(values, ",") {
			to.values[value] = v
		}
		return
	}
	end := strings.IndexAny(item+"/", "/:=~")
	for name := range strings.SplitSeq(item[:end], ",") {
		name, repeats := strings.CutSuffix(name, "*")
		if to.parts[name] == nil {
			to.parts[name] = &word{verdict{treatment: isActedOn}, repeats, newContent()}
		}
		switch w, rest := to.parts[name], item[end:]; {
		case rest == "":
			w.verdict = v
		case rest[0] == ':':
			w.verdict, w.content = v, all.named(rest[1:])
		case rest[0] == '~':
			all.add(w.content, "Cd="+rest[1:], v)
			all.add(w.content, "Prtry:proprietary", v)
		default:
			all.add(w.content, strings.TrimPrefix(rest, "/"), v)
		}
	}
}

// A screening holds a message against the vocabulary.
type screening struct {
	// refusals are for what the vocabulary refuses by name, and doubts for what it doesn't know.
	refusals, doubts Faults
}

// maxFaults bounds the reasons of each sort that a screening gives.
const maxFaults = 8

func (s *screening) doubt(format string, arguments ...any) {
	if len(s.doubts) < maxFaults {
		s.doubts = append(s.doubts, fault("OTHR", format, arguments...)...)
	}
}

func (s *screening) refuse(what string, v verdict) {
	if len(s.refusals) < maxFaults {
		s.refusals = append(s.refusals, fault(v.code, "%s is refused: %s.", what, v.reason)...)
	}
}

const notKnown = "%s holds %.35s, which is not known here and might change the settlement."

// screen checks what an element holds.
func (s *screening) screen(parent string, e *element, allowed *content) {
	if e == nil {
		return
	}
	if allowed.anything {
		if slices.ContainsFunc(e.children, isRegisteredExtension) {
			s.doubt(notKnown, parent, "a registered extension (supl)")
		}
		return
	}
	switch v, listed := allowed.values[e.text]; {
	case e.strayAttribute != "":
		s.doubt(notKnown, e.name, "the attribute "+e.strayAttribute)
	case v.treatment == isRefused:
		s.refuse(parent+"/"+e.name+" "+e.text, v)
	case !listed && e.text != "" && len(allowed.values)+len(allowed.parts) > 0:
		s.doubt(notKnown, parent+"/"+e.name, "'"+e.text+"'")
	case !listed && len(allowed.values) > 0 && len(e.children) == 0:
		s.doubt("%s/%s is empty, so the message is ambiguous.", parent, e.name)
	case allowed.choice && len(e.children) > 1, e.has("BlckChainAdrOrWllt") && e.has("SfkpgAcct"):
		s.doubt("%s/%s holds two alternatives, so the message is ambiguous.", parent, e.name)
	}
	for _, child := range e.children {
		switch w := allowed.parts[child.name]; {
		case w == nil:
			s.doubt(notKnown, e.name, child.name)
		case w.treatment == isRefused:
			s.refuse(e.name+"/"+child.name, w.verdict)
		case !w.repeats && e.at(child.name) != child:
			s.doubt("%s appears twice in %s, so the message is ambiguous.", child.name, e.name)
		default:
			s.screen(e.name, child, w.content)
		}
	}
}

func isRegisteredExtension(e *element) bool {
	return strings.Contains(e.namespace, "supl.") || slices.ContainsFunc(e.children, isRegisteredExtension)
}

// screen adds the vocabulary's objections to the reader's own faults, and so comes last. A refusal by name replaces a
// fault with its code, which would be about the same thing. Doubts are given only if the reader has found nothing,
// since its sentences say better what is wrong with a field that it reads.
func (r *reader) screen(group string) {
	var s screening
	s.screen("Document", r.body, vocabulary()[group])
	if len(r.faults) == 0 {
		r.faults = append(s.refusals, s.doubts...)
		return
	}
	r.faults = append(s.refusals, slices.DeleteFunc(r.faults, func(own Fault) bool {
		return slices.ContainsFunc(s.refusals, func(refusal Fault) bool { return refusal.Code == own.Code })
	})...)
}
