// Package strictjson reads files that a person and a program must understand alike.
//
// The standard decoder takes the last of a repeated name, matches names whatever their case, and makes zero of
// what is missing or null. So {"stake": "1", "STAKE": "9"} would show a person one number, and give us another.
package strictjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Unmarshal is like json.Unmarshal, but accepts a text only if json.Marshal of the result would say the same. The text
// may differ from that in its layout and its order of names. It may also have null for an empty list, and optional
// names whose values are empty. The type's names must be of lower-case letters, digits and underscores.
func Unmarshal(text []byte, into any) error {
	if err := CheckText(text); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if len(bytes.Trim(text[decoder.InputOffset():], " \t\r\n")) > 0 {
		return fmt.Errorf("there is more text after byte %d", decoder.InputOffset())
	}
	understood, err := json.Marshal(into)
	if err != nil {
		return err
	}
	// A text that a program wrote usually differs from Marshal's only in its layout, and then needs no closer look.
	if compact := new(bytes.Buffer); json.Compact(compact, text) == nil && bytes.Equal(compact.Bytes(), understood) {
		return nil
	}
	given, err := parse(text)
	if err != nil {
		return err
	}
	wanted, err := parse(understood)
	if err != nil {
		return err
	}
	return cmp.Or(compare("", given, wanted), checkTypes("", given, reflect.TypeOf(into)))
}

// escapes matches each escape in a string. Its group is a surrogate that is not one of a pair. It opens with
// the backslash alone, which lets the search skip to the next one.
var escapes = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// CheckText refuses bytes that are not UTF-8, and half of a surrogate pair. The standard decoder reads either as U+FFFD,
// and a reader in another language as something else.
func CheckText(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("the text is not UTF-8")
	}
	for _, escape := range escapes.FindAllSubmatch(text, -1) {
		if escape[1] != nil {
			return fmt.Errorf("%s is half of a surrogate pair", escape[0])
		}
	}
	return nil
}

// Parse reads a text of any shape into maps, slices, strings, booleans, json.Number and nil. It refuses a repeated name.
func Parse(text []byte) (any, error) {
	if err := cmp.Or(CheckText(text), json.Unmarshal(text, new(json.RawMessage))); err != nil {
		return nil, err
	}
	return parse(text)
}

// parse takes valid JSON, and keeps its numbers as text.
func parse(text []byte) (any, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return readValue(decoder)
}

func readValue(decoder *json.Decoder) (any, error) {
	token, err := decoder.Token()
	switch token {
	case json.Delim('{'):
		return readObject(decoder)
	case json.Delim('['):
		return readList(decoder)
	}
	return token, err
}

func readObject(decoder *json.Decoder) (_ map[string]any, err error) {
	object := map[string]any{}
	for decoder.More() {
		token, _ := decoder.Token() // Can't fail: the JSON is valid.
		name, _ := token.(string)
		if _, repeated := object[name]; repeated || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" {
			return nil, fmt.Errorf("%.80q must appear once, and in lower case", name)
		}
		if object[name], err = readValue(decoder); err != nil {
			return nil, err
		}
	}
	_, err = decoder.Token()
	return object, err
}

func readList(decoder *json.Decoder) (list []any, err error) {
	for decoder.More() {
		item, err := readValue(decoder)
		if err != nil {
			return nil, err
		}
		list = append(list, item)
	}
	_, err = decoder.Token()
	return list, err
}

// compare returns an error that names the first wanted value which the given text lacks, or spells differently.
func compare(path string, given, wanted any) error {
	switch wanted := wanted.(type) {
	case map[string]any:
		object, _ := given.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(wanted)) {
			value, present := object[name]
			path := strings.TrimPrefix(path+"."+name, ".")
			if !present {
				return fmt.Errorf("%s: missing", path)
			}
			if err := compare(path, value, wanted[name]); err != nil {
				return err
			}
		}
	case []any:
		list, _ := given.([]any)
		if len(list) != len(wanted) {
			return fmt.Errorf("%s: must have %d items", path, len(wanted))
		}
		for i := range wanted {
			if err := compare(fmt.Sprintf("%s[%d]", path, i), list[i], wanted[i]); err != nil {
				return err
			}
		}
	default:
		if given != wanted {
			return fmt.Errorf("%s: is null, or is not in its plain form, such as lower-case hexadecimal", path)
		}
	}
	return nil
}

// checkTypes is for the optional values that compare never sees, since Marshal leaves them out. The decoder takes null
// for any of those, and "null" or "00" for a number in quotes.
func checkTypes(path string, given any, wanted reflect.Type) (err error) {
	for wanted.Kind() == reflect.Pointer {
		wanted = wanted.Elem()
	}
	switch given := given.(type) {
	case nil:
		if wanted.Kind() != reflect.Slice {
			return fmt.Errorf("%s: is null", path)
		}
	case string:
		if wanted.Kind() == reflect.Uint64 && !plainNumber.MatchString(given) {
			return fmt.Errorf("%s: is not a number in its plain form", path)
		}
	case []any:
		for i, item := range given {
			err = cmp.Or(err, checkTypes(fmt.Sprintf("%s[%d]", path, i), item, wanted.Elem()))
		}
	case map[string]any:
		if wanted.Kind() != reflect.Struct {
			return nil // Nothing in a map is optional.
		}
		for _, field := range reflect.VisibleFields(wanted) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if value, present := given[name]; present {
				err = cmp.Or(err, checkTypes(strings.TrimPrefix(path+"."+name, "."), value, field.Type))
			}
		}
	}
	return err
}

var plainNumber = regexp.MustCompile(`^(0|[1-9][0-9]*)$`)
