package strictjson

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// Same reports whether two JSON texts have the same contents, whatever their layout and order of names. Numbers must be
// spelt alike, and no name may be repeated, which could show one value to a person and another to a verifier. The second
// text must be sound, with names as for Unmarshal.
func Same(claimed, sound []byte) bool {
	if bytes.Equal(bytes.TrimSpace(claimed), sound) {
		return true
	}
	if !json.Valid(claimed) || CheckText(claimed) != nil {
		return false
	}
	given, err := parse(claimed)
	wanted, unsound := parse(sound)
	return err == nil && unsound == nil && reflect.DeepEqual(given, wanted)
}
