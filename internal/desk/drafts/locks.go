package drafts

import (
	"encoding"
	"slices"

	"github.com/tidewater-clearing/tidewater/instruction"
)

var lockNames = []string{"agent", "outside_currency", "outside_amount", "deliver_hash", "return_hash"}

// lock returns nil unless some field of one is given.
func (r *reader) lock() *instruction.Lock {
	if !slices.ContainsFunc(lockNames, func(name string) bool { return r.fields[name] != "" }) {
		return nil
	}
	l := &instruction.Lock{Agent: r.number("agent"), Currency: r.fields["outside_currency"], Amount: r.number("outside_amount")}
	r.hexadecimal("deliver_hash", &l.Delivers)
	r.hexadecimal("return_hash", &l.Returns)
	return l
}

func (r *reader) secret() (s *instruction.Secret) {
	if r.fields["secret"] != "" {
		s = new(instruction.Secret)
		r.hexadecimal("secret", s)
	}
	return s
}

// unpaidName is the field by which an UNLOCK gives the bonds away. A secret that is merely missing must not do that.
const unpaidName = "unpaid"

func (r *reader) unpaid(in *instruction.Instruction) {
	if in.Kind != instruction.Unlock {
		return
	}
	switch in.Unpaid = r.flag(unpaidName); {
	case in.Unpaid && in.Secret != nil:
		r.fail(unpaidName, "can't go with a secret")
	case !in.Unpaid && in.Secret == nil:
		r.fail("secret", "missing; to deliver the bonds whether or not they have been paid for, set %s to true", unpaidName)
	}
}

func (r *reader) hexadecimal(name string, into encoding.TextUnmarshaler) {
	if err := into.UnmarshalText([]byte(r.fields[name])); err != nil && r.fields[name] != "" {
		r.fail(name, "%v", err)
	}
}
