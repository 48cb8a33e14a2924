package main

import (
	"strings"
	"testing"

	"github.com/tidewater-clearing/tidewater/genesis"
)

func TestAnOperationsRefDoesNotDependOnWhoSignsFirst(t *testing.T) {
	const both, swapped = " --key 0.key --key 1.key", " --key 1.key --key 0.key"
	for _, version := range []genesis.Version{genesis.Version3, genesis.Version4} {
		_, expect := openDesk(t, func(file *genesis.File) { file.Version = version })
		expect("suspend --ref S-1 --member 2"+both, "outcome settled", "")
		first := expect("reinstate --ref R-1 --member 2"+both, "outcome settled", "")
		expect("suspend --ref S-2 --member 2"+both, "outcome settled", "")
		moveToAnotherMachine(t)
		expect("reinstate --ref R-1 --member 2"+swapped, strings.Join(strings.Fields(first), " "), "")
		cosign := "cosign again --key 0.key --submit"
		if version == genesis.Version4 {
			cosign += " --ref X"
			expect("reinstate --ref R-1 --member 2 --key 3.key --key 1.key", "outcome settled", "") // The first sender is absent.
			expect("reinstate --ref S-2 --member 2 --key 3.key --key 1.key", "", "ref already used")
		}
		expect("reinstate --ref R-1 --member 2 --key 3.key --draft again", "", "")
		expect(cosign, "", "ref already used")
		expect("transfer --key 2.key --ref T --from 2/0 --to 1/0"+bonds+"1", "", "suspended")
	}
}

func TestAnAmendmentsRefDoesNotDependOnWhoSignsFirst(t *testing.T) {
	_, expect := openDesk(t)
	const raise = "set-stake 1=400 --ref C"
	serial := serialIn(expect(raise+" --key 0.key --key 1.key", "outcome settled", ""))
	expect("set-stake 1=100 --ref D --key 0.key --key 1.key", "outcome settled", "")
	expect(raise+" --key 1.key --key 0.key", "serial "+serial, "")
	retracted := serialIn(expect("set-stake 1=300 --ref E --key 0.key --key 1.key", "outcome settled", ""))
	expect("retract --ref R --key 0.key --key 1.key --serial "+retracted, "outcome settled", "")
	expect("set-stake 1=300 --ref E --key 3.key --key 1.key", "", "was retracted")
}
