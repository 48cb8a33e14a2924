package strictjson

import "testing"

func TestTextsThatOnlyDecodeAlikeAreNotTheSame(t *testing.T) {
	sound := []byte(`[9,"\ufffd"]`)
	for claimed, want := range map[string]bool{
		"[ 9, \"\ufffd\" ]":              true,
		`[8.99999999999999999,"\ufffd"]`: false,
		`[9,"\ud800"]`:                   false,
		"[9,\"\xff\"]":                   false,
		`[9,"\ufffd"] 1`:                 false,
	} {
		if Same([]byte(claimed), sound) != want {
			t.Errorf("%q: want %v", claimed, want)
		}
	}
}

func TestNothingIsTheSameAsAnUnsoundText(t *testing.T) {
	if Same([]byte("null"), []byte(`{"a":1,"a":2}`)) {
		t.Error("null is the same as a text that doesn't parse")
	}
}
