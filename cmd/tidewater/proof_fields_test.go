package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
	"github.com/tidewater-clearing/tidewater/internal/ledgernode/api/apitest"
	"github.com/tidewater-clearing/tidewater/internal/protocol/epoch"
	"github.com/tidewater-clearing/tidewater/internal/testkit/must"
	"github.com/tidewater-clearing/tidewater/receipt"
)

// eachEdit calls try with every copy of a JSON value in which one thing is changed, added or dropped, or is taken from the
// same place in another value.
func eachEdit(value, other any, path string, try func(path string, edited any)) {
	if other != nil && !reflect.DeepEqual(value, other) && path != "" {
		try(path, other)
	}
	switch value := value.(type) {
	case map[string]any:
		others, _ := other.(map[string]any)
		with := func(name string, field any) any {
			edited := maps.Clone(value)
			if edited[name] = field; field == nil {
				delete(edited, name)
			}
			return edited
		}
		try(path, with("note", "audited"))
		for name, field := range value {
			try(path+"/"+name, with(name, nil))
			eachEdit(field, others[name], path+"/"+name, func(path string, edited any) { try(path, with(name, edited)) })
		}
	case []any:
		for i, item := range value {
			try(path, slices.Concat(value[:i], value[i+1:]))
			eachEdit(item, nil, path, func(path string, edited any) { try(path, slices.Concat(value[:i], []any{edited}, value[i+1:])) })
		}
		try(path, append(slices.Clone(value), map[string]any{}))
	case string:
		try(path, value+"10")
		try(path, "1"+value)
	case json.Number:
		try(path, "1"+value)
	case bool:
		try(path, !value)
	}
}

func isFromTheStart(field receipt.Field) bool {
	return field == receipt.Field{Name: "first_height", Value: "1"}
}

func TestTheSpecificationHasEveryNameOfAProofAndNoneCanBeChanged(t *testing.T) {
	var specification string
	for _, page := range []string{"receipts", "statements"} {
		specification += string(must.Get(os.ReadFile(filepath.Join("../../docs/specification", page+".md"))))
	}
	expect := openDeskOn(t, apitest.StartWithArchives(t, 2, 2, func(file *genesis.File) { file.Parameters.CheckpointInterval = 8 }))
	anna := expect("keygen user --plain --member 2 --out anna.key", "", "")
	var files []string
	for _, line := range []string{
		"fund --key 2.key --ref F --to 2/0 --currency USD --amount 2000 --receipt fund",
		"user add --ref UA-11 --key 2.key --name anna --role instruct --accounts 0 --prefix A- --limit USD=1 --public-key " + anna + " --receipt user",
		"user policy --ref UP-12 --key 2.key --roots 1 --free-deliveries approve --receipt policy",
		"pay --key anna.key --ref A-1 --from 2/0 --to 1/0 --currency USD --amount 9 --no-wait --receipt step",
		"approve A-1 --key 2.key --receipt approval",
		"transfer --key 1.key --key 2.key " + smallSale + " --receipt sale",
		"pay --key 2.key --ref W --from 2/0 --to 1/0 --currency USD --amount 9000 --wait-if-short --no-wait --receipt short",
		"authorisation A-1 --key 2.key --out approved", "authorisation F --key 2.key --out plain",
		"positions --key 1.key --proof positions-1", "positions --key 2.key --proof positions-2",
		"statement --key 1.key --proof statement-1", "statement --key 2.key --proof statement-2",
	} {
		expect(line, "", "")
		files = append(files, line[strings.LastIndex(line, " ")+1:])
	}
	v := verification{genesis: "genesis.json"}
	must.Succeed(t, v.load())
	var before any
	for _, name := range files {
		var file any
		decoder := json.NewDecoder(bytes.NewReader(must.Get(os.ReadFile(name))))
		decoder.UseNumber()
		must.Succeed(t, decoder.Decode(&file))
		truth, err := v.verify(must.Get(json.Marshal(file)))
		must.Succeed(t, err)
		eachEdit(file, before, "", func(path string, edited any) {
			said, err := v.verify(must.Get(json.Marshal(edited)))
			// A statement may have a page to spare, and one from height 1 is as true without that bound.
			isStillTrue := path == "/proof/pages" && slices.Equal(said, truth) ||
				path == "/period/first_height" && slices.Equal(said, slices.DeleteFunc(slices.Clone(truth), isFromTheStart))
			if err == nil && !isStillTrue {
				t.Errorf("%s verifies with an edit of %s", name, path)
			}
			if path != "" && !strings.Contains(specification, "`"+filepath.Base(path)+"`") {
				t.Errorf("%s has %s, which the specification lacks", name, path)
			}
		})
		before = file
	}
}

func TestAnEditedFileOfHandoversIsRefusedOrStillTrue(t *testing.T) {
	chain, expect := openDesk(t)
	for _, number := range []uint64{1, 2} {
		chain.StartChange(chain.Ordered(&epoch.SetStakes{Stakes: []epoch.Stake{{Validator: 1, Amount: 1 + number}}}))
		for !t.Failed() && !strings.Contains(expect("handovers", "", ""), fmt.Sprint("reaches epoch ", number)) {
		}
	}
	var file any
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("handovers.json")), &file))
	accepted := 0
	eachEdit(file, nil, "", func(path string, edited any) {
		verifier := must.Get(receipt.NewVerifier(chain.Genesis))
		if verifier.ReadHandovers(must.Get(json.Marshal(edited))) != nil {
			return
		}
		if first, _ := chain.History.Epoch(1); verifier.History().Latest().ID != first.ID {
			t.Errorf("it verifies with an edit of %s", path)
		}
		accepted++
	})
	if accepted != 1 {
		t.Errorf("%d edits verify, and only dropping the last handover should", accepted)
	}
}
