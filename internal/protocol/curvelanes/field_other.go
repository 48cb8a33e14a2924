//go:build !amd64 || purego

package curvelanes

// Available says that this processor can run the package. Nothing else in it may be called otherwise.
var Available = false

const unavailable = "curvelanes: this build has no lanes"

func multiply(product, a, b *element)                             { panic(unavailable) }
func sumAndDifference(sum, difference, a, b *element)             { panic(unavailable) }
func pick(chosen, first, second *element, choices *[lanes]uint64) { panic(unavailable) }
