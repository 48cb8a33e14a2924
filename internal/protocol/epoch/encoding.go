package epoch

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/protocol/stake"
	"github.com/tidewater-clearing/tidewater/internal/protocol/wire"
)

// maxTextSize bounds a name or an address.
const maxTextSize = 255

func appendList[Element any](out []byte, list []Element, appendOne func(*Element, []byte) []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(list)))
	for i := range list {
		out = appendOne(&list[i], out)
	}
	return out
}

func readList[Element any](r *wire.Reader, limit int, readOne func(*wire.Reader) Element) (list []Element) {
	for count := r.Count(limit); count > 0 && r.Err() == nil; count-- {
		list = append(list, readOne(r))
	}
	return list
}

func readText(r *wire.Reader) string { return string(r.Bytes(maxTextSize)) }

func (a *Addresses) append(out []byte) []byte {
	for _, text := range a.parts() {
		out = wire.AppendBytes(out, text)
	}
	return out
}

func (a *Addresses) parts() []string { return []string{a.Peer, a.API, a.Region, a.Ledger} }

func readAddresses(r *wire.Reader) Addresses {
	return Addresses{readText(r), readText(r), readText(r), readText(r)}
}

// maxListedAddressSize bounds an address in a list of validators' addresses. It is more than an amendment allows, since
// such a list comes from an operator's file.
const maxListedAddressSize = 1024

// AppendAddresses appends a list of validators' addresses.
func AppendAddresses(out []byte, all []Addresses) []byte {
	out = binary.AppendUvarint(out, uint64(len(all)))
	for _, each := range all {
		out = each.append(out)
	}
	return out
}

// ReadAddresses reads what AppendAddresses wrote.
func ReadAddresses(r *wire.Reader) (all []Addresses) {
	text := func() string { return string(r.Bytes(maxListedAddressSize)) }
	for range r.Count(stake.MaxValidators) {
		all = append(all, Addresses{text(), text(), text(), text()})
	}
	return all
}

func (o *Operator) appendKey(out []byte) []byte {
	return append(binary.BigEndian.AppendUint64(out, o.Member), o.Key[:]...)
}

func readOperatorKey(r *wire.Reader) Operator {
	operator := Operator{Member: r.Uint64()}
	r.Fill(operator.Key[:])
	return operator
}

func appendParameters(out []byte, parameters genesis.Parameters) []byte {
	out, _ = binary.Append(out, binary.BigEndian, parameters) // Can't fail: every field has a fixed size.
	return out
}

func readParameters(r *wire.Reader) (parameters genesis.Parameters) {
	encoded := r.Take(binary.Size(parameters))
	_, err := binary.Decode(encoded, binary.BigEndian, &parameters)
	if err != nil || !slices.Equal(encoded, appendParameters(nil, parameters)) {
		r.Fail("bad parameters")
	}
	return parameters
}
