package receipt

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-clearing/tidewater/instruction"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
)

// alter calls check with each of a value's simple parts changed in turn. Unless it is to keep them, it puts each back.
func alter(value reflect.Value, path string, keep bool, check func(path string)) {
	before := reflect.New(value.Type()).Elem()
	before.Set(value)
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			alter(value.Field(i), path+"."+value.Type().Field(i).Name, keep, check)
		}
		return
	case reflect.Array:
		alter(value.Index(0), path, keep, check)
		return
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		if !before.IsNil() {
			value.Elem().Set(before.Elem())
		}
		alter(value.Elem(), path, true, func(string) {})
	case reflect.Slice:
		value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
	case reflect.String:
		value.SetString(value.String() + "x")
	case reflect.Bool:
		value.SetBool(!value.Bool())
	case reflect.Int8, reflect.Int32, reflect.Int64:
		value.SetInt(value.Int() + 1)
	default:
		value.SetUint(value.Uint() + 1)
	}
	check(path)
	if !keep {
		value.Set(before)
	}
}

// Receipts' files and the API's fields both come from Describe. A new kind or term that it leaves out fails here.
func TestEveryTermOfEveryKindIsDescribed(t *testing.T) {
	checked := 0
	for kind := range instruction.Kind(128) {
		if _, err := instruction.ParseKind(kind.String()); err != nil {
			continue
		}
		var in instruction.Instruction
		alter(reflect.ValueOf(&in).Elem(), "", true, func(string) {})
		in.Kind = kind
		terms, described := in.AppendTerms(nil), Describe(&in)
		alter(reflect.ValueOf(&in).Elem(), "", false, func(path string) {
			if !bytes.Equal(in.AppendTerms(nil), terms) && slices.Equal(Describe(&in), described) {
				t.Errorf("%s is among the terms of a %v, and is not described", path, kind)
			}
		})
		checked++
	}
	if checked == 0 {
		t.Error("there are no kinds")
	}
}

func FuzzUnverified(f *testing.F) {
	fixture := newFixture(f, "test", 1)
	f.Add(fixture.compact(0))
	f.Add(JoinAuthorisation(fixture.compact(0), nil, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		claimed := Unverified(data)
		if r, err := fixture.verifier.verifyCompact(data); err == nil && (len(claimed) == 0 || !slices.Equal(claimed, r.Fields()[:len(claimed)])) {
			t.Errorf("it says %v", claimed)
		}
	})
}

func TestTheFinalityOfEveryKindOfProofIsFound(t *testing.T) {
	verifier := must.Get(LoadVerifier(casesGenesis))
	for _, step := range readSteps(t) {
		if step.Handover != nil || step.take(verifier) != nil {
			continue
		}
		forms := [][]byte{slices.Concat(step.Compact, step.Authorisation, []byte(step.Statement))}
		if r, err := verifier.Verify(forms[0]); err == nil {
			forms = append(forms, must.Get(r.MarshalJSON()))
		} else if a, err := verifier.VerifyAuthorisation(forms[0]); err == nil {
			forms = append(forms, must.Get(a.MarshalJSON()))
		}
		for _, form := range forms {
			if _, err := verifier.VerifyBlock(must.Get(UnverifiedFinality(form))); err != nil {
				t.Errorf("%s: %v", step.Name, err)
			}
		}
	}
	if _, err := UnverifiedFinality(verifier.MarshalHandovers()); err == nil {
		t.Error("a file of handovers has a proof of finality")
	}
}
