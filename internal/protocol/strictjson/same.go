package strictjson

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// Same reports whether two JSON texts have the same contents, whatever their layout and order of names. It also counts
// their tokens, to catch a repeated name, which could show one value to a person and another to a verifier. The second
// text must be sound.
func Same(claimed, sound []byte) bool {
	if bytes.Equal(bytes.TrimSpace(claimed), sound) {
		return true
	}
	var first, second any
	return json.Unmarshal(claimed, &first) == nil && json.Unmarshal(sound, &second) == nil &&
		reflect.DeepEqual(first, second) && countTokens(claimed) == countTokens(sound)
}

func countTokens(data []byte) (count int) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	for _, err := decoder.Token(); err == nil; _, err = decoder.Token() {
		count++
	}
	return count
}
