package instruction

import (
	"strconv"
	"strings"
)

// A restart of the network uses heights again, so a height alone doesn't say on which chain a ref was checked. A Checked
// therefore has the height in its low bits, and above them how many restarts that chain had had.
const checkedHeightBits = 40

// CheckedAt returns the Checked that claims a ref to be unused up to a height, on the chain that has had so many restarts.
// Count those of the chain whose history was read, however much later the instruction is signed.
func CheckedAt(restarts int, height uint64) uint64 {
	if height == 0 {
		return 0
	}
	return uint64(restarts)<<checkedHeightBits + height
}

// CheckedHeight returns the height up to which a Checked holds on a chain that has had so many restarts. common is the
// lowest common height of those. A Checked of a later chain gives a height that no block has.
func CheckedHeight(checked uint64, restarts int, common uint64) uint64 {
	if least := uint64(restarts) << checkedHeightBits; checked >= least {
		return checked - least
	}
	return min(checked&(1<<checkedHeightBits-1), common)
}

// MadeUpPrefix returns how a ref begins that is made up at a Checked: ~ and that number. After a restart it is ~r and the
// number in base 36, since a ref has no room for it in decimal.
func MadeUpPrefix(checked uint64) string {
	if checked>>checkedHeightBits == 0 {
		return "~" + strconv.FormatUint(checked, 10)
	}
	return "~r" + strconv.FormatUint(checked, 36)
}

// CheckedIn is the inverse of MadeUpPrefix. It returns 0 for any other text.
func CheckedIn(prefix string) uint64 {
	digits, isMadeUp := strings.CutPrefix(prefix, "~")
	checked, err := strconv.ParseUint(digits, 10, 64)
	if digits, isRestarted := strings.CutPrefix(digits, "r"); isRestarted {
		checked, err = strconv.ParseUint(digits, 36, 64)
		isMadeUp = isMadeUp && MadeUpPrefix(checked) == prefix
	}
	if !isMadeUp || err != nil {
		return 0
	}
	return checked
}
